#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

/// The text of `json` and `jsonb`. Unlike in a JSON library, a number keeps all its digits.
namespace fenceline {

inline constexpr int kMaxJsonDepth = 500;

/// In the order of `jsonb`.
enum class JsonKind : std::uint8_t { kNull, kString, kNumber, kBoolean, kArray, kObject };

/// An element of an array, or a member of an object.
struct JsonItem {
  /// With its quotes. Empty in an array.
  std::string_view key;
  std::string_view value;
};

/// Errors: kInvalidTextRepresentation; kCharacterNotInRepertoire; kStatementTooComplex beyond
/// `kMaxJsonDepth`.
[[nodiscard]] Status validate_json_text(std::string_view text);
/// `container` is a valid array or object. Errors: kStatementTooComplex beyond `kMaxJsonDepth`.
[[nodiscard]] Status check_json_depth(std::string_view container);
/// Returns the output text of the `jsonb` that `text` denotes. Errors: those of
/// `validate_json_text`, of `unquote_json_string` and of a numeric.
[[nodiscard]] Result<std::string> normalize_jsonb_text(std::string_view text);

/// In these three, `json` is valid and has no white space around it.
JsonKind get_json_kind(std::string_view json);
/// Returns nothing for a scalar. Errors: those of `check_allocation`.
[[nodiscard]] Result<std::vector<JsonItem>> split_json(std::string_view json);
/// Errors: kUntranslatableCharacter for U+0000; kInvalidTextRepresentation for a single surrogate.
[[nodiscard]] Result<std::string> unquote_json_string(std::string_view json);

/// Errors: those of `check_allocation`.
[[nodiscard]] Result<std::string> quote_json_string(std::string_view text);

}  // namespace fenceline

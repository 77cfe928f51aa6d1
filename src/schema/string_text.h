#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/data_type.h"

/// The text of character strings, bytea and uuid.
namespace fenceline {

/// Validates `text` for the character type `type`. Returns it without the trailing spaces that
/// exceed `type.max_length`.
[[nodiscard]] Result<std::string_view> parse_string(const DataType& type, std::string_view text);

void append_bytea_text(std::string& output, std::string_view bytes);
/// Reads the hex and the escape format.
[[nodiscard]] Result<std::string> parse_bytea(std::string_view text);

void append_uuid_text(std::string& output, std::string_view bytes);
[[nodiscard]] Result<std::string> parse_uuid(std::string_view text);

}  // namespace fenceline

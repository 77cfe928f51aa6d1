#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace fenceline {

/// The text of an array element, or nothing for NULL.
using ArrayElement = std::optional<std::string>;

/// Splits the text of a one-dimensional array, such as `{1,"a b",NULL}`.
/// Errors: kInvalidTextRepresentation; kFeatureNotSupported for more dimensions.
[[nodiscard]] Result<std::vector<ArrayElement>> split_array_text(std::string_view text);
/// `text` begins with the opening brace, and lacks the closing one.
void append_array_element(std::string& text, const ArrayElement& element);
std::string join_array_text(std::span<const ArrayElement> elements);

}  // namespace fenceline

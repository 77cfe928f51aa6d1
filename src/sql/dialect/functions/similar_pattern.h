#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace fenceline::dialect {

/// Splits a SIMILAR TO `pattern` at its quotation markers into one to three regular expressions.
std::vector<std::string> split_similar_pattern(std::string_view pattern, std::string_view escape);

/// Returns the regular expression for a whole text that consists of a match of each of `parts`.
std::string join_similar_parts(std::span<const std::string> parts);

/// Splits all of `text` into a match of each of two or three `parts`, and returns the second. The
/// first is as short as possible, and then the second is as long as possible.
std::optional<std::string_view> extract_marked_part(std::string_view text,
                                                    std::vector<std::string> parts);

}  // namespace fenceline::dialect

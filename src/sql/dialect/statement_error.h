#pragma once

#include <cstdint>

#include "sql/dialect/sql_exception.h"
#include "sql/query/lexer.h"

namespace fenceline::dialect {

/// Throws an error that points at the one-based byte index `position` of the statement text.
template <typename... Arguments>
[[noreturn]] void throw_error_at(std::uint32_t position, ErrorCode code,
                                 fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  throw_error({code, fmt::format(format, std::forward<Arguments>(arguments)...), "", position});
}

[[noreturn]] inline void throw_unsupported(std::string_view feature, std::uint32_t position = 0) {
  throw_error_at(position, ErrorCode::kFeatureNotSupported, "{} is not supported", feature);
}

/// Calls `function`, and turns what it throws into an error whose position counts the characters of
/// `sql`.
[[nodiscard]] Status catch_errors(std::string_view sql, auto function) {
  try {
    function();
    return {};
  } catch (const SqlException& exception) {
    Error error = exception.get_error();
    // The position may be one in the text of a default or a view.
    const bool is_in_text = error.position != 0 && error.position - 1 <= sql.size();
    error.position = is_in_text ? get_position(sql, sql.substr(error.position - 1)) : 0;
    return std::unexpected(std::move(error));
  }
}

}  // namespace fenceline::dialect

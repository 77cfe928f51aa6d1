#pragma once

#include <cstdint>

#include "sql/dialect/duckdb_errors.h"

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

}  // namespace fenceline::dialect

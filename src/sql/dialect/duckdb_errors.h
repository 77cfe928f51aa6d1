#pragma once

#include <type_traits>
#include <utility>

#include "common/result.h"

namespace duckdb {
class ErrorData;
}

/// Carries errors through DuckDB, which reports failures as exceptions.
namespace fenceline {

/// Throws a DuckDB exception from which `translate_exception` recovers `error`.
[[noreturn]] void throw_error(const Error& error);

template <typename T>
T get_or_throw(Result<T> result) {
  if (!result) [[unlikely]]
    throw_error(result.error());
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

template <typename... Arguments>
[[noreturn]] void throw_error(ErrorCode code, fmt::format_string<Arguments...> format,
                              Arguments&&... arguments) {
  throw_error(make_error(code, format, std::forward<Arguments>(arguments)...).error());
}

/// Gives a failure of DuckDB the code that PostgreSQL reports for the same cause.
Error translate_exception(const duckdb::ErrorData& exception);

}  // namespace fenceline

#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <expected>
#include <memory>
#include <string>
#include <utility>

#include "common/error_code.h"

namespace fenceline {

/// What a constraint violation concerns. A name that does not apply is empty.
struct ErrorSubject {
  std::string schema;
  std::string table;
  std::string column;
  std::string constraint;
  /// The domain that has the constraint. `schema` is then that of the domain.
  std::string data_type;
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  /// Names the operation, the values and, where there is one, the recovery action.
  std::string message;
  /// Optional second line, such as the conflicting key or the COPY line.
  std::string detail;
  /// One-based character index in the statement text, or 0.
  std::uint32_t position = 0;
  /// May be null.
  std::shared_ptr<const ErrorSubject> subject;
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

template <typename... Arguments>
[[nodiscard]] std::unexpected<Error> make_error(ErrorCode code,
                                                fmt::format_string<Arguments...> format,
                                                Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

[[nodiscard]] inline std::unexpected<Error> add_subject(std::unexpected<Error> error,
                                                        ErrorSubject subject) {
  error.error().subject = std::make_shared<const ErrorSubject>(std::move(subject));
  return error;
}

}  // namespace fenceline

#define FENCELINE_CONCATENATE_TOKENS(left, right) left##right
#define FENCELINE_CONCATENATE(left, right) FENCELINE_CONCATENATE_TOKENS(left, right)

#define FENCELINE_CHECK_RESULT(return_keyword, ...)                          \
  do {                                                                       \
    if (auto checked_result = (__VA_ARGS__); !checked_result) [[unlikely]] { \
      return_keyword std::unexpected(std::move(checked_result).error());     \
    }                                                                        \
  } while (false)

#define FENCELINE_ASSIGN_RESULT(return_keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                                       \
  if (!result) [[unlikely]] {                                        \
    return_keyword std::unexpected(std::move(result).error());       \
  }                                                                  \
  target = *std::move(result)

/// Propagate the error of a `Result`. The CO_ forms are for coroutines.
#define RETURN_IF_ERROR(...) FENCELINE_CHECK_RESULT(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) FENCELINE_CHECK_RESULT(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  FENCELINE_ASSIGN_RESULT(return, FENCELINE_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  FENCELINE_ASSIGN_RESULT(co_return, FENCELINE_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)

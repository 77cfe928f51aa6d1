#pragma once

#include <exception>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "common/allocation_guard.h"
#include "common/result.h"

/// The parser, the binder and the functions report errors by exception, as DuckDB does.
namespace fenceline {

class SqlException final : public std::exception {
 public:
  explicit SqlException(Error error);

  const Error& get_error() const { return error_; }
  /// The error as a JSON object of strings. DuckDB keeps only this text of an exception, and
  /// requires the keys "exception_type" and "exception_message".
  const char* what() const noexcept override { return json_.c_str(); }

  static constexpr const char* kCodeKey = "fenceline_code";
  static constexpr const char* kDetailKey = "fenceline_detail";
  static constexpr const char* kPositionKey = "fenceline_position";
  static constexpr const char* kSubjectKey = "fenceline_subject";

 private:
  Error error_;
  std::string json_;
};

/// The subject of `error` as one text, which can pass through generated SQL and through DuckDB.
std::string encode_error_subject(const Error& error);
ErrorSubject decode_error_subject(std::string_view text);

/// Throws a `SqlException`.
[[noreturn]] void throw_error(const Error& error);

template <typename... Arguments>
[[noreturn]] void throw_error(ErrorCode code, fmt::format_string<Arguments...> format,
                              Arguments&&... arguments) {
  throw_error(make_error(code, format, std::forward<Arguments>(arguments)...).error());
}

template <typename T>
T get_or_throw(Result<T> result) {
  if (!result) [[unlikely]]
    throw_error(result.error());
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

/// Throws if the thread's `AllocationGuard` has found that its statement must end. Call it in every
/// loop or recursion whose time or memory a client can make large.
inline void check_statement_limits() {
  AllocationGuard* const guard = AllocationGuard::get_current();
  if (guard != nullptr && !guard->is_within_limits()) [[unlikely]]
    throw_error(guard->get_error());
}

}  // namespace fenceline

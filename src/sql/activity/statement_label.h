#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

/// The forms in which views and the log show the text of a statement.
namespace fenceline {

/// Monitoring reads only this many bytes of a statement, so its cost has a bound.
inline constexpr std::size_t kMaxMonitoredTextSize = 8 << 10;

/// What monitoring needs of a statement. It is made once, and does not keep the plan alive.
struct StatementLabel {
  /// Equal for statements that differ only in constants, the lengths of their lists, comments,
  /// white space and the letter case of words. The same on every server.
  std::int64_t query_id = 0;
  /// Can contain a password, so pass it through one of the functions below.
  std::string text;
  /// Whether the statement only calls one advisory lock function.
  bool is_advisory_call = false;
};

std::shared_ptr<const StatementLabel> make_statement_label(std::string_view sql);

/// Replaces each constant by a parameter, and each list of them by its first element.
std::string normalize_statement(std::string_view sql);

/// Returns valid UTF-8 of at most about `max_size` bytes, which ends before the first token that
/// can be a password. `sql` may hold several statements, and need not be valid.
std::string redact_statement(std::string_view sql, std::size_t max_size);

/// Whether `sql` is `SELECT function(...) [[AS] name]`, for a function whose name starts with
/// `prefix` and occurs once.
bool is_sole_call(std::string_view sql, std::string_view prefix);

}  // namespace fenceline

#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"
#include "schema/text_format.h"

namespace fenceline {

enum class IsolationLevel : std::uint8_t { kReadCommitted, kRepeatableRead };
enum class ReadConsistency : std::uint8_t { kLocal, kLatest };

/// The values of the run-time parameters. Immutable once shared. A zero timeout is disabled.
struct SessionSettings {
  /// Schema names in order. "$user" stands for the user's name.
  std::vector<std::string> search_path{"$user", "public"};
  std::string time_zone_name = "UTC";
  FormatOptions format_options;
  Lsn min_lsn;
  /// The position at which statements read tables. The session is then read-only.
  std::optional<std::variant<Lsn, absl::Time>> as_of;
  ReadConsistency read_consistency = ReadConsistency::kLocal;
  /// How long a statement waits for `min_lsn` or the latest position.
  std::chrono::milliseconds replay_timeout{1000};
  std::chrono::milliseconds statement_timeout{};
  std::chrono::milliseconds lock_timeout{};
  std::chrono::milliseconds idle_in_transaction_timeout{};
  std::chrono::milliseconds transaction_timeout{};
  /// A statement that takes at least this long is logged.
  std::optional<std::chrono::milliseconds> min_logged_duration;
  bool enables_lookups = true;
  /// Whether LOCK TABLE in a read-only REPEATABLE READ transaction keeps former definitions.
  bool keeps_snapshot = false;
  /// Empty without SET ROLE.
  std::string role;
  IsolationLevel default_isolation_level = IsolationLevel::kReadCommitted;
  bool is_read_only_by_default = false;
  /// The modes of the current transaction, where they differ from the defaults.
  std::optional<IsolationLevel> isolation_level;
  std::optional<bool> is_read_only;
  /// These follow the server's role and the user's attribute; no statement sets them.
  bool is_hot_standby = false;
  bool is_superuser = false;
  /// The changed parameters that are held only as text, by lower-case name: application_name,
  /// custom parameters such as `app.tenant`, and those whose accepted values are all equivalent.
  std::map<std::string, std::string, std::less<>> text_values;

  IsolationLevel get_isolation_level() const {
    return isolation_level.value_or(default_isolation_level);
  }
  bool is_transaction_read_only() const {
    return is_hot_standby || is_read_only.value_or(is_read_only_by_default);
  }
};

struct SettingValue {
  /// In PostgreSQL's letter case, such as "TimeZone".
  std::string name;
  std::string value;
  std::string_view description;
};

/// `name` may have any letter case. Errors: kUndefinedObject.
[[nodiscard]] Result<SettingValue> get_setting(const SessionSettings& settings,
                                               std::string_view name);
/// Returns the built-in parameters, ordered by name.
std::vector<SettingValue> list_settings(const SessionSettings& settings);
/// Returns the parameters of ParameterStatus messages that differ from `previous`, or all of them
/// if that is null.
std::vector<SettingValue> list_reported_changes(const SessionSettings* previous,
                                                const SessionSettings& settings);

/// Sets one parameter, or changes nothing. Errors: kUndefinedObject; kInvalidParameterValue;
/// kCannotChangeRuntimeParameter; kFeatureNotSupported for a value that cannot be honoured.
[[nodiscard]] Status apply_setting(SessionSettings& settings, std::string_view name,
                                   std::string_view value);

}  // namespace fenceline

#pragma once

#include <array>
#include <memory>
#include <string_view>

#include "common/result.h"
#include "sql/query/session_settings.h"

namespace fenceline {

/// A session's settings, which follow its transactions.
class SettingsState {
 public:
  /// Bounds the names and values of one version of the settings.
  static constexpr std::size_t kMaxTextSize = 16 << 10;

  using Pointer = std::shared_ptr<const SessionSettings>;

  /// What a savepoint restores.
  struct Version {
    Pointer current;
    /// `current` without the effects of SET LOCAL.
    Pointer persistent;
  };

  /// What RESET restores, what a rollback restores, and the two members of `Version`.
  using Versions = std::array<Pointer, 4>;

  explicit SettingsState(SessionSettings initial);

  const Pointer& get_current() const { return version_.current; }

  /// Applies the values of ALTER ROLE ... SET, before any other.
  [[nodiscard]] Status set_role_defaults(const std::map<std::string, std::string>& values);
  /// Sets a start-up parameter.
  [[nodiscard]] Status set_initial(std::string_view name, std::string_view value);
  [[nodiscard]] Status set(std::string_view name, std::string_view value, bool is_local);
  [[nodiscard]] Status reset(std::string_view name, bool is_local);
  /// Keeps the role, and the modes of the current transaction.
  void reset_all();
  /// Updates the values that no statement sets.
  void set_server_values(bool is_hot_standby, bool is_superuser);

  const Version& get_version() const { return version_; }
  void restore(Version version);
  void end_transaction(bool is_commit);

  Versions get_versions() const {
    return {initial_, committed_, version_.current, version_.persistent};
  }
  /// Errors: kProgramLimitExceeded.
  [[nodiscard]] Status replace_versions(const Versions& versions);

 private:
  /// Applies `change`, which maps SessionSettings& to Status, to copies.
  Status modify(bool is_local, auto change);

  /// Returns `settings` with the custom names that were first set after it, whose values are empty.
  Pointer add_custom_names(Pointer settings) const;

  /// As in PostgreSQL, a custom name stays defined for the session once it has been set.
  Pointer initial_;
  Pointer committed_;
  Version version_;
};

}  // namespace fenceline

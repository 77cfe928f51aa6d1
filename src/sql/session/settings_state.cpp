#include "sql/session/settings_state.h"

#include <algorithm>

#include "sql/query/setting_values.h"

namespace fenceline {
namespace {

std::size_t measure_text_size(const SessionSettings& settings) {
  std::size_t size = 0;
  for (const std::string& schema : settings.search_path)
    size += sizeof(std::string) + schema.size();
  for (const auto& entry : settings.text_values)
    size += 2 * sizeof(entry) + entry.first.size() + entry.second.size();
  return size;
}

Status check_text_size(const SessionSettings& settings) {
  if (measure_text_size(settings) <= SettingsState::kMaxTextSize) return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "the parameters of a session cannot exceed {} bytes in total",
                    SettingsState::kMaxTextSize);
}

Result<SettingsState::Pointer> make_changed_copy(const SessionSettings& settings, auto change) {
  auto copy = std::make_shared<SessionSettings>(settings);
  RETURN_IF_ERROR(change(*copy));
  RETURN_IF_ERROR(check_text_size(*copy));
  return copy;
}

}  // namespace

SettingsState::SettingsState(SessionSettings initial)
    : initial_(std::make_shared<const SessionSettings>(std::move(initial))),
      committed_(initial_),
      version_{initial_, initial_} {}

Status SettingsState::modify(bool is_local, auto change) {
  ASSIGN_OR_RETURN(Pointer current, make_changed_copy(*version_.current, change));
  if (!is_local && version_.persistent == version_.current) {
    version_.persistent = current;
  } else if (!is_local) {
    ASSIGN_OR_RETURN(version_.persistent, make_changed_copy(*version_.persistent, change));
  }
  version_.current = std::move(current);
  return {};
}

Status SettingsState::set_role_defaults(const std::map<std::string, std::string>& values) {
  SessionSettings settings = *initial_;
  // ALTER ROLE has checked the permission.
  settings.is_superuser = true;
  for (const auto& [name, value] : values) RETURN_IF_ERROR(apply_setting(settings, name, value));
  settings.is_superuser = initial_->is_superuser;
  *this = SettingsState(std::move(settings));
  return {};
}

Status SettingsState::set_initial(std::string_view name, std::string_view value) {
  RETURN_IF_ERROR(set(name, value, false));
  end_transaction(true);
  initial_ = committed_;
  return {};
}

Status SettingsState::set(std::string_view name, std::string_view value, bool is_local) {
  RETURN_IF_ERROR(modify(is_local || is_transaction_mode(name), [&](SessionSettings& settings) {
    return apply_setting(settings, name, value);
  }));
  if (get_setting(*initial_, name)) return {};
  const auto define_name = [&](SessionSettings& settings) {
    return apply_setting(settings, name, "");
  };
  ASSIGN_OR_RETURN(initial_, make_changed_copy(*initial_, define_name));
  return {};
}

SettingsState::Pointer SettingsState::add_custom_names(Pointer settings) const {
  const auto is_defined = [&](const auto& entry) {
    return settings->text_values.contains(entry.first);
  };
  if (std::ranges::all_of(initial_->text_values, is_defined)) return settings;
  auto copy = std::make_shared<SessionSettings>(*settings);
  copy->text_values.insert(initial_->text_values.begin(), initial_->text_values.end());
  return copy;
}

void SettingsState::restore(Version version) {
  version_ = {add_custom_names(std::move(version.current)),
              add_custom_names(std::move(version.persistent))};
}

Status SettingsState::reset(std::string_view name, bool is_local) {
  // A custom parameter has no initial value.
  const Result<SettingValue> initial = get_setting(*initial_, name);
  return set(name, initial ? initial->value : "", is_local);
}

void SettingsState::reset_all() {
  std::ignore = modify(false, [&](SessionSettings& settings) {
    const SessionSettings previous = std::exchange(settings, *initial_);
    settings.isolation_level = previous.isolation_level;
    settings.is_read_only = previous.is_read_only;
    settings.role = previous.role;
    return Status();
  });
}

void SettingsState::set_server_values(bool is_hot_standby, bool is_superuser) {
  const SessionSettings& current = *version_.current;
  if (current.is_hot_standby == is_hot_standby && current.is_superuser == is_superuser) return;
  std::ignore = modify(false, [&](SessionSettings& settings) {
    settings.is_hot_standby = is_hot_standby;
    settings.is_superuser = is_superuser;
    return Status();
  });
}

void SettingsState::end_transaction(bool is_commit) {
  if (version_.current == committed_) return;
  committed_ = add_custom_names(is_commit ? version_.persistent : committed_);
  version_ = {committed_, committed_};
}

Status SettingsState::replace_versions(const Versions& versions) {
  for (const Pointer& settings : versions) RETURN_IF_ERROR(check_text_size(*settings));
  initial_ = versions[0];
  committed_ = versions[1];
  version_ = {versions[2], versions[3]};
  return {};
}

}  // namespace fenceline

#include "sql/session/session.h"

#include <absl/strings/match.h>

#include "catalog/catalog.h"
#include "sql/session/session_state.h"
#include "sql/session/session_transfer.h"
#include "sql/session/statement_binding.h"

namespace fenceline {

Session::Session(const SessionServices& services, SessionIdentity identity) {
  const MemoryAccountScope scope(std::make_shared<MemoryAccount>(get_user_memory(identity.user),
                                                                 MemoryAccount::Kind::kSession));
  state_ = std::make_unique<SessionState>(services, std::move(identity));
}

Session::~Session() = default;

const std::shared_ptr<MemoryAccount>& Session::get_memory_account() const { return state_->memory; }

Status Session::set_role_defaults(const std::map<std::string, std::string>& values) {
  return state_->settings.set_role_defaults(values);
}

Status Session::set_parameter(std::string_view name, std::string_view value) {
  RETURN_IF_ERROR(validate_text(name));
  // application_name replaces every byte that is not ASCII.
  if (!absl::EqualsIgnoreCase(name, "application_name")) RETURN_IF_ERROR(validate_text(value));
  return state_->settings.set_initial(name, value);
}

void Session::attach_to_proxy(bool is_read_port) {
  state_->is_proxied = true;
  state_->is_read_port = is_read_port;
  state_->login_structure_lsn = state_->services.catalog.get_snapshot()->get_structure_lsn();
}

void Session::bind_to_server() { state_->is_bound_to_server = true; }

Task<Status> Session::prepare_moved_statement(std::string_view name) {
  state_->start_statement();
  return fenceline::prepare_moved_statement(*state_, std::string(name));
}

void Session::set_client_check(std::function<Status()> check) {
  state_->transaction.set_client_check(std::move(check));
}

void Session::set_backend(Backend* backend) { state_->transaction.set_backend(backend); }

const SessionIdentity& Session::get_identity() const { return state_->identity; }

const std::shared_ptr<const SessionSettings>& Session::get_settings() const {
  return state_->settings.get_current();
}

void Session::add_notice(Notice notice) {
  // A function can warn for each row.
  constexpr std::size_t kMaxNoticeCount = 1000;
  if (state_->notices.size() < kMaxNoticeCount) state_->notices.push_back(std::move(notice));
}

std::vector<ParameterChange> Session::take_parameter_changes() {
  state_->update_server_values();
  const SettingsState::Pointer& current = state_->settings.get_current();
  std::vector<ParameterChange> changes;
  if (current == state_->reported_settings) return changes;
  for (SettingValue& setting : list_reported_changes(state_->reported_settings.get(), *current)) {
    changes.push_back({std::move(setting.name), std::move(setting.value)});
  }
  state_->reported_settings = current;
  return changes;
}

std::vector<Notice> Session::take_notices() {
  std::vector<Notice> notices = std::exchange(state_->notices, {});
  if (notices.empty()) return notices;
  const std::string level =
      get_setting(*state_->settings.get_current(), "client_min_messages")->value;
  std::erase_if(notices, [&](const Notice& notice) {
    return level == "error" || (level == "warning" && notice.severity == NoticeSeverity::kNotice);
  });
  return notices;
}

const FormatOptions& Session::get_format_options() const {
  return state_->settings.get_current()->format_options;
}

TransactionStatus Session::get_transaction_status() const {
  return state_->transaction.get_status();
}

Deadline Session::get_idle_deadline() const {
  const auto timeout = state_->settings.get_current()->idle_in_transaction_timeout;
  if (timeout.count() == 0 || !state_->transaction.is_open()) return kNoDeadline;
  return make_deadline(timeout);
}

bool Session::may_hold_locks() const { return state_->transaction.find_writer() != nullptr; }

Deadline Session::get_statement_deadline() const {
  return state_->activity.get_interruption()->deadline;
}

Deadline Session::get_reply_deadline() const {
  const auto timeout = state_->settings.get_current()->statement_timeout;
  if (timeout.count() == 0 || !state_->transaction.is_open()) return get_idle_deadline();
  return std::min(get_idle_deadline(), make_deadline(timeout));
}

const Interruption& Session::get_interruption() const {
  return *state_->activity.get_interruption();
}

void Session::cancel() { state_->activity.get_interruption()->is_canceled = true; }

Task<Status> Session::check_syntax(std::string_view sql) {
  state_->start_statement();
  return check_statement_syntax(*state_, sql);
}

Task<Result<std::shared_ptr<const PreparedStatement>>> Session::prepare(
    std::string_view sql, std::vector<DataType> parameter_types) {
  state_->start_statement();
  return prepare_statement(*state_, sql, std::move(parameter_types));
}

Task<Result<std::vector<ResultColumn>>> Session::describe_result(
    std::shared_ptr<const PreparedStatement> statement) {
  state_->start_statement();
  return describe_statement(*state_, std::move(statement));
}

Task<Result<std::shared_ptr<Portal>>> Session::bind(
    std::shared_ptr<const PreparedStatement> statement, std::vector<Value> parameters) {
  state_->start_statement();
  co_return co_await bind_statement(*state_, std::move(statement), std::move(parameters));
}

std::shared_ptr<const PreparedStatement> Session::try_prepare(
    std::string_view sql, std::span<const DataType> parameter_types) {
  return try_prepare_statement(*state_, sql, parameter_types);
}

std::shared_ptr<Portal> Session::try_bind(const PreparedStatement& statement,
                                          std::vector<Value>& parameters) {
  return try_bind_statement(*state_, statement, parameters);
}

Status Session::add_statement(std::string_view name,
                              std::shared_ptr<const PreparedStatement> statement) {
  const std::size_t size = get_memory_size(*statement);
  return state_->statements.add(name, std::move(statement), size);
}

Result<std::shared_ptr<const PreparedStatement>> Session::find_statement(
    std::string_view name) const {
  return state_->statements.find(name);
}

void Session::close_statement(std::string_view name) { state_->statements.remove(name); }

Status Session::add_portal(std::string_view name, std::shared_ptr<Portal> portal) {
  static_cast<SessionPortal&>(*portal).is_named = !name.empty();
  return state_->transaction.add_portal(name,
                                        std::static_pointer_cast<SessionPortal>(std::move(portal)));
}

Result<std::shared_ptr<Portal>> Session::find_portal(std::string_view name) const {
  return state_->transaction.get_portals().find(name);
}

void Session::close_portal(std::string_view name) {
  state_->transaction.get_portals().remove(name);
}

void Session::set_implicit_block(bool is_implicit_block) {
  state_->is_implicit_block = is_implicit_block;
}

void Session::pause_statement() { state_->activity.finish(); }

bool Session::try_finish_implicit_transaction() {
  SessionTransaction& transaction = state_->transaction;
  if (transaction.get_status() == TransactionStatus::kIdle) {
    if (transaction.find_writer() || transaction.get_portals().has_named_objects()) return false;
    transaction.commit_read_only();
  }
  state_->activity.finish();
  return true;
}

Task<Status> Session::finish_implicit_transaction() {
  if (try_finish_implicit_transaction()) co_return Status();
  state_->resume_statement();
  Status status = co_await state_->commit_transaction();
  state_->activity.finish();
  co_return status;
}

void Session::abort_statement() {
  state_->activity.finish();
  state_->transaction.abort();
}

void Session::roll_back() { state_->transaction.roll_back(); }

}  // namespace fenceline

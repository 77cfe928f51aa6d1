#include "server/proxied_session.h"

#include <absl/hash/hash.h>
#include <absl/time/clock.h>

#include "catalog/catalog.h"
#include "common/time_slice.h"
#include "pgwire/proxy_messages.pb.h"
#include "pgwire/proxy_protocol.h"
#include "replication/replication_status.h"
#include "server/client_handshake.h"
#include "server/login_token.h"

namespace fenceline {
namespace {

constexpr Duration kTokenRenewalInterval = std::chrono::minutes(10);
constexpr Duration kDirectoryCheckInterval = std::chrono::seconds(1);
/// Bounds the memory of a parsed message for each of its bytes, which is highest for empty entries.
constexpr std::size_t kRestorationMemoryFactor = 48;

}  // namespace

ProxiedSession::ProxiedSession(Session& session, const SessionServices& services, bool is_read_port,
                               const DirectorySource& list_servers,
                               const std::string& cluster_secret, std::string client_key)
    : session_(session),
      services_(services),
      is_read_port_(is_read_port),
      list_servers_(list_servers),
      cluster_secret_(cluster_secret),
      client_key_(std::move(client_key)) {
  session_.attach_to_proxy(is_read_port);
}

Task<Status> ProxiedSession::restore_state(ClientSocket& socket,
                                           StatementDescriptions& descriptions) {
  CO_ASSIGN_OR_RETURN(const pgwire::Frame frame,
                      co_await read_handshake_frame(socket, true, pgwire::kMaxSessionStateSize));
  MemoryReservation memory("the state of a moved session");
  memory.set_account(session_.get_memory_account());
  CO_RETURN_IF_ERROR(memory.resize(kRestorationMemoryFactor * frame.body.size()));
  proto::SessionRestoration message;
  if (frame.type != pgwire::kSessionRestorationType || !message.ParseFromString(frame.body))
    co_return make_error(ErrorCode::kProtocolViolation, "expected the state of a moved session");
  for (const proto::StateEntry& entry : message.entries()) {
    CO_RETURN_IF_ERROR(entry.key().starts_with(StatementDescriptions::kKeyPrefix)
                           ? descriptions.import_entry(entry.key(), entry.value())
                           : import_state_entry(session_, entry.key(), entry.value()));
    if (is_time_slice_over()) co_await yield_time_slice();
  }
  co_return co_await finish_import(session_, Lsn{message.lsn()});
}

void ProxiedSession::count_message(char type) {
  if (pgwire::is_counted_message(type)) ++message_count_;
}

void ProxiedSession::append_report(std::string& output, StatementDescriptions& descriptions) {
  proto::SessionReport report;
  report.set_message_count(message_count_);
  report.set_lsn(services_.catalog.get_snapshot()->get_lsn().value);
  report.set_is_primary(services_.replication.get_role() == ServerRole::kPrimary);
  has_open_portal_ &= session_.get_transaction_status() == TransactionStatus::kInBlock;
  std::vector<StateChange> changes;
  const bool can_move =
      !has_open_portal_ && descriptions.can_move() && exporter_.export_changes(changes);
  can_move_.store(can_move, std::memory_order_relaxed);
  report.set_can_move(can_move);
  if (can_move) descriptions.export_changes(changes);
  for (StateChange& change : changes) {
    proto::StateEntry& entry = *report.add_changes();
    entry.set_key(std::move(change.key));
    if (change.value) entry.set_value(*std::move(change.value));
  }
  const TimePoint now = Clock::now();
  if (now >= token_renewal_time_) {
    token_renewal_time_ = now + kTokenRenewalInterval;
    report.set_login_token(
        seal_login_token(cluster_secret_, session_.get_identity().user, client_key_, absl::Now()));
  }
  if (now >= directory_check_time_) {
    directory_check_time_ = now + kDirectoryCheckInterval;
    const std::vector<std::string> addresses = list_servers_();
    if (const std::size_t hash = absl::HashOf(addresses);
        std::exchange(directory_hash_, hash) != hash) {
      for (const std::string& address : addresses)
        report.mutable_directory()->add_sql_addresses(address);
    }
  }
  pgwire::append_frame(output, pgwire::kSessionReportType, report.SerializeAsString());
}

void ProxiedSession::append_refusal(std::string& output, const Error& error,
                                    bool is_draining) const {
  const ReplicationStatus& replication = services_.replication;
  const bool has_wrong_role = !is_read_port_ && replication.get_role() != ServerRole::kPrimary;
  const auto is_behind = [&] {
    return !replication.check_staleness() ||
           session_.get_settings()->min_lsn > services_.catalog.get_snapshot()->get_lsn();
  };
  if (error.code == ErrorCode::kAdminShutdown && is_draining) {
    pgwire::append_frame(output, pgwire::kRefusalType, pgwire::kStopRefusal);
  } else if ((error.code == ErrorCode::kReadOnlyTransaction && has_wrong_role) ||
             (error.code == ErrorCode::kSerializationFailure && is_read_port_ && is_behind())) {
    pgwire::append_frame(output, pgwire::kRefusalType, "");
  }
}

}  // namespace fenceline

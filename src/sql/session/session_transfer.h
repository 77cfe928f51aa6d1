#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "sql/session/moved_state.pb.h"
#include "sql/session/session.h"
#include "sql/session/settings_state.h"

/// Moves a session to another server, as a set of entries that `fenceline proxy` stores.
///
/// Invariant: an imported entry gives a session nothing that its user could not get by statements.
///
/// Race: a migration can commit between the Parse on one server and the Bind on the next. So a
/// statement moves with the description that its client has, and is prepared at its first use.
namespace fenceline {

struct StateChange {
  std::string key;
  /// Absent if the entry is removed.
  std::optional<std::string> value;
};

/// Follows one session, which outlives it.
class SessionExporter {
 public:
  explicit SessionExporter(Session& session) : session_(session.get_state()) {}

  /// Appends what has changed since the last call that returned true. Returns false, and appends
  /// nothing, if the session cannot move. Call it between requests.
  bool export_changes(std::vector<StateChange>& changes);

 private:
  bool can_move_statements();
  void export_statements(std::vector<StateChange>& changes);

  SessionState& session_;
  SettingsState::Versions settings_;
  std::string progress_;
  absl::flat_hash_map<std::string, std::weak_ptr<const PreparedStatement>> statements_;
  std::weak_ptr<const PreparedStatement> unnamed_statement_;
  bool has_unnamed_statement_ = false;
  /// The change counts of the named statements at their last check, and at their last export.
  std::optional<std::uint64_t> checked_change_count_;
  std::optional<std::uint64_t> exported_change_count_;
  bool can_move_named_statements_ = false;
};

/// Precedes the first statement of `session`. Errors: kProtocolViolation; kOutOfMemory.
[[nodiscard]] Status import_state_entry(Session& session, std::string_view key,
                                        std::string_view value);

/// Follows the last entry. Errors: kCannotConnectNow if this server does not reach `lsn` soon.
Task<Status> finish_import(Session& session, Lsn lsn);

/// Prepares the statement `name` if it `awaits_preparation`. Errors: those of `Session::prepare`.
Task<Status> prepare_moved_statement(SessionState& session, std::string name);

/// Equal on all servers.
std::uint64_t hash_result_columns(std::span<const ResultColumn> columns, bool includes_modifiers);

using MovedTypes = google::protobuf::RepeatedPtrField<proto::MovedType>;

/// False if Parse cannot declare one, such as an enum type.
bool can_encode_types(std::span<const DataType> types);
void encode_types(std::span<const DataType> types, MovedTypes& encoded_types);
/// Errors: kProtocolViolation.
[[nodiscard]] Result<std::vector<DataType>> decode_types(const MovedTypes& encoded_types);

}  // namespace fenceline

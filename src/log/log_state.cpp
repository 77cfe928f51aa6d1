#include "log/log_state.h"

#include <ranges>

#include "common/checksum.h"
#include "log/history_format.pb.h"

namespace fenceline {
namespace {

Status apply_change(LogState& state, const TableChange& change) {
  if (state.find_version(change.id) != change.base_version) {
    return make_error(ErrorCode::kCorruptData,
                      "log slot={} changes table_id={} from a version that is not current",
                      state.next_slot, change.id);
  }
  if (change.new_entry) {
    state.tables.insert_or_assign(change.id, *change.new_entry);
  } else {
    state.tables.erase(change.id);
  }
  return {};
}

/// Precedes the changes of `record`. Leaves in `garbage` only what no table version has referenced.
Status append_history(LogState& state, const proto::LogRecord& record,
                      proto::GarbageBatch& garbage) {
  proto::HistoryCommit commit;
  commit.set_lsn(state.lsn.get_next().value);
  commit.set_time(record.time());
  if (!commit.mutable_description()->ParseFromString(record.description())) {
    return make_error(ErrorCode::kCorruptData, "log slot={} has a malformed commit description",
                      state.next_slot);
  }
  for (const proto::TableChange& change : record.changes()) {
    TableChange undo_change{TableId{change.table_id()}};
    if (const auto entry = state.tables.find(undo_change.id); entry != state.tables.end())
      undo_change.new_entry = entry->second;
    proto::TableChange& message = *commit.add_undo_changes();
    encode_change(undo_change, message);
    if (change.has_new_entry()) *message.mutable_base_version() = change.new_entry().version();
  }
  for (const proto::Garbage& unlinked : record.garbage()) {
    if (unlinked.object().epoch() != state.get_epoch().value ||
        unlinked.object().transaction_sequence() != record.transaction_sequence()) {
      *commit.add_unlinked_objects() = unlinked;
    } else if (unlinked.is_recursive()) {
      *commit.add_unused_trees() = unlinked.object();
    } else {
      *garbage.add_objects() = unlinked;
    }
  }
  state.history.append_commit(std::move(commit));
  return {};
}

void finish_transaction(LogState& state, std::uint64_t sequence, proto::GarbageBatch garbage) {
  state.epochs[state.get_epoch()].committed_sequences.insert(sequence);
  garbage.set_lsn(state.lsn.value);
  if (garbage.objects_size() > 0) state.garbage.append_batch(garbage);
}

Status apply_history_update(LogState& state, const proto::LogRecord& record) {
  proto::HistoryUpdate update;
  if (!update.ParseFromString(record.history_update()) || !state.history.check_update(update) ||
      Lsn{update.horizon_lsn()} > state.lsn ||
      Lsn{update.released_lsn()} > state.history.horizon_lsn) {
    return make_error(ErrorCode::kCorruptData, "log slot={} has an invalid update of the history",
                      state.next_slot);
  }
  state.history.apply_update(update);
  proto::GarbageBatch garbage;
  *garbage.mutable_objects() = record.garbage();
  garbage.set_purge_number(update.has_purged_garbage() ? update.index().purge_count()
                                                       : update.orphan_purge_number());
  finish_transaction(state, record.transaction_sequence(), std::move(garbage));
  return {};
}

Result<Commit> apply_commit(LogState& state, const proto::LogRecord& record) {
  if (state.pending_intents.erase(record.transaction_sequence()) == 0) {
    return make_error(ErrorCode::kCorruptData, "log slot={} commits sequence={} without an intent",
                      state.next_slot, record.transaction_sequence());
  }
  proto::GarbageBatch garbage;
  if (record.has_description() || state.history.is_active(state.lsn)) {
    RETURN_IF_ERROR(append_history(state, record, garbage));
  } else {
    state.history.skip_commit(state.lsn.get_next(), record);
    *garbage.mutable_objects() = record.garbage();
  }
  state.lsn = state.lsn.get_next();
  Commit commit{state.lsn};
  for (const proto::TableChange& message : record.changes()) {
    ASSIGN_OR_RETURN(commit.changes.emplace_back(), decode_change(message));
    RETURN_IF_ERROR(apply_change(state, commit.changes.back()));
  }
  finish_transaction(state, record.transaction_sequence(), std::move(garbage));
  return commit;
}

void apply_abandon(LogState& state, std::uint64_t sequence) {
  proto::GarbageBatch batch;
  batch.set_abandoned_epoch(state.get_epoch().value);
  batch.set_abandoned_sequence(sequence);
  state.garbage.append_batch(batch);
}

}  // namespace

bool LogState::is_next_slot(const proto::LogSlot& slot) const {
  const bool is_epoch_valid =
      is_takeover(slot) ? slot.epoch() > get_epoch().value : slot.epoch() == get_epoch().value;
  return slot.incarnation() == incarnation.value && slot.index() == next_slot &&
         slot.previous_checksum() == last_checksum.value && is_epoch_valid;
}

Result<std::vector<Commit>> LogState::apply_slot(const proto::LogSlot& slot,
                                                 const SharedBytes& bytes) {
  std::vector<Commit> commits;
  for (const proto::LogRecord& record : slot.records()) {
    switch (record.type()) {
      case proto::LogRecord::INTENT:
        pending_intents.emplace(record.transaction_sequence(), record);
        break;
      case proto::LogRecord::COMMIT: {
        ASSIGN_OR_RETURN(commits.emplace_back(), apply_commit(*this, record));
        break;
      }
      case proto::LogRecord::ABORT:
        pending_intents.erase(record.transaction_sequence());
        break;
      case proto::LogRecord::ABANDON:
        apply_abandon(*this, record.transaction_sequence());
        break;
      case proto::LogRecord::TAKEOVER:
        pending_intents.clear();
        epochs[Epoch{slot.epoch()}].takeover_slot = slot.index();
        break;
      case proto::LogRecord::COLLECTED:
        garbage.remove_batches(record.collected_count());
        for (const auto& batch : record.deferred_batches()) garbage.append_batch(batch);
        break;
      case proto::LogRecord::HISTORY:
        RETURN_IF_ERROR(apply_history_update(*this, record));
        break;
      case proto::LogRecord::CLOCK_STEP:
        history.add_ambiguous_range(decode_time_range(record.ambiguous_times()));
        break;
      default:
        return make_error(ErrorCode::kCorruptData, "log slot={} has a record of unknown type={}",
                          slot.index(), std::to_underlying(record.type()));
    }
  }
  EpochState& epoch = epochs[get_epoch()];
  epoch.lowest_open_sequence = slot.lowest_open_sequence();
  epoch.committed_sequences.erase(
      epoch.committed_sequences.begin(),
      epoch.committed_sequences.lower_bound(epoch.lowest_open_sequence));
  history.uncollected_purge_count = garbage.get_purge_count();
  last_checksum = compute_checksum(bytes.get_view());
  ++next_slot;
  return commits;
}

Epoch LogState::find_epoch_before(SlotIndex index) const {
  for (const auto& [epoch, epoch_state] : epochs | std::views::reverse) {
    if (epoch_state.takeover_slot < index) return epoch;
  }
  return {};
}

std::optional<ObjectReference> LogState::find_version(TableId table) const {
  const auto entry = tables.find(table);
  if (entry == tables.end()) return std::nullopt;
  return entry->second.version;
}

proto::LogSlot LogState::start_slot(Epoch epoch, std::uint64_t writer_id) const {
  proto::LogSlot slot;
  slot.set_incarnation(incarnation.value);
  slot.set_index(next_slot);
  slot.set_epoch(epoch.value);
  slot.set_writer_id(writer_id);
  slot.set_previous_checksum(last_checksum.value);
  return slot;
}

proto::LogSlot LogState::make_takeover_slot(Epoch epoch, std::uint64_t writer_id,
                                            const std::string& primary_address) const {
  proto::LogSlot slot = start_slot(epoch, writer_id);
  proto::LogRecord& record = *slot.add_records();
  record.set_type(proto::LogRecord::TAKEOVER);
  record.set_primary_address(primary_address);
  return slot;
}

bool may_be_open(const LogState& state, TransactionId transaction) {
  if (state.epochs.empty() || transaction.epoch != state.get_epoch()) return false;
  const EpochState& epoch_state = state.epochs.at(transaction.epoch);
  return transaction.sequence >= epoch_state.lowest_open_sequence &&
         !epoch_state.committed_sequences.contains(transaction.sequence);
}

bool is_decided(const LogState& state, const ObjectId& object) {
  return object.transaction.epoch <= state.get_epoch() && !may_be_open(state, object.transaction);
}

Checkpoint encode_checkpoint(const LogState& state) {
  proto::LogSnapshot snapshot;
  snapshot.set_incarnation(state.incarnation.value);
  snapshot.set_next_slot(state.next_slot);
  snapshot.set_last_checksum(state.last_checksum.value);
  snapshot.set_lsn(state.lsn.value);
  for (const auto& [id, entry] : state.tables)
    encode_change({id, {}, entry}, *snapshot.add_tables());
  for (const auto& [sequence, intent] : state.pending_intents)
    *snapshot.add_pending_intents() = intent;
  state.garbage.encode_batches(snapshot);
  snapshot.set_history(state.history.encode_state());
  for (const TimeRange& range : state.history.ambiguous_times)
    encode_time_range(range, *snapshot.add_ambiguous_times());
  for (const auto& [epoch, epoch_state] : state.epochs) {
    proto::EpochState& message = *snapshot.add_epochs();
    message.set_epoch(epoch.value);
    message.set_takeover_slot(epoch_state.takeover_slot);
    message.set_lowest_open_sequence(epoch_state.lowest_open_sequence);
    message.mutable_committed_sequences()->Add(epoch_state.committed_sequences.begin(),
                                               epoch_state.committed_sequences.end());
  }
  Checkpoint checkpoint{.snapshot = encode_log_object(snapshot)};
  checkpoint.pointer.set_incarnation(state.incarnation.value);
  checkpoint.pointer.set_epoch(state.get_epoch().value);
  checkpoint.pointer.set_next_slot(state.next_slot);
  checkpoint.pointer.set_snapshot_checksum(compute_checksum(checkpoint.snapshot.get_view()).value);
  return checkpoint;
}

Result<LogState> decode_checkpoint(const Checkpoint& checkpoint) {
  const auto& [pointer, bytes] = checkpoint;
  ASSIGN_OR_RETURN(auto snapshot, decode_log_object<proto::LogSnapshot>(bytes));
  if (compute_checksum(bytes.get_view()).value != pointer.snapshot_checksum()) {
    return make_error(ErrorCode::kCorruptData, "{} does not match the checkpoint",
                      format_snapshot_key(pointer));
  }
  LogState state{IncarnationId{snapshot.incarnation()}, snapshot.next_slot(),
                 Checksum{snapshot.last_checksum()}, Lsn{snapshot.lsn()}};
  for (const proto::TableChange& message : snapshot.tables()) {
    ASSIGN_OR_RETURN(const TableChange change, decode_change(message));
    RETURN_IF_ERROR(apply_change(state, change));
  }
  for (const proto::LogRecord& intent : snapshot.pending_intents()) {
    state.pending_intents.emplace(intent.transaction_sequence(), intent);
  }
  ASSIGN_OR_RETURN(state.garbage, GarbageQueue::decode_batches(snapshot));
  ASSIGN_OR_RETURN(state.history, HistoryState::decode_state(snapshot.history(), state.lsn));
  state.history.uncollected_purge_count = state.garbage.get_purge_count();
  for (const proto::TimeRange& range : snapshot.ambiguous_times())
    state.history.ambiguous_times.push_back(decode_time_range(range));
  for (const proto::EpochState& epoch : snapshot.epochs()) {
    state.epochs[Epoch{epoch.epoch()}] = {
        epoch.takeover_slot(),
        epoch.lowest_open_sequence(),
        {epoch.committed_sequences().begin(), epoch.committed_sequences().end()}};
  }
  return state;
}

}  // namespace fenceline

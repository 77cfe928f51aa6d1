#include "backup/log_fetch.h"

#include "common/concurrency.h"
#include "object_store/transfer_time.h"

namespace fenceline {
namespace {

constexpr SlotIndex kMaxConcurrentSlotReads = 64;
constexpr std::uint64_t kMaxSnapshotSize = 256 << 20;

Status apply_slot(const proto::LogSlot& slot, const SharedBytes& bytes, FetchedLog& log) {
  ASSIGN_OR_RETURN(const std::vector<Commit> commits, log.state.apply_slot(slot, bytes));
  log.slots.push_back(bytes);
  for (const Commit& commit : commits) {
    for (const TableChange& change : commit.changes) {
      if (change.new_entry) log.committed_versions.push_back(change.new_entry->version);
    }
  }
  return {};
}

/// Applies the slots below `end_slot` to `log`, and with `is_open_ended` each further one. Returns
/// false if one of the former is absent, or does not continue the state.
Task<Result<bool>> apply_slots(ObjectReader& reader, SlotIndex end_slot, bool is_open_ended,
                               FetchedLog& log) {
  LogState& state = log.state;
  std::optional<LogState> state_before_fences;
  for (bool has_ended = false; !has_ended;) {
    const SlotIndex further_count = is_open_ended ? log.slots.size() + 1 : 0;
    const SlotIndex count = state.next_slot < end_slot ? end_slot - state.next_slot : further_count;
    std::vector<Task<Result<ObjectContent>>> reads;
    while (reads.size() < std::min(count, kMaxConcurrentSlotReads))
      reads.push_back(read_if_present(reader, format_slot_key(state.next_slot + reads.size())));
    if (reads.empty()) break;
    CO_ASSIGN_OR_RETURN(const auto contents,
                        co_await await_all(std::move(reads), kMaxConcurrentSlotReads));
    for (const auto& [bytes, entity_tag] : contents) {
      has_ended = entity_tag.empty();
      if (has_ended) break;
      const Result<proto::LogSlot> slot = decode_log_object<proto::LogSlot>(bytes);
      if (!slot || !state.is_next_slot(*slot)) co_return false;
      if (!is_takeover(*slot)) {
        state_before_fences.reset();
      } else if (!state_before_fences) {
        state_before_fences = state;
      }
      CO_RETURN_IF_ERROR(apply_slot(*slot, bytes, log));
    }
  }
  if (state.next_slot < end_slot || state.get_epoch() < Epoch{log.pointer.epoch()}) co_return false;
  if (!state_before_fences) co_return true;
  log.slots.resize(log.slots.size() - (state.next_slot - state_before_fences->next_slot));
  state = *std::move(state_before_fences);
  co_return true;
}

}  // namespace

RequestOptions make_backup_request_options(std::uint64_t size) {
  return {RequestClass::kCollection, make_transfer_deadline(std::chrono::seconds(20), size)};
}

Task<Result<ObjectContent>> read_if_present(ObjectReader& reader, std::string key) {
  const std::uint64_t max_size = key.starts_with(kSnapshotPrefix) ? kMaxSnapshotSize : 0;
  const auto start_read = [&] {
    return reader.read_object(key, make_backup_request_options(max_size));
  };
  auto content = co_await retry_until_intact(start_read);
  if (!content && content.error().code == ErrorCode::kNotFound) co_return ObjectContent();
  co_return content;
}

Task<Result<FetchedLog>> fetch_log(ObjectReader& reader, proto::Lease lease, const LogState* base,
                                   SlotIndex slot_limit) {
  FetchedLog log;
  CO_ASSIGN_OR_RETURN(const ObjectContent pointer,
                      co_await read_if_present(reader, std::string(kCheckpointKey)));
  log.pointer_entity_tag = pointer.entity_tag;
  if (!pointer.entity_tag.empty()) {
    CO_ASSIGN_OR_RETURN(log.pointer, decode_log_object<proto::CheckpointPointer>(pointer.bytes));
  }
  log.pointer = select_checkpoint(log.pointer, lease);
  // A late write can still replace a pointer past a contested slot.
  if (lease.has_checkpoint() && log.pointer.next_slot() > lease.next_slot())
    log.pointer = lease.checkpoint();
  const SlotIndex end_slot = std::max(lease.next_slot(), log.pointer.next_slot());
  if (base != nullptr && std::max(end_slot, base->next_slot) < slot_limit) {
    log.state = *base;
    CO_ASSIGN_OR_RETURN(log.continues_base,
                        co_await apply_slots(reader, end_slot, lease.is_backup(), log));
    // The caller compares the state of a shorter log with `base`.
    log.continues_base &= lease.is_backup() || end_slot >= base->next_slot;
    if (log.continues_base) co_return log;
  }
  log.slots.clear();
  log.committed_versions.clear();
  log.state = LogState{IncarnationId{lease.incarnation()}};
  if (log.pointer.next_slot() > 0) {
    const std::string key = format_snapshot_key(log.pointer);
    CO_ASSIGN_OR_RETURN(const ObjectContent snapshot, co_await read_if_present(reader, key));
    if (snapshot.entity_tag.empty())
      co_return make_error(ErrorCode::kNotFound, "{} is missing", key);
    const Checkpoint checkpoint{log.pointer, snapshot.bytes};
    CO_ASSIGN_OR_RETURN(log.state, decode_checkpoint(checkpoint));
  }
  CO_ASSIGN_OR_RETURN(const bool is_complete,
                      co_await apply_slots(reader, end_slot, lease.is_backup(), log));
  if (is_complete) co_return log;
  co_return make_error(ErrorCode::kCorruptData, "{} is missing or damaged",
                       format_slot_key(log.state.next_slot));
}

}  // namespace fenceline

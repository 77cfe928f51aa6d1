#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <optional>
#include <vector>

#include "log/garbage_queue.h"
#include "log/history_state.h"
#include "log/log_format.h"

namespace fenceline {

struct Commit {
  Lsn lsn;
  std::vector<TableChange> changes;
};

/// What the log says about the transactions of one epoch.
struct EpochState {
  /// Never deleted: it fences the primaries of earlier epochs.
  SlotIndex takeover_slot = 0;
  /// Each lower sequence is committed, or is listed as garbage.
  std::uint64_t lowest_open_sequence = 0;
  /// The committed sequences from `lowest_open_sequence` on. An idle transaction lets it grow.
  absl::btree_set<std::uint64_t> committed_sequences;
};

/// The result of applying the log's slots in order. Every server computes the same state.
/// A copy is much cheaper than `encode_checkpoint`, and may be used on another thread.
struct LogState {
  /// Whether `slot` is the successor of the last applied slot.
  bool is_next_slot(const proto::LogSlot& slot) const;

  /// Applies the next slot, whose stored form is `bytes`, and returns its commits.
  /// An error means that the log is inconsistent, and leaves the state unusable.
  [[nodiscard]] Result<std::vector<Commit>> apply_slot(const proto::LogSlot& slot,
                                                       const SharedBytes& bytes);

  /// 0 before the first takeover.
  Epoch get_epoch() const { return epochs.empty() ? Epoch() : epochs.rbegin()->first; }
  /// Returns the epoch of the last applied slot below `index`, or 0 if there is none.
  Epoch find_epoch_before(SlotIndex index) const;
  std::optional<ObjectReference> find_version(TableId table) const;

  /// Returns an empty slot that follows the last applied one.
  proto::LogSlot start_slot(Epoch epoch, std::uint64_t writer_id) const;
  proto::LogSlot make_takeover_slot(Epoch epoch, std::uint64_t writer_id,
                                    const std::string& primary_address) const;

  IncarnationId incarnation;
  SlotIndex next_slot = 0;
  Checksum last_checksum;
  Lsn lsn;
  std::map<TableId, TableEntry> tables;
  /// The INTENT records of the current epoch that have no COMMIT or ABORT yet, by sequence.
  std::map<std::uint64_t, proto::LogRecord> pending_intents;
  GarbageQueue garbage;
  std::map<Epoch, EpochState> epochs;
  HistoryState history;
};

/// Whether `transaction` belongs to the last epoch of `state`, and can have been open at its end.
bool may_be_open(const LogState& state, TransactionId transaction);
/// Whether the transaction of `object` has committed or failed by the end of `state`.
bool is_decided(const LogState& state, const ObjectId& object);

struct Checkpoint {
  proto::CheckpointPointer pointer;
  SharedBytes snapshot;
};

Checkpoint encode_checkpoint(const LogState& state);
[[nodiscard]] Result<LogState> decode_checkpoint(const Checkpoint& checkpoint);

}  // namespace fenceline

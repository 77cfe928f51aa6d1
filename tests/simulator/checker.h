#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "log/log_format.h"
#include "simulator/scenario.h"
#include "simulator/scheduler.h"
#include "simulator/table_model.h"

namespace fenceline::simulator {

enum class Promise : std::uint8_t {
  /// P1: an acknowledged change is in the log, its objects are in the store, and it stays so.
  /// A change that was reported as failed never appears.
  kDurability,
  /// P2: a query reads only objects of the version that it pinned.
  kSingleVersion,
  /// P3: a query sees every change up to the server's position, which never decreases.
  kFreshness,
  /// P4: a replica only reads the store.
  kReadOnlyReplicas,
  /// P5: at each position, every server has the tables that the log gives.
  kAtomicity,
  /// A server has every commit that was acknowledged earlier than its staleness says.
  kBoundedStaleness,
  /// After the faults stop, commits resume, all servers catch up, and no garbage remains.
  kConvergence,
  /// A server stops if and only if its history is not the bucket's. It then changes nothing there.
  kSingleHistory,
  /// A server deletes only keys that its database wrote.
  kOwnKeys,
  /// `lease` records the slot of every acknowledged commit, so a copy without that slot is refused.
  kCompleteCopies,
};

struct Violation {
  Promise promise;
  std::string message;
};

struct BucketEntry {
  SharedBytes bytes;
  /// Listings omit the object before this time.
  Duration listing_time;
};
using Bucket = std::map<std::string, BucketEntry, std::less<>>;

/// Checks what servers and clients observe against the true log: the first object that was created
/// under each slot's key. It replays that log without the production code.
class Checker {
 public:
  Checker(const Scenario& scenario, const Scheduler& scheduler, const ObjectRegistry& objects,
          const Bucket& bucket)
      : scenario_(scenario), scheduler_(scheduler), objects_(objects), bucket_(bucket) {}

  /// The first one.
  const std::optional<Violation>& get_violation() const { return violation_; }
  template <typename... Arguments>
  void expect(bool condition, Promise promise, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
    if (condition || violation_) return;
    if (is_history_discarded_ && promise != Promise::kSingleHistory) return;
    violation_ = {promise, fmt::format(format, std::forward<Arguments>(arguments)...)};
  }

  Lsn get_lsn() const { return {history_.size() - 1}; }
  Lsn get_acknowledged_lsn() const { return acknowledged_lsn_; }
  Duration get_max_commit_gap() const { return max_commit_gap_; }
  std::size_t get_slot_count() const { return slots_.size(); }
  SlotIndex get_checkpoint_slot() const { return checkpoint_.next_slot(); }
  std::size_t get_takeover_count() const { return fence_slots_.size(); }
  Checksum get_log_checksum() const { return slots_.empty() ? Checksum() : slots_.back(); }
  /// The version of `table` at `lsn`, or null.
  const ModelObject* find_version(Lsn lsn, const std::string& table) const;

  void add_foreign_key(const std::string& key) { foreign_keys_.insert(key); }
  /// The bucket no longer holds the true log, so only `Promise::kSingleHistory` is checked from now
  /// on.
  void discard_history() { is_history_discarded_ = true; }
  bool is_history_discarded() const { return is_history_discarded_; }

  void check_write(const std::string& key, const SharedBytes& bytes);
  void check_deletion(const std::string& key);
  void check_decision(TransactionId transaction, const Result<Lsn>& result);
  /// A server has applied the slots below `next_slot`, of which the last has `last_checksum`.
  void check_replay(SlotIndex next_slot, Checksum last_checksum, Lsn lsn,
                    const TableVersions& tables);

  /// Compares each decision with the history that ends in the slot with `last_checksum`. Unlike
  /// `check_decision`, it allows that the store has replaced slots.
  void check_final_history(Checksum last_checksum);

  /// Returns a key that the bucket must not hold once collection is complete, or one that it lacks.
  std::optional<std::string> find_bucket_difference() const;

 private:
  void check_lease(const SharedBytes& bytes);
  void append_slot(const SharedBytes& bytes);
  void append_commit(TransactionId transaction, const proto::LogRecord& record);

  const Scenario& scenario_;
  const Scheduler& scheduler_;
  const ObjectRegistry& objects_;
  const Bucket& bucket_;
  std::optional<Violation> violation_;
  bool is_history_discarded_ = false;
  std::set<std::string> foreign_keys_;

  std::vector<Checksum> slots_;
  /// Every slot that the store has held, by checksum.
  absl::flat_hash_map<std::uint64_t, SharedBytes> written_slots_;
  std::set<SlotIndex> fence_slots_;
  std::uint32_t epoch_ = 0;
  proto::CheckpointPointer checkpoint_;
  /// Indexed by LSN.
  std::vector<TableVersions> history_{1};
  /// The number of slots up to each commit, indexed by LSN.
  std::vector<SlotIndex> commit_slot_counts_{0};
  std::map<std::uint64_t, std::string> table_names_;
  std::set<TransactionId> intents_;
  std::map<TransactionId, Lsn> commits_;
  std::set<TransactionId> failures_;
  std::set<TransactionId> acknowledgments_;
  Lsn acknowledged_lsn_;
  std::optional<Duration> acknowledgment_time_;
  Duration max_commit_gap_{};
  /// When each committed object became unreferenced. No value while it is referenced.
  absl::flat_hash_map<std::string_view, std::optional<Duration>> release_times_;
};

}  // namespace fenceline::simulator

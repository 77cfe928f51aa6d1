#include "simulator/checker.h"

#include <algorithm>
#include <ranges>

#include "common/checksum.h"

namespace fenceline::simulator {

using enum Promise;

const ModelObject* Checker::find_version(Lsn lsn, const std::string& table) const {
  if (lsn > get_lsn()) return nullptr;
  const auto version = history_[lsn.value].find(table);
  return version == history_[lsn.value].end() ? nullptr : version->second;
}

void Checker::check_write(const std::string& key, const SharedBytes& bytes) {
  if (key.starts_with(kSlotPrefix)) {
    const SlotIndex index = parse_slot_index(key).value();
    expect(index <= slots_.size(), kDurability, "slot={} leaves a gap in the log", index);
    written_slots_[compute_checksum(bytes.get_view()).value] = bytes;
    if (index == slots_.size()) append_slot(bytes);
  } else if (key == kCheckpointKey) {
    const auto pointer = decode_log_object<proto::CheckpointPointer>(bytes).value();
    expect(pointer.epoch() >= checkpoint_.epoch() && pointer.next_slot() >= checkpoint_.next_slot(),
           kDurability, "the checkpoint moves back to slot={}", pointer.next_slot());
    expect(bucket_.contains(format_snapshot_key(pointer)), kDurability,
           "the checkpoint at slot={} has no snapshot", pointer.next_slot());
    checkpoint_ = pointer;
  } else if (key == kLeaseKey) {
    check_lease(bytes);
  }
}

void Checker::check_lease(const SharedBytes& bytes) {
  // A copy with a damaged lease is refused.
  const auto lease = decode_log_object<proto::Lease>(bytes);
  if (!lease || acknowledged_lsn_ > get_lsn()) return;
  expect(lease->next_slot() >= commit_slot_counts_[acknowledged_lsn_.value], kCompleteCopies,
         "`lease` has next_slot={}, which omits the acknowledged lsn={}", lease->next_slot(),
         acknowledged_lsn_);
}

void Checker::append_slot(const SharedBytes& bytes) {
  const auto slot = decode_log_object<proto::LogSlot>(bytes).value();
  expect(slot.previous_checksum() == get_log_checksum().value &&
             (is_takeover(slot) ? slot.epoch() > epoch_ : slot.epoch() == epoch_),
         kDurability, "slot={} of epoch={} forks the log", slot.index(), slot.epoch());
  epoch_ = slot.epoch();
  slots_.push_back(compute_checksum(bytes.get_view()));
  if (is_takeover(slot)) fence_slots_.insert(slot.index());
  for (const proto::LogRecord& record : slot.records()) {
    const TransactionId transaction{Epoch{epoch_}, record.transaction_sequence()};
    if (record.type() == proto::LogRecord::COMMIT) append_commit(transaction, record);
  }
  for (const proto::LogRecord& record : slot.records()) {
    if (record.type() == proto::LogRecord::INTENT) {
      intents_.emplace(Epoch{epoch_}, record.transaction_sequence());
    }
  }
}

void Checker::append_commit(TransactionId transaction, const proto::LogRecord& record) {
  TableVersions& tables = history_.emplace_back(TableVersions(history_.back()));
  expect(intents_.erase(transaction) == 1, kAtomicity, "lsn={} has no durable intent", get_lsn());
  expect(!failures_.contains(transaction), kDurability, "lsn={} was reported as failed", get_lsn());
  commits_[transaction] = get_lsn();
  commit_slot_counts_.push_back(slots_.size());
  std::vector<const ModelObject*> new_versions;
  for (const proto::TableChange& message : record.changes()) {
    const TableChange change = decode_change(message).value();
    if (change.new_entry) table_names_[change.id.value] = change.new_entry->name.name;
    const std::string& name = table_names_[change.id.value];
    const ModelObject* base = find_version(get_lsn(), name);
    expect(base == (change.base_version ? objects_.get_object(*change.base_version) : nullptr),
           kAtomicity, "lsn={} is not based on the current state of table={}", get_lsn(), name);
    if (base != nullptr) {
      visit_tree(base, [&](auto* object) { release_times_[object->key] = scheduler_.get_time(); });
    }
    tables.erase(name);
    if (change.new_entry) {
      new_versions.push_back(tables[name] = objects_.get_object(change.new_entry->version));
    }
  }
  for (const ModelObject* version : new_versions) {
    visit_tree(version, [&](const ModelObject* object) {
      expect(bucket_.contains(object->key), kDurability, "lsn={} references the absent object {}",
             get_lsn(), object->key);
      release_times_[object->key] = std::nullopt;
    });
  }
}

void Checker::check_deletion(const std::string& key) {
  expect(!foreign_keys_.contains(key), kOwnKeys, "the foreign key {} is deleted", key);
  if (key.starts_with(kSlotPrefix) || key.starts_with(kSnapshotPrefix)) {
    return expect(parse_slot_index(key) < checkpoint_.next_slot(), kDurability,
                  "{} is deleted ahead of the checkpoint", key);
  }
  const auto release = release_times_.find(key);
  if (release == release_times_.end()) return;
  if (!release->second) return expect(false, kDurability, "the live object {} is deleted", key);
  const Duration age = scheduler_.get_time() - *release->second;
  expect(age >= scenario_.protocol.retention * 9 / 10, kDurability,
         "{} is deleted within the retention period, at age_ms={}", key, age / 1ms);
}

void Checker::check_decision(TransactionId transaction, const Result<Lsn>& result) {
  const auto commit = commits_.find(transaction);
  if (result) {
    expect(commit != commits_.end() && commit->second == *result, kDurability,
           "the acknowledged commit at lsn={} is not in the log", *result);
    acknowledgments_.insert(transaction);
    acknowledged_lsn_ = std::max(acknowledged_lsn_, *result);
    if (const auto lease = bucket_.find(kLeaseKey); lease != bucket_.end())
      check_lease(lease->second.bytes);
    const Duration now = scheduler_.get_time();
    max_commit_gap_ = std::max(max_commit_gap_, now - acknowledgment_time_.value_or(now));
    acknowledgment_time_ = now;
  } else if (result.error().code != ErrorCode::kCommitOutcomeUnknown) {
    expect(commit == commits_.end(), kDurability, "a committed transaction is reported as failed");
    failures_.insert(transaction);
  }
}

void Checker::check_replay(SlotIndex next_slot, Checksum last_checksum, Lsn lsn,
                           const TableVersions& tables) {
  expect(next_slot <= slots_.size() && slots_[next_slot - 1] == last_checksum, kDurability,
         "a server applied a slot={} that is not in the log", next_slot - 1);
  expect(lsn <= get_lsn() && history_[lsn.value] == tables, kAtomicity,
         "a server's tables at lsn={} are not those of the log", lsn);
}

void Checker::check_final_history(Checksum last_checksum) {
  std::set<TransactionId> lost = acknowledgments_;
  for (std::uint64_t checksum = last_checksum.value; checksum != 0;) {
    const auto slot = decode_log_object<proto::LogSlot>(written_slots_.at(checksum)).value();
    for (const proto::LogRecord& record : slot.records()) {
      if (record.type() != proto::LogRecord::COMMIT) continue;
      const TransactionId transaction{Epoch{slot.epoch()}, record.transaction_sequence()};
      expect(!failures_.contains(transaction), kSingleHistory,
             "slot={} has a commit that was reported as failed", slot.index());
      lost.erase(transaction);
    }
    checksum = slot.previous_checksum();
  }
  for (const TransactionId& transaction : lost) {
    expect(false, kSingleHistory, "the acknowledged commit of epoch={} sequence={} is lost",
           transaction.epoch, transaction.sequence);
  }
}

std::optional<std::string> Checker::find_bucket_difference() const {
  std::set<std::string> expected{std::string(kLeaseKey), std::string(kCheckpointKey),
                                 format_snapshot_key(checkpoint_)};
  expected.insert(foreign_keys_.begin(), foreign_keys_.end());
  for (const SlotIndex slot : fence_slots_) expected.insert(format_slot_key(slot));
  for (SlotIndex slot = checkpoint_.next_slot(); slot < slots_.size(); ++slot) {
    expected.insert(format_slot_key(slot));
  }
  for (const ModelObject* version : history_.back() | std::views::values) {
    visit_tree(version, [&](const ModelObject* object) { expected.insert(object->key); });
  }
  std::vector<std::string> difference;
  std::ranges::set_symmetric_difference(expected, bucket_ | std::views::keys,
                                        std::back_inserter(difference));
  if (difference.empty()) return std::nullopt;
  return difference.front();
}

}  // namespace fenceline::simulator

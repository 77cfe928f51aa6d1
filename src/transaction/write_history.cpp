#include "transaction/write_history.h"

#include <algorithm>

namespace fenceline {
namespace {

constexpr std::size_t kBucketCount = std::size_t{1} << 16;
/// For each kind and mode of a lock.
constexpr std::size_t kBucketsPerTable = 256;

std::uint16_t compute_bucket_index(const LockTarget& target, std::size_t hash, LockMode mode) {
  return absl::HashOf(target.kind, target.name, hash % kBucketsPerTable, mode) % kBucketCount;
}

}  // namespace

ConflictingWrites WriteHistory::find_writes(std::span<const LockUse> locks,
                                            ReadPosition position) const {
  ConflictingWrites result{.forgotten_lsn = expired_lsn_};
  for (const LockUse& lock : locks) {
    const std::size_t hash = absl::HashOf(lock.target);
    for (std::uint8_t index = 0;
         position.lsn < last_evicted_lsn_ && LockMode{index} <= LockMode::kAccessExclusive;
         ++index) {
      const LockMode mode{index};
      if (mode == kLayoutChangeMode || !conflicts_with(lock.mode, make_mode_set(mode))) continue;
      result.forgotten_lsn = std::max(result.forgotten_lsn,
                                      evicted_lsns_[compute_bucket_index(lock.target, hash, mode)]);
    }
    const auto writes = writes_.find(hash);
    if (writes == writes_.end()) continue;
    for (const auto& [record, mode] : writes->second) {
      if (!conflicts_with(lock.mode, make_mode_set(mode))) continue;
      if (record->proposal) {
        result.undecided.push_back(record->proposal->decision);
        result.has_discarded_proposal |= record->proposal->is_discarded;
      }
      result.has_unread_change |= mode != kLayoutChangeMode &&
                                  record->index >= position.proposal_count &&
                                  (!record->lsn || *record->lsn > position.lsn);
    }
  }
  return result;
}

void WriteHistory::add_proposal(const ProposalPointer& proposal, std::span<const LockUse> writes) {
  const auto record = std::make_shared<Record>(proposal, proposal_count_++);
  for (const LockUse& write : writes) {
    const std::size_t hash = absl::HashOf(write.target);
    auto& recorded = writes_[hash];
    // The transactions of a shared commit repeat their partition.
    if (!recorded.empty() && recorded.back().record == record && recorded.back().mode == write.mode)
      continue;
    recorded.push_back({record, write.mode});
    record->target_hashes.push_back(hash);
    record->bucket_indexes.push_back(compute_bucket_index(write.target, hash, write.mode));
  }
  undecided_.emplace(proposal, record);
}

void WriteHistory::record_position(const ProposalPointer& proposal, Lsn lsn) {
  if (const auto entry = undecided_.find(proposal); entry != undecided_.end())
    entry->second->lsn = lsn;
}

void WriteHistory::remove_writes(const Record& record) {
  for (const std::size_t hash : record.target_hashes) {
    auto& writes = writes_[hash];
    const auto is_own = [&](const Write& write) { return write.record.get() == &record; };
    writes.erase(std::ranges::remove_if(writes, is_own).begin(), writes.end());
    if (writes.empty()) writes_.erase(hash);
  }
}

void WriteHistory::record_decision(const ProposalPointer& proposal, Lsn oldest_pinned_lsn) {
  const auto entry = undecided_.extract(proposal);
  if (!entry) return;
  const std::shared_ptr<Record>& record = entry.mapped();
  record->proposal.reset();
  if (!record->lsn) return remove_writes(*record);
  for (const std::size_t hash : record->target_hashes) {
    auto& writes = writes_.at(hash);
    auto* const own = std::ranges::find(writes, record, &Write::record);
    if (own == writes.end()) continue;
    const auto is_superseded = [&](const Write& earlier) {
      return earlier.mode == own->mode && !earlier.record->proposal;
    };
    writes.erase(std::remove_if(writes.begin(), own, is_superseded), own);
  }
  committed_write_count_ += record->target_hashes.size();
  committed_.push_back(record);
  while (!committed_.empty() &&
         (committed_.front()->lsn <= oldest_pinned_lsn || committed_write_count_ > capacity_)) {
    const Record& oldest = *committed_.front();
    remove_writes(oldest);
    const Lsn lsn = oldest.lsn.value();
    if (lsn <= oldest_pinned_lsn) {
      expired_lsn_ = std::max(expired_lsn_, lsn);
    } else {
      last_evicted_lsn_ = std::max(last_evicted_lsn_, lsn);
      evicted_lsns_.resize(kBucketCount);
      for (const std::uint16_t index : oldest.bucket_indexes)
        evicted_lsns_[index] = std::max(evicted_lsns_[index], lsn);
    }
    committed_write_count_ -= oldest.target_hashes.size();
    committed_.pop_front();
  }
}

}  // namespace fenceline

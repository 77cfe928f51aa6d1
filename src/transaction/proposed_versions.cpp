#include "transaction/proposed_versions.h"

#include <algorithm>

namespace fenceline {

NewestVersion ProposedVersions::find_newest(TableId table) const {
  std::unique_lock lock(mutex_);
  const std::uint64_t proposal_count = history_.get_proposal_count();
  if (const auto chain = chains_.find(table); chain != chains_.end())
    return {chain->second.back().state, chain->second.back().proposal, proposal_count};
  lock.unlock();
  return {std::nullopt, find_durable_proposal(table), proposal_count};
}

ProposalPointer ProposedVersions::find_durable_proposal(TableId table) const {
  const std::scoped_lock lock(mutex_);
  // A slot can be applied before its write has an outcome.
  if (const auto chain = chains_.find(table); chain != chains_.end()) {
    const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
    const TableEntry* visible = snapshot->find_table(table);
    for (const auto& [state, proposal] : chain->second) {
      if (visible != nullptr && state.entry.version == visible->version) return proposal;
    }
  }
  const auto entry = durable_proposals_.find(table);
  if (entry == durable_proposals_.end() || entry->second->decision.is_set()) return nullptr;
  return entry->second;
}

ConflictingWrites ProposedVersions::find_writes(std::span<const LockUse> locks,
                                                ReadPosition position) const {
  const std::scoped_lock lock(mutex_);
  return history_.find_writes(locks, position);
}

bool ProposedVersions::has_newest_base(const TableChange& change) const {
  if (const auto chain = chains_.find(change.id); chain != chains_.end())
    return change.base_version == chain->second.back().state.entry.version;
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* committed = snapshot->find_table(change.id);
  return committed == nullptr ? !change.base_version : change.base_version == committed->version;
}

bool ProposedVersions::add_proposal(const ProposalPointer& proposal,
                                    std::span<const TableChange> changes,
                                    std::span<const TableState> states,
                                    std::span<const LockUse> writes) {
  const std::scoped_lock lock(mutex_);
  if (!std::ranges::all_of(changes, std::bind_front(&ProposedVersions::has_newest_base, this)))
    return false;
  for (const TableState& state : states) chains_[state.entry.id].push_back({state, proposal});
  history_.add_proposal(proposal, writes);
  return true;
}

void ProposedVersions::add_definition_change(TableChange change, CommitDecision decision) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(definition_changes_, [](const auto& entry) { return entry.second.is_set(); });
  definition_changes_.emplace_back(std::move(change), std::move(decision));
}

std::vector<CommitDecision> ProposedVersions::list_visible_definition_changes() const {
  const std::scoped_lock lock(mutex_);
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  std::vector<CommitDecision> decisions;
  for (const auto& [change, decision] : definition_changes_) {
    const TableEntry* entry = snapshot->find_table(change.id);
    const bool is_visible = change.new_entry
                                ? entry != nullptr && entry->version == change.new_entry->version
                                : entry == nullptr;
    if (is_visible && !decision.is_set()) decisions.push_back(decision);
  }
  return decisions;
}

void ProposedVersions::remove_proposal(const ProposalPointer& proposal,
                                       std::span<const TableChange> changes, bool is_committed) {
  const std::scoped_lock lock(mutex_);
  remove_versions(proposal, changes, is_committed);
}

void ProposedVersions::remove_versions(const ProposalPointer& proposal,
                                       std::span<const TableChange> changes, bool is_committed) {
  absl::erase_if(durable_proposals_,
                 [](const auto& entry) { return entry.second->decision.is_set(); });
  if (is_committed) {
    history_.record_position(proposal, catalog_.get_snapshot()->get_lsn());
  } else {
    proposal->is_discarded = true;
  }
  for (const TableChange& change : changes) {
    const auto chain = chains_.find(change.id);
    if (chain == chains_.end()) continue;
    std::deque<ProposedVersion>& versions = chain->second;
    const auto version = std::ranges::find(versions, proposal, &ProposedVersion::proposal);
    if (version == versions.end()) continue;
    if (is_committed) {
      durable_proposals_.insert_or_assign(change.id, proposal);
    } else {
      for (auto later = version; later != versions.end(); ++later)
        later->proposal->is_discarded = true;
    }
    versions.erase(version, is_committed ? std::next(version) : versions.end());
    if (versions.empty()) chains_.erase(chain);
  }
}

void ProposedVersions::record_decision(const ProposalPointer& proposal,
                                       std::span<const TableChange> changes,
                                       const Result<Lsn>& result) {
  const Lsn oldest_pinned_lsn = catalog_.get_oldest_pinned_lsn();
  const std::scoped_lock lock(mutex_);
  remove_versions(proposal, changes, result.has_value());
  // One with an unknown outcome may be visible. `LockValidator` notices if it appears later.
  if (result || result.error().code == ErrorCode::kCommitOutcomeUnknown)
    history_.record_position(proposal, result.value_or(catalog_.get_snapshot()->get_lsn()));
  history_.record_decision(proposal, oldest_pinned_lsn);
}

}  // namespace fenceline

#include "transaction/proposed_versions.h"

#include <algorithm>

namespace fenceline {

std::optional<ProposedVersion> ProposedVersions::find_newest(TableId table) const {
  const std::scoped_lock lock(mutex_);
  const auto chain = chains_.find(table);
  return chain == chains_.end() ? std::nullopt : std::optional(chain->second.back());
}

std::optional<CommitDecision> ProposedVersions::find_durable_decision(TableId table) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = durable_decisions_.find(table);
  if (entry == durable_decisions_.end() || entry->second.is_set()) return std::nullopt;
  return entry->second;
}

bool ProposedVersions::has_newest_base(const TableChange& change) const {
  if (const auto chain = chains_.find(change.id); chain != chains_.end())
    return change.base_version == chain->second.back().state.entry.version;
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* committed = snapshot->find_table(change.id);
  return committed == nullptr ? !change.base_version : change.base_version == committed->version;
}

bool ProposedVersions::add_proposal(std::span<const TableChange> changes,
                                    std::span<const ProposedVersion> versions) {
  const std::scoped_lock lock(mutex_);
  if (!std::ranges::all_of(changes, std::bind_front(&ProposedVersions::has_newest_base, this)))
    return false;
  for (const ProposedVersion& version : versions)
    chains_[version.state.entry.id].push_back(version);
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

void ProposedVersions::remove_proposal(std::span<const TableChange> changes, bool is_committed) {
  const std::scoped_lock lock(mutex_);
  absl::erase_if(durable_decisions_, [](const auto& entry) { return entry.second.is_set(); });
  for (const TableChange& change : changes) {
    const auto chain = chains_.find(change.id);
    if (chain == chains_.end()) continue;
    std::deque<ProposedVersion>& versions = chain->second;
    const auto version = std::ranges::find_if(versions, [&](const ProposedVersion& proposed) {
      return proposed.state.entry == change.new_entry;
    });
    if (version == versions.end()) continue;
    if (is_committed) durable_decisions_.insert_or_assign(change.id, version->decision);
    versions.erase(version, is_committed ? std::next(version) : versions.end());
    if (versions.empty()) chains_.erase(chain);
  }
}

}  // namespace fenceline

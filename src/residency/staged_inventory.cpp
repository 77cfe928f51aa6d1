#include "residency/staged_inventory.h"

#include <algorithm>
#include <ranges>

#include "cache/piece_id.h"
#include "common/assertion.h"

namespace fenceline {

void StagedInventory::add_object(const ObjectReference& object, MemberId owner, bool is_rewrite,
                                 TimePoint now) {
  const ObjectId& id = object.id;
  const std::uint64_t size = compute_allocated_size(object.size);
  const bool is_own = owner == own_id_;
  if (is_own && (object.size == 0 || std::max(object.size, size) > limits_.capacity)) return;
  if (running_loads_.contains(id) || !owners_.emplace(id, owner).second) return;
  Transaction& transaction = transactions_[id.transaction];
  if (transaction.object_count++ == 0) open_transactions_.insert(id.transaction);
  transaction.announcement_time = now;
  if (is_own) {
    const TimePoint load_time = is_rewrite ? now + kRewriteDelay : now;
    own_objects_.emplace(id, OwnObject{object, next_sequence_, load_time, is_rewrite});
    own_ids_by_age_.emplace(next_sequence_++, id);
    pending_loads_.emplace(load_time, id);
    for (own_size_ += size; own_size_ > limits_.capacity;)
      remove_object(ObjectId(own_ids_by_age_.begin()->second));
  }
  if (owners_.size() > limits_.max_object_count) remove_object(ObjectId(owners_.begin()->first));
}

void StagedInventory::remove_object(const ObjectId& id) {
  if (owners_.erase(id) == 0) return;
  if (const auto own = own_objects_.find(id); own != own_objects_.end()) {
    const OwnObject& object = own->second;
    const std::uint64_t size = compute_allocated_size(object.reference.size);
    own_size_ -= size;
    if (object.is_stored) {
      stored_size_ -= size;
      erasures_.push_back(object.reference);
    }
    own_ids_by_age_.erase(object.sequence);
    pending_loads_.erase({object.load_time, id});
    own_objects_.erase(own);
  }
  Transaction& transaction = transactions_.at(id.transaction);
  if (--transaction.object_count > 0) return;
  for (const TableId table : transaction.tables)
    transactions_by_table_.erase({table, id.transaction});
  open_transactions_.erase(id.transaction);
  transactions_.erase(id.transaction);
}

std::vector<ObjectId> StagedInventory::list_objects(TransactionId transaction) const {
  std::vector<ObjectId> ids;
  for (auto entry = owners_.lower_bound({transaction});
       entry != owners_.end() && entry->first.transaction == transaction; ++entry)
    ids.push_back(entry->first);
  return ids;
}

void StagedInventory::apply_commit(std::optional<TransactionId> id,
                                   std::span<const TableOutcome> tables, TimePoint now) {
  for (const TableOutcome& table : tables) {
    if (table.outcome != RowOutcome::kHeld)
      release_table(table.table, table.outcome == RowOutcome::kPublished, now);
  }
  if (!id || open_transactions_.erase(*id) == 0) return;
  Transaction& transaction = transactions_.at(*id);
  for (const TableOutcome& table : tables) {
    transaction.has_published_rows |= table.outcome == RowOutcome::kPublished;
    if (table.outcome != RowOutcome::kHeld) continue;
    transaction.tables.push_back(table.table);
    transactions_by_table_.emplace(table.table, *id);
  }
  settle_transaction(*id, now);
  if (!std::ranges::all_of(tables, &TableOutcome::is_partitioned)) return;
  // The final owners load a visible rewrite sooner than its provisional owner would.
  for (const ObjectId& object : list_objects(*id)) {
    const auto own = own_objects_.find(object);
    if (own != own_objects_.end() && own->second.is_rewrite && own->second.load_time > now)
      remove_object(object);
  }
}

void StagedInventory::release_table(TableId table, bool is_published, TimePoint now) {
  while (true) {
    const auto entry = transactions_by_table_.lower_bound({table, {}});
    if (entry == transactions_by_table_.end() || entry->first != table) return;
    const TransactionId id = entry->second;
    transactions_by_table_.erase(entry);
    Transaction& transaction = transactions_.at(id);
    std::erase(transaction.tables, table);
    transaction.has_published_rows |= is_published;
    settle_transaction(id, now);
  }
}

void StagedInventory::settle_transaction(TransactionId id, TimePoint now) {
  Transaction& transaction = transactions_.at(id);
  if (!transaction.tables.empty()) return;
  transaction.publication_time = now;
  if (!transaction.has_published_rows) abandon_transaction(id);
}

void StagedInventory::abandon_transaction(TransactionId transaction) {
  for (const ObjectId& object : list_objects(transaction)) remove_object(object);
}

void StagedInventory::close_transactions(TransactionId end, TimePoint now) {
  for (auto id = open_transactions_.begin(); id != open_transactions_.end() && *id < end;
       id = open_transactions_.erase(id))
    transactions_.at(*id).publication_time = now;
}

void StagedInventory::record_copy(const ObjectId& id, std::uint64_t byte_count, TimePoint now) {
  const auto own = own_objects_.find(id);
  // Before the publication, the reader owns a range of the staging table.
  if (own == own_objects_.end() || !transactions_.at(id.transaction).publication_time) return;
  own->second.copied_size += byte_count;
  own->second.copy_time = last_copy_time_ = now;
}

void StagedInventory::record_absence(const ObjectId& id) {
  // Before the publication, the owner may still be loading the object.
  if (owners_.contains(id) && !own_objects_.contains(id) &&
      transactions_.at(id.transaction).publication_time)
    remove_object(id);
}

void StagedInventory::finish_load(const ObjectId& id, bool is_stored) {
  const auto load = running_loads_.extract(id);
  FENCELINE_ASSERT(!load.empty());
  const std::uint64_t size = compute_allocated_size(load.mapped().size);
  load_size_ -= size;
  if (!is_stored) return remove_object(id);
  const auto own = own_objects_.find(id);
  if (own == own_objects_.end()) return erasures_.push_back(load.mapped());
  own->second.is_stored = true;
  stored_size_ += size;
}

bool StagedInventory::is_copy_complete(const OwnObject& object, TimePoint now) const {
  const std::optional<TimePoint> publication_time =
      transactions_.at(object.reference.id.transaction).publication_time;
  if (!publication_time) return false;
  return now >= std::max(*publication_time, last_copy_time_) + kCopyIdleTimeout ||
         (object.copied_size >= object.reference.size &&
          now >= object.copy_time + kCopiedRetention);
}

void StagedInventory::expire_objects(TimePoint now) {
  std::vector<TransactionId> expired_transactions;
  for (const auto& [id, transaction] : transactions_) {
    if (now >= (transaction.publication_time ? *transaction.publication_time + kMaxPublishedAge
                                             : transaction.announcement_time + kMaxAge))
      expired_transactions.push_back(id);
  }
  for (const TransactionId id : expired_transactions) abandon_transaction(id);
  std::vector<ObjectId> copied_objects;
  for (const auto& [id, object] : own_objects_) {
    if (is_copy_complete(object, now)) copied_objects.push_back(id);
  }
  for (const ObjectId& id : copied_objects) remove_object(id);
}

StagingActions StagedInventory::take_actions(TimePoint now) {
  StagingActions actions{std::exchange(erasures_, {})};
  while (!pending_loads_.empty() && pending_loads_.begin()->first <= now) {
    const ObjectReference& object = own_objects_.at(pending_loads_.begin()->second).reference;
    const std::uint64_t size = compute_allocated_size(object.size);
    if (!running_loads_.empty() && (running_loads_.size() >= limits_.max_load_count ||
                                    load_size_ + size > limits_.max_load_size ||
                                    stored_size_ + load_size_ + size > limits_.capacity))
      break;
    pending_loads_.erase(pending_loads_.begin());
    running_loads_.emplace(object.id, object);
    load_size_ += size;
    actions.loads.push_back(object);
  }
  FENCELINE_ASSERT(stored_size_ + load_size_ <= limits_.capacity);
  return actions;
}

std::optional<MemberId> StagedInventory::find_owner(const ObjectId& id) const {
  const auto entry = owners_.find(id);
  return entry == owners_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace fenceline

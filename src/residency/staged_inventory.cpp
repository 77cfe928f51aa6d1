#include "residency/staged_inventory.h"

#include <algorithm>
#include <ranges>

#include "cache/piece_id.h"
#include "common/assertion.h"

namespace fenceline {

void StagedInventory::add_object(const Announcement& announcement, TimePoint now) {
  const auto& [object, owners, is_rewrite] = announcement;
  const ObjectId& id = object.id;
  KnownObject known{object, owners, !is_rewrite};
  const bool is_own =
      absl::erase_if(known.owners, [&](MemberId owner) { return owner == own_id_; }) > 0;
  if (owners.empty() || running_loads_.contains(id) || !objects_.emplace(id, known).second) return;
  Transaction& transaction = transactions_[id.transaction];
  if (transaction.object_count++ == 0) open_transactions_.insert(id.transaction);
  transaction.announcement_time = now;
  if (is_own)
    add_own_copy(id, owners[0] == own_id_, is_rewrite ? now + kRewriteDelay : now, is_rewrite);
  if (objects_.size() > limits_.max_object_count) remove_object(ObjectId(objects_.begin()->first));
}

void StagedInventory::add_own_copy(const ObjectId& id, bool is_first, TimePoint load_time,
                                   bool is_rewrite) {
  KnownObject& known = objects_.at(id);
  known.is_adoptable = false;
  const std::uint64_t object_size = known.reference.size;
  const std::uint64_t size = compute_allocated_size(object_size);
  if (object_size == 0 || std::max(object_size, size) > limits_.capacity) return evict_own_copy(id);
  const EvictionOrder order{is_first, next_sequence_++};
  own_objects_.emplace(id, OwnObject{order, load_time, is_rewrite});
  eviction_queue_.emplace(order, id);
  pending_loads_.emplace(load_time, id);
  for (own_size_ += size; own_size_ > limits_.capacity;)
    evict_own_copy(eviction_queue_.begin()->second);
}

bool StagedInventory::demand_object(const ObjectId& id) {
  const auto known = objects_.find(id);
  if (known == objects_.end() || !transactions_.at(id.transaction).publication) return false;
  if (known->second.is_adoptable) add_own_copy(id, true, TimePoint::min(), false);
  const auto own = own_objects_.find(id);
  if (own == own_objects_.end()) return false;
  if (pending_loads_.erase({own->second.load_time, id}) > 0)
    pending_loads_.emplace(own->second.load_time = TimePoint::min(), id);
  return !own->second.is_stored;
}

void StagedInventory::remove_own_copy(const ObjectId& id) {
  const auto own = own_objects_.extract(id);
  if (own.empty()) return;
  const ObjectReference& reference = objects_.at(id).reference;
  const std::uint64_t size = compute_allocated_size(reference.size);
  own_size_ -= size;
  if (own.mapped().is_stored) {
    stored_size_ -= size;
    erasures_.push_back(reference);
  }
  eviction_queue_.erase(own.mapped().eviction_order);
  pending_loads_.erase({own.mapped().load_time, id});
}

void StagedInventory::evict_own_copy(ObjectId id) {
  objects_.at(id).owners.empty() ? remove_object(id) : remove_own_copy(id);
}

void StagedInventory::remove_object(const ObjectId& id) {
  remove_own_copy(id);
  if (objects_.erase(id) == 0) return;
  Transaction& transaction = transactions_.at(id.transaction);
  if (--transaction.object_count > 0) return;
  for (const TableId table : transaction.tables)
    transactions_by_table_.erase({table, id.transaction});
  open_transactions_.erase(id.transaction);
  transactions_.erase(id.transaction);
}

std::vector<ObjectId> StagedInventory::list_objects(TransactionId transaction) const {
  std::vector<ObjectId> ids;
  for (auto entry = objects_.lower_bound({transaction});
       entry != objects_.end() && entry->first.transaction == transaction; ++entry)
    ids.push_back(entry->first);
  return ids;
}

void StagedInventory::apply_commit(std::optional<TransactionId> id,
                                   std::span<const TableOutcome> tables, Publication publication) {
  for (const TableOutcome& table : tables) {
    if (table.outcome != RowOutcome::kHeld)
      release_table(table.table, table.outcome == RowOutcome::kPublished, publication);
  }
  if (!id || open_transactions_.erase(*id) == 0) return;
  Transaction& transaction = transactions_.at(*id);
  for (const TableOutcome& table : tables) {
    transaction.has_published_rows |= table.outcome == RowOutcome::kPublished;
    if (table.outcome != RowOutcome::kHeld) continue;
    transaction.tables.push_back(table.table);
    transactions_by_table_.emplace(table.table, *id);
  }
  settle_transaction(*id, publication);
  if (!std::ranges::all_of(tables, &TableOutcome::is_partitioned)) return;
  // The final owners load a visible rewrite sooner than its provisional owner would.
  for (const ObjectId& object : list_objects(*id)) {
    const auto own = own_objects_.find(object);
    if (own != own_objects_.end() && own->second.is_rewrite &&
        own->second.load_time > publication.time)
      remove_object(object);
  }
}

void StagedInventory::release_table(TableId table, bool is_published, Publication publication) {
  while (true) {
    const auto entry = transactions_by_table_.lower_bound({table, {}});
    if (entry == transactions_by_table_.end() || entry->first != table) return;
    const TransactionId id = entry->second;
    transactions_by_table_.erase(entry);
    Transaction& transaction = transactions_.at(id);
    std::erase(transaction.tables, table);
    transaction.has_published_rows |= is_published;
    settle_transaction(id, publication);
  }
}

void StagedInventory::settle_transaction(TransactionId id, Publication publication) {
  Transaction& transaction = transactions_.at(id);
  if (!transaction.tables.empty()) return;
  transaction.publication = publication;
  if (!transaction.has_published_rows) abandon_transaction(id);
}

void StagedInventory::abandon_transaction(TransactionId transaction) {
  for (const ObjectId& object : list_objects(transaction)) remove_object(object);
}

void StagedInventory::close_transactions(TransactionId end, Publication publication) {
  for (auto id = open_transactions_.begin(); id != open_transactions_.end() && *id < end;
       id = open_transactions_.erase(id))
    transactions_.at(*id).publication = publication;
}

Lsn StagedInventory::compute_copied_lsn(Lsn known_lsn,
                                        const std::function<bool(TransactionId)>& is_needed) const {
  for (const auto& [id, transaction] : transactions_) {
    if (transaction.publication && is_needed(id))
      known_lsn = std::min(known_lsn, Lsn{transaction.publication->lsn.value - 1});
  }
  return known_lsn;
}

void StagedInventory::record_absence(const ObjectId& id, MemberId owner) {
  const auto known = objects_.find(id);
  // Before the publication, the owner may still be loading the object.
  if (known == objects_.end() || !transactions_.at(id.transaction).publication) return;
  MemberIds& owners = known->second.owners;
  absl::erase_if(owners, [&](MemberId other) { return other == owner; });
  if (owners.empty() && !own_objects_.contains(id)) remove_object(id);
}

void StagedInventory::finish_load(const ObjectId& id, bool is_stored) {
  const auto load = running_loads_.extract(id);
  FENCELINE_ASSERT(!load.empty());
  const std::uint64_t size = compute_allocated_size(load.mapped().size);
  load_size_ -= size;
  const auto own = own_objects_.find(id);
  if (!is_stored && own != own_objects_.end()) evict_own_copy(id);
  if (!is_stored) return;
  if (own == own_objects_.end()) return erasures_.push_back(load.mapped());
  own->second.is_stored = true;
  stored_size_ += size;
}

TimePoint StagedInventory::compute_expiry_time(const Transaction& transaction) const {
  if (!transaction.publication) return transaction.announcement_time + kMaxAge;
  const auto [lsn, time] = *transaction.publication;
  return time + (lsn <= copied_lsn_ ? kMinPublishedAge : kMaxPublishedAge);
}

void StagedInventory::expire_objects(TimePoint now) {
  std::vector<TransactionId> expired_transactions;
  for (const auto& [id, transaction] : transactions_) {
    if (now >= compute_expiry_time(transaction)) expired_transactions.push_back(id);
  }
  for (const TransactionId id : expired_transactions) abandon_transaction(id);
}

StagingActions StagedInventory::take_actions(TimePoint now) {
  StagingActions actions{std::exchange(erasures_, {})};
  while (!pending_loads_.empty() && pending_loads_.begin()->first <= now) {
    const auto [load_time, id] = *pending_loads_.begin();
    const ObjectReference& object = objects_.at(id).reference;
    const std::uint64_t size = compute_allocated_size(object.size);
    if (!running_loads_.empty() && (running_loads_.size() >= limits_.max_load_count ||
                                    load_size_ + size > limits_.max_load_size ||
                                    stored_size_ + load_size_ + size > limits_.capacity))
      break;
    pending_loads_.erase(pending_loads_.begin());
    running_loads_.emplace(object.id, object);
    load_size_ += size;
    actions.loads.push_back({object, load_time == TimePoint::min()});
  }
  FENCELINE_ASSERT(stored_size_ + load_size_ <= limits_.capacity);
  return actions;
}

MemberIds StagedInventory::find_owners(const ObjectId& id) const {
  const auto known = objects_.find(id);
  return known == objects_.end() ? MemberIds() : known->second.owners;
}

}  // namespace fenceline

#include "transaction/table_overlay.h"

#include <algorithm>
#include <ranges>

#include "common/memory_budget.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentPartitions = 16;

/// Returns those of `rows` that `previous` lacks, or nothing if a key of `previous` is not in
/// `rows`. Both are sorted.
std::optional<PendingRowList> find_further_rows(PendingRowSpan previous, PendingRowSpan rows) {
  PendingRowList further_rows;
  for (const auto& row : rows) {
    const bool is_known = !previous.empty() && previous.front() == row;
    if (!is_known) further_rows.push_back(row);
    if (is_known || (!previous.empty() && get_row_key(previous.front()) == get_row_key(row)))
      previous = previous.subspan(1);
  }
  if (!previous.empty()) return std::nullopt;
  return further_rows;
}

}  // namespace

/// One partition with its pending rows, and the sink that owns its private objects.
class TableOverlay::Partition final : public ObjectSink {
 public:
  Partition(const WriterServices& services, std::uint32_t& next_counter)
      : cache_(*services.cache),
        transaction_(services.sink.get_transaction_id()),
        next_counter_(next_counter) {}

  TransactionId get_transaction_id() const override { return transaction_; }

  Task<Result<ObjectReference>> add_object(ObjectKind kind, std::string bytes) override {
    size += bytes.size();
    CO_RETURN_IF_ERROR(memory_.resize(size + rows.size() * sizeof(PendingRowList::value_type)));
    const ObjectId id{transaction_, next_counter_++, kind};
    const StoredObject object = make_stored_object(id, std::move(bytes));
    pins.emplace(id, cache_.get_pinned_objects().pin_object(object));
    co_return object.reference;
  }

  void discard_object(const Garbage& garbage) override {
    if (pins.erase(garbage.object.id) != 0) size -= garbage.object.size;
  }

  /// The record of the stored partition.
  std::string stored_record;
  PendingRowList rows;
  PartitionContent content;
  absl::flat_hash_map<ObjectId, CachePin> pins;
  std::size_t size = 0;

 private:
  ObjectCache& cache_;
  const TransactionId transaction_;
  std::uint32_t& next_counter_;
  MemoryReservation memory_{"the uncommitted rows of a transaction"};
};

auto TableOverlay::apply_to_partition(WriterServices services,
                                      std::shared_ptr<const TableVersion> stored,
                                      PendingRowSpan rows, std::uint32_t& next_counter) const
    -> Task<Result<PartitionPointer>> {
  const std::uint32_t index = rows.front()->partition;
  const auto partition = std::make_shared<Partition>(services, next_counter);
  partition->stored_record = encode_partition(stored->partitions[index]);
  partition->rows.assign(rows.begin(), rows.end());
  std::optional<PendingRowList> further_rows;
  const auto entry = partitions_.find(index);
  if (entry != partitions_.end() && entry->second->stored_record == partition->stored_record)
    further_rows = find_further_rows(entry->second->rows, rows);
  if (further_rows) {
    if (further_rows->empty()) co_return entry->second;
    const Partition& previous = *entry->second;
    rows = *further_rows;
    partition->pins = previous.pins;
    partition->size = previous.size;
    const auto base = std::make_shared<TableVersion>(*stored);
    base->partitions.set_content(index, previous.content);
    stored = base;
  }
  const WriterServices private_services{services.cache, *partition, services.runtime,
                                        services.throttle};
  CO_ASSIGN_OR_RETURN(const auto written,
                      co_await write_pending_rows(private_services, std::move(stored), rows));
  partition->content = written->partitions[index].content;
  co_return partition;
}

Task<Result<std::shared_ptr<const TableVersion>>> TableOverlay::apply_rows(
    WriterServices services, std::shared_ptr<const TableVersion> stored, const PendingRows& pending,
    std::uint32_t& next_counter) {
  if (pending.is_empty()) {
    *this = {};
    co_return stored;
  }
  struct OwningVersion {
    TableVersion version;
    std::shared_ptr<const CatalogSnapshot> snapshot;
    std::vector<PartitionPointer> partitions;
  };
  const auto result = std::make_shared<OwningVersion>(*stored, snapshot_);
  const PendingRowList rows = pending.list_rows();
  std::vector<Task<Result<PartitionPointer>>> tasks;
  for (const PendingRowSpan part : divide_by_partition(rows))
    tasks.push_back(apply_to_partition(services, stored, part, next_counter));
  CO_ASSIGN_OR_RETURN(result->partitions,
                      co_await await_all(std::move(tasks), kMaxConcurrentPartitions));
  partitions_.clear();
  memory_size_ = 0;
  for (const PartitionPointer& partition : result->partitions) {
    const std::uint32_t index = partition->rows.front()->partition;
    result->version.partitions.set_content(index, partition->content);
    partitions_.emplace(index, partition);
    memory_size_ += partition->size;
  }
  co_return std::shared_ptr<const TableVersion>(result, &result->version);
}

Task<Status> TableOverlay::follow_commits(WriterServices services, const TableState& base,
                                          std::shared_ptr<const CatalogSnapshot> snapshot,
                                          const RecentRowChanges& changes,
                                          std::uint32_t& next_counter) {
  // A smaller overlay is written again quickly, and then defers no collection while it is idle.
  constexpr std::size_t kMinRowCount = 32;
  constexpr Duration kSnapshotLifetime = std::chrono::seconds(10);
  if (snapshot_ && Clock::now() >= snapshot_expiry_) *this = {};
  const std::optional<TableState> old_base = std::exchange(base_, base);
  if (!old_base || old_base->entry.version == base.entry.version) co_return Status();
  std::size_t row_count = 0;
  for (const auto& [index, partition] : partitions_) row_count += partition->rows.size();
  std::optional<PendingRowList> other_rows;
  if (row_count >= kMinRowCount)
    other_rows = changes.find_rows(old_base->entry.version.id, base.entry.version.id);
  if (!other_rows) {
    if (std::exchange(snapshot_, nullptr)) partitions_.clear();
    co_return Status();
  }
  for (const PendingRowSpan part : divide_by_partition(*other_rows)) {
    const std::uint32_t index = part.front()->partition;
    const auto entry = partitions_.find(index);
    if (entry == partitions_.end() ||
        entry->second->stored_record != encode_partition(old_base->version->partitions[index])) {
      continue;
    }
    if (!snapshot_) {
      // The objects of `old_base` may be collected already, so `apply_rows` starts from `base`.
      snapshot_ = std::move(snapshot);
      snapshot_expiry_ = make_deadline(kSnapshotLifetime);
      break;
    }
    const Partition& previous = *entry->second;
    PendingRowList rows;
    std::ranges::set_difference(part, previous.rows, std::back_inserter(rows), {}, get_row_key,
                                get_row_key);
    const auto partition = std::make_shared<Partition>(services, next_counter);
    partition->stored_record = encode_partition(base.version->partitions[index]);
    partition->rows = previous.rows;
    partition->pins = previous.pins;
    partition->size = previous.size;
    const auto version = std::make_shared<TableVersion>(*base.version);
    version->partitions.set_content(index, previous.content);
    const WriterServices private_services{services.cache, *partition, services.runtime,
                                          services.throttle};
    CO_ASSIGN_OR_RETURN(const auto written,
                        co_await write_pending_rows(private_services, version, rows));
    partition->content = written->partitions[index].content;
    entry->second = partition;
  }
  co_return Status();
}

}  // namespace fenceline

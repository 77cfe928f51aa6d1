#include "transaction/table_access.h"

#include <algorithm>
#include <ranges>

#include "common/byte_order.h"
#include "transaction/row_buffer.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentTables = 16;

/// Returns `version` with the contents of the partitions that the shared `table` owns.
std::shared_ptr<const TableVersion> add_owned_partitions(
    const OpenTable& table, std::shared_ptr<const TableVersion> version) {
  if (table.shared->partitions.empty()) return version;
  auto result = std::make_shared<TableVersion>(*version);
  for (const auto& [index, content] : table.shared->partitions)
    result->partitions.set_content(index, *content);
  return result;
}

}  // namespace

Task<Result<TableState>> TableAccess::load_state(TableId table,
                                                 std::optional<TableState> proposed) const {
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  CO_RETURN_IF_ERROR(locks_.check_validity());
  const TableEntry* entry = snapshot->find_table(table);
  // The leader of a shared commit has no lock on the tables of a member, which can have left.
  if (entry == nullptr) co_return make_failed_predecessor_error();
  // A commit with an unknown outcome can have appeared before a proposal, which then must fail.
  if (proposed && proposed->entry.definition_version != entry->definition_version)
    co_return make_failed_predecessor_error();
  if (proposed) co_return *std::move(proposed);
  CO_ASSIGN_OR_RETURN(auto version,
                      co_await catalog_.load_table(*entry, services_.cache.find_interruption()));
  co_return TableState{*entry, std::move(version)};
}

Task<Result<TableState>> TableAccess::load_newest_state(TableId table) {
  NewestVersion newest;
  if (dependencies_.has_predecessor(table)) {
    CO_ASSIGN_OR_RETURN(newest, dependencies_.add_predecessor(table));
  }
  co_return co_await load_state(table, std::move(newest.state));
}

Task<Result<std::shared_ptr<const TableVersion>>> TableAccess::load_written_version(TableId id) {
  const OpenTable& table = write_set_.get_table(id);
  if (!table.shared) co_return table.current->version;
  CO_ASSIGN_OR_RETURN(TableState newest, co_await load_newest_state(id));
  co_return add_owned_partitions(table, std::move(newest.version));
}

Task<Status> TableAccess::update_view(TableId id, std::shared_ptr<const CatalogSnapshot> snapshot,
                                      bool is_pinned) {
  if (!write_set_.is_shared(id)) co_return Status();
  const OpenTable& table = write_set_.get_table(id);
  ReadPosition position{snapshot->get_lsn()};
  TableState base;
  // The predecessor of any table may have changed this one too.
  if (!is_pinned && std::ranges::any_of(write_set_.get_tables(), [&](const auto& open) {
        return dependencies_.has_predecessor(open.first);
      })) {
    CO_ASSIGN_OR_RETURN(NewestVersion newest, dependencies_.add_predecessor(id));
    position.proposal_count = newest.proposal_count;
    CO_ASSIGN_OR_RETURN(base, co_await load_state(id, std::move(newest.state)));
  } else {
    const TableEntry* entry = snapshot->find_table(id);
    if (entry == nullptr || entry->definition_version != table.base->entry.definition_version)
      co_return make_concurrent_update_error(table.base->entry.name);
    base.entry = *entry;
    CO_ASSIGN_OR_RETURN(base.version,
                        co_await catalog_.load_table(*entry, services_.cache.find_interruption()));
  }
  CO_ASSIGN_OR_RETURN(base.version, co_await version_memory_.keep_version(base.version));
  CO_RETURN_IF_ERROR(co_await overlays_[id].follow_commits(services_, base, snapshot,
                                                           recent_changes_, next_overlay_counter_));
  CO_ASSIGN_OR_RETURN(auto view, co_await overlays_[id].apply_rows(
                                     services_, add_owned_partitions(table, base.version),
                                     table.pending_rows, next_overlay_counter_));
  write_set_.set_view(std::move(base), position, std::move(view));
  co_return Status();
}

Task<Result<std::shared_ptr<const TableVersion>>> TableAccess::open_partitions(
    TableId id, std::span<const std::uint32_t> partitions) {
  const OpenTable& table = write_set_.get_table(id);
  if (!std::ranges::all_of(partitions, std::bind_front(&OpenTable::owns_partition, &table))) {
    CO_ASSIGN_OR_RETURN(const TableState newest, co_await load_newest_state(id));
    for (const std::uint32_t index : partitions) {
      if (!table.owns_partition(index))
        write_set_.set_partition(id, index, newest.version->partitions[index].content);
    }
  }
  CO_RETURN_IF_ERROR(co_await flush_table(id));
  co_return table.shared ? add_owned_partitions(table, table.base->version)
                         : table.current->version;
}

Task<Status> TableAccess::flush_table(TableId id) {
  const OpenTable& table = write_set_.get_table(id);
  const PendingRowList rows = write_set_.take_owned_rows(id);
  if (rows.empty()) co_return Status();
  overlays_.erase(id);
  const std::shared_ptr<const TableVersion> stored =
      table.shared ? add_owned_partitions(table, table.base->version) : table.current->version;
  CO_ASSIGN_OR_RETURN(auto written, co_await write_pending_rows(services_, stored, rows));
  if (!table.shared) {
    write_set_.set_state(id, TableState{table.current->entry, std::move(written)});
    co_return Status();
  }
  for (const PendingRowSpan part : divide_by_partition(rows)) {
    const std::uint32_t index = part.front()->partition;
    write_set_.set_partition(id, index, written->partitions[index].content);
  }
  co_return Status();
}

Task<Status> TableAccess::flush_rows() {
  std::vector<TableId> tables;
  for (const TableId id : write_set_.get_pending_tables()) {
    const OpenTable& table = write_set_.get_table(id);
    if (!table.shared || !table.shared->partitions.empty()) tables.push_back(id);
  }
  const auto start_write = [&](std::size_t index) { return flush_table(tables[index]); };
  if (!tables.empty())
    CO_RETURN_IF_ERROR(co_await run_concurrently(tables.size(), kMaxConcurrentTables, start_write));
  pending_size_ = *live_row_size_;
  pending_memory_.shrink(pending_size_);
  co_return Status();
}

Task<Result<TableState>> TableAccess::merge_changes(const OpenTable* table, TableState newest,
                                                    PendingRowList other_rows) const {
  PendingRowList rows;
  if (table != nullptr) {
    newest.version = add_owned_partitions(*table, std::move(newest.version));
    rows = table->pending_rows.list_rows();
  }
  std::ranges::move(other_rows, std::back_inserter(rows));
  std::ranges::stable_sort(rows, {}, &PendingRow::partition);
  CO_ASSIGN_OR_RETURN(newest.version, co_await write_pending_rows(services_, newest.version, rows));
  co_return newest;
}

std::size_t TableAccess::get_pending_size(TableId table) const {
  const auto overlay = overlays_.find(table);
  return write_set_.get_table(table).pending_rows.get_memory_size() +
         (overlay == overlays_.end() ? 0 : overlay->second.get_memory_size());
}

bool TableAccess::reserve_pending_memory(std::size_t size) {
  if (pending_size_ + size > get_write_memory_size() / 4 ||
      !pending_memory_.resize(pending_size_ + size)) {
    return false;
  }
  pending_size_ += size;
  return true;
}

EncodedKey TableAccess::make_row_number() {
  EncodedKey key;
  append_big_endian(key, next_row_number_++);
  return key;
}

}  // namespace fenceline

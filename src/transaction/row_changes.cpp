#include "transaction/row_changes.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "common/concurrency.h"
#include "schema/text_format.h"
#include "transaction/content_validation.h"
#include "transaction/index_build_limit.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentPartitions = 16;
/// Appending to a partition can rewrite its last block, which must be worth this many new bytes.
constexpr std::size_t kMinAppendSize = std::size_t{8} << 20;
/// `IndexWriter` can rebuild the indexes of a partition with this many rows for each changed one.
constexpr std::size_t kMaxEntriesPerChange = 8;
/// Less memory holds too few chunks for `PartitionLoader` to be faster.
constexpr std::size_t kMinLoadMemorySize = 8 * PartitionLoader::kMinChunkSize;
/// A statement with larger rows locks their partitions.
constexpr std::size_t kMaxKeyChangeSize = 1 << 20;
/// A transaction with more pending rows in a table locks their partitions, if they are free.
constexpr std::size_t kMaxPendingSize = 8 << 20;
/// Up to this many rows, a transaction that has key locks rather takes more than wait for a
/// partition, because two such waits are a deadlock.
constexpr std::size_t kMaxContendedKeyLockCount = 50'000;

}  // namespace

RowChanges::RowChanges(Transaction& transaction, TableState table, bool may_delete,
                       RowDependency dependency)
    : transaction_(transaction),
      entry_(std::move(table.entry)),
      version_(*table.version),
      may_delete_(may_delete),
      dependency_(may_delete ? RowDependency::kTargetTable : dependency),
      buffer_(*version_.definition),
      is_load_(!may_delete && get_write_memory_size() >= kMinLoadMemorySize) {}

Status RowChanges::delete_row(RowId row, std::optional<std::size_t> replacement) {
  FENCELINE_ASSERT(may_delete_);
  std::vector<std::uint64_t>& ordinals = deleted_rows_[get_row_partition(row)];
  if (ordinals.empty()) partitions_.insert(get_row_partition(row));
  ordinals.push_back(get_row_ordinal(row));
  if (replacement && version_.partitions.size() > 1)
    former_partitions_.emplace_back(*replacement, get_row_partition(row));
  if (deleted_row_count_ < kMaxContendedKeyLockCount) {
    // Key locks are chosen only if the buffer has all new rows.
    if (replacement) *replacement += buffer_->partitions.size();
    found_rows_.deleted_rows.push_back(row);
    found_rows_.replacements.push_back(replacement);
  }
  return deletion_memory_.resize(++deleted_row_count_ * sizeof(row));
}

void RowChanges::lock_row(RowId row) {
  FENCELINE_ASSERT(may_delete_);
  locked_partitions_.insert(get_row_partition(row));
  if (locked_row_count_++ < kMaxContendedKeyLockCount) found_rows_.locked_rows.push_back(row);
}

std::vector<std::uint32_t> RowChanges::list_used_partitions() const {
  std::vector<std::uint32_t> partitions;
  std::ranges::set_union(partitions_, locked_partitions_, std::back_inserter(partitions));
  return partitions;
}

Task<Result<bool>> RowChanges::choose_pending_rows() {
  const std::size_t row_count =
      std::max(buffer_->partitions.size(), deleted_row_count_) + locked_row_count_;
  if (open_partition_count_ > 0 || sorter_ || row_count > kMaxContendedKeyLockCount ||
      (version_.definition->primary_key.empty() && may_delete_)) {
    co_return false;
  }
  // Pending rows do not tell a DELETE and a later INSERT from an UPDATE, and only the former ends
  // `PartitionContent::source_tables`.
  const auto empties_received_content = [&](const auto& deletion) {
    const ContentView content = version_.partitions.get_view(deletion.first).content;
    return !content.source_tables.empty() && deletion.second.size() == content.row_count;
  };
  if (buffer_->partitions.empty() && std::ranges::any_of(deleted_rows_, empties_received_content))
    co_return false;
  TableAccess& tables = transaction_.get_tables();
  RowLocker& locker = transaction_.get_row_locker();
  const bool is_small = row_count <= kMaxKeyLockCount && buffer_->get_size() <= kMaxKeyChangeSize;
  const OpenTable& table = transaction_.get_write_set().get_table(entry_.id);
  const std::vector<std::uint32_t> partitions = list_used_partitions();
  const auto is_owned = std::bind_front(&OpenTable::owns_partition, &table);
  const std::size_t unique_index_count =
      std::ranges::count_if(version_.definition->indexes, &IndexDefinition::is_unique);
  // `UniqueChanges` needs a lock for each value that a pending row has gained.
  if (unique_index_count > 0 && std::ranges::any_of(partitions, is_owned)) co_return false;
  if (std::ranges::all_of(partitions, is_owned)) {
    // Each of a series of small INSERT statements would otherwise rewrite a block.
    if (!is_small || dependency_ != RowDependency::kNoTable) co_return false;
  } else if (!transaction_.get_locks().has_memory_for_keys(row_count) ||
             (!is_small && table.pending_rows.is_empty() &&
              std::ranges::none_of(partitions,
                                   std::bind_front(&RowLocker::holds_keys, &locker, entry_.id)))) {
    co_return false;
  } else if (!is_small || tables.get_pending_size(entry_.id) > kMaxPendingSize) {
    CO_ASSIGN_OR_RETURN(const bool is_locked,
                        co_await locker.try_lock_partitions(entry_.id, partitions));
    if (is_locked) co_return false;
  }
  const std::size_t row_size = (1 + unique_index_count) * PendingRows::kRowOverhead +
                               buffer_->columns.size() * sizeof(Value);
  const std::size_t size = buffer_->get_size() + row_count * row_size;
  co_return tables.get_pending_size(entry_.id) < get_write_memory_size() / 4 &&
      tables.reserve_pending_memory(size);
}

Task<Status> RowChanges::open_partitions() {
  if (std::exchange(open_partition_count_, partitions_.size()) == partitions_.size())
    co_return Status();
  std::vector<std::uint32_t> indexes;
  std::ranges::copy_if(partitions_, std::back_inserter(indexes),
                       [&](std::uint32_t index) { return !inserted_row_counts_.contains(index); });
  CO_RETURN_IF_ERROR(co_await transaction_.get_row_locker().lock_partitions(
      entry_.id, indexes, LockMode::kExclusive, dependency_ == RowDependency::kTargetTable));
  CO_ASSIGN_OR_RETURN(const auto opened,
                      co_await transaction_.get_tables().open_partitions(entry_.id, indexes));
  if (inserted_row_counts_.empty()) {
    version_.partitions = opened->partitions;
    co_return Status();
  }
  for (const std::uint32_t index : indexes)
    version_.partitions.set_content(index, opened->partitions[index].content);
  co_return Status();
}

Status RowChanges::route_rows(const RowBatch& rows) {
  const TableDefinition& definition = *version_.definition;
  std::uint32_t partition_index = 0;
  std::optional<Partition> partition;
  const bool is_partitioned = definition.partition_method != PartitionMethod::kNone;
  const std::size_t key_index =
      is_partitioned ? definition.get_column_index(definition.partition_column) : 0;
  const ColumnVector& values = *rows.columns[key_index];
  EncodedKey key;
  if (!is_partitioned && rows.row_count > 0) {
    buffer_->partitions.resize(buffer_->partitions.size() + rows.row_count);
    partitions_.insert(0);
  }
  for (std::size_t row = rows.offset; is_partitioned && row < rows.offset + rows.row_count; ++row) {
    const bool is_key_null = values.is_null(row);
    key.clear();
    if (!is_key_null) append_key_value(key, values, row);
    if (!partition || is_key_null || !partition->contains(key)) {
      std::optional<std::size_t> index =
          definition.partition_method == PartitionMethod::kList
              ? directory_.find_by_list_value(version_.partitions, key)
              : version_.partitions.find_by_value(key);
      if (!index || is_key_null) index = version_.partitions.find_default();
      if (!index) {
        const ColumnDefinition& column = definition.columns[key_index];
        return std::unexpected(
            Error{ErrorCode::kCheckViolation,
                  fmt::format("no partition of relation \"{}\" found for row", entry_.name.name),
                  fmt::format(
                      "Partition key of the failing row contains ({}) = ({}).", column.name,
                      is_key_null ? "null" : format_text(column.type, values.get_value(row), {}))});
      }
      // The copy pays only if further rows of the same partition follow.
      partition =
          *index == partition_index ? std::optional(version_.partitions[*index]) : std::nullopt;
      partition_index = static_cast<std::uint32_t>(*index);
      partitions_.insert(partition_index);
    }
    buffer_->partitions.push_back(partition_index);
  }
  for (const auto& [buffered, column] : std::views::zip(buffer_->columns, rows.columns))
    buffered.append_range(*column, rows.offset, rows.row_count);
  return {};
}

void RowChanges::observe_moves(std::size_t first_row) {
  for (const auto& [row, source] : former_partitions_) {
    const std::uint32_t target = buffer_->partitions[first_row + row];
    if (target == source) continue;
    std::optional<std::uint32_t>& known_source =
        move_sources_.try_emplace(target, source).first->second;
    if (known_source != source) known_source.reset();
  }
  former_partitions_.clear();
}

void RowChanges::record_transfers() {
  ChangeRecorder& recorder = transaction_.get_recorder();
  const auto make_location = [&](std::size_t index) {
    return ChangeRecorder::Location{entry_.id,
                                    std::string(version_.partitions.get_view(index).name)};
  };
  if (has_self_source_ && version_.definition->partition_method != PartitionMethod::kNone) {
    for (const std::uint32_t target : partitions_) move_sources_[target].reset();
  }
  for (const auto& [target, source] : move_sources_) {
    recorder.record_partial_move(source ? make_location(*source) : ChangeRecorder::Location(),
                                 make_location(target));
  }
  if (!buffer_->partitions.empty() || sorter_) return;
  for (const auto& [index, ordinals] : deleted_rows_) {
    if (ordinals.size() == version_.partitions.get_view(index).content.row_count)
      recorder.record_removal(make_location(index));
  }
}

void RowChanges::observe_rows(std::size_t first_row) {
  const auto partitions = std::span(buffer_->partitions).subspan(first_row);
  if (!is_load_ || partitions.empty()) return;
  if (!load_partition_) load_partition_ = partitions.front();
  is_load_ = version_.partitions.get_view(*load_partition_).content.is_empty() &&
             std::ranges::count(partitions, *load_partition_) == std::ssize(partitions);
  is_ascending_ =
      is_ascending_ && is_load_ &&
      check_ascending_keys(*version_.definition, buffer_->columns, first_row, last_load_key_);
}

Task<Result<bool>> RowChanges::continue_load() {
  constexpr std::size_t kUnlimited = std::numeric_limits<std::size_t>::max();
  CO_ASSIGN_OR_RETURN(bool has_space, buffer_->reserve_memory(kUnlimited));
  if (!has_space && loader_) {
    CO_RETURN_IF_ERROR(co_await loader_->store_pending_chunks());
    CO_ASSIGN_OR_RETURN(has_space, buffer_->reserve_memory(kUnlimited));
  }
  const std::size_t size = get_decoded_size(buffer_->columns);
  if (!has_space || size < load_chunk_size_) co_return has_space;
  const WriterServices services = transaction_.get_writer_services();
  const auto choose_size = [&] {
    return PartitionLoader::choose_chunk_size(*version_.definition, *buffer_);
  };
  load_chunk_size_ = co_await services.compute(size, choose_size);
  if (!loader_ && size < load_chunk_size_) co_return true;
  CO_RETURN_IF_ERROR(transaction_.check_interrupts());
  if (!loader_) {
    CO_RETURN_IF_ERROR(co_await open_partitions());
    if (!version_.partitions.get_view(load_partition_.value()).content.is_empty()) co_return false;
    loader_.emplace(services, version_.definition);
  }
  RowBuffer chunk = take_buffer();
  buffer_->reserve_like(chunk);
  if (!chunk.make_memory_optional()) CO_RETURN_IF_ERROR(co_await loader_->store_pending_chunks());
  CO_RETURN_IF_ERROR(co_await loader_->add_chunk(std::move(chunk)));
  co_return true;
}

Task<Status> RowChanges::finish_load() {
  is_load_ = false;
  if (!loader_) co_return Status();
  CO_ASSIGN_OR_RETURN(PartitionContent content, co_await loader_->finish());
  const std::uint32_t index = load_partition_.value();
  RowBuffer::append_partition(last_keys_[index], index);
  last_keys_[index] += loader_->get_last_key();
  loader_.reset();
  inserted_row_counts_[index] += content.row_count;
  version_.partitions.set_content(index, std::move(content));
  co_return Status();
}

RowBuffer RowChanges::take_buffer() {
  RowBuffer rows = *std::move(buffer_);
  buffer_.emplace(*version_.definition);
  return rows;
}

Result<bool> RowChanges::check_buffer_order() {
  ASSIGN_OR_RETURN(const ColumnVector keys,
                   buffer_->encode_sort_keys(*version_.definition, std::nullopt));
  absl::flat_hash_map<std::uint32_t, std::string_view> last_keys;
  std::size_t append_count = 0;
  for (std::size_t row = 0; row < keys.size(); ++row) {
    const auto [last, is_first] = last_keys.try_emplace(buffer_->partitions[row]);
    if (is_first && last_keys_.contains(last->first)) {
      last->second = last_keys_.at(last->first);
      ++append_count;
    }
    if (keys.get_bytes(row) < last->second) return false;
    last->second = keys.get_bytes(row);
  }
  for (const auto& [partition, key] : last_keys) last_keys_[partition] = key;
  return append_count <= 1 + buffer_->get_size() / kMinAppendSize;
}

Task<Status> RowChanges::insert_rows(RowBatch rows) {
  CO_RETURN_IF_ERROR(transaction_.check_interrupts());
  const auto buffer_rows = [&]() -> Status {
    RETURN_IF_ERROR(check_not_null(entry_.name.name, *version_.definition, rows));
    const std::size_t first_row = buffer_->partitions.size();
    RETURN_IF_ERROR(route_rows(rows));
    observe_moves(first_row);
    observe_rows(first_row);
    unique_check_.add_rows(*version_.definition, rows);
    return {};
  };
  const WriterServices services = transaction_.get_writer_services();
  CO_RETURN_IF_ERROR(co_await services.compute(rows.get_memory_size(), buffer_rows));
  if (is_load_ && is_ascending_) {
    CO_ASSIGN_OR_RETURN(is_load_, co_await continue_load());
    if (is_load_) co_return Status();
  }
  if (loader_) CO_RETURN_IF_ERROR(co_await finish_load());
  if (is_load_ && !sorter_ && buffer_->get_size() >= PartitionLoader::kMinChunkSize)
    sorter_.emplace(transaction_, version_.definition);
  const std::size_t capacity = sorter_ ? sorter_->get_run_size() : get_write_memory_size() / 2;
  CO_ASSIGN_OR_RETURN(const bool has_space, buffer_->reserve_memory(capacity));
  if (has_space) co_return Status();
  if (!sorter_ && !may_delete_) {
    const Executor executor = services.runtime.get_compute_executor();
    const auto check_order = [&] { return check_buffer_order(); };
    CO_ASSIGN_OR_RETURN(const bool is_ordered, co_await run_on(executor, check_order));
    if (is_ordered) co_return co_await write_rows(take_buffer());
  }
  if (!sorter_) sorter_.emplace(transaction_, version_.definition);
  co_return co_await sorter_->add_run(take_buffer());
}

Task<Status> RowChanges::load_sorted_rows() {
  while (is_load_ && !sorter_->is_merge_finished()) {
    CO_RETURN_IF_ERROR(co_await sorter_->read_sorted_rows(*buffer_, load_chunk_size_));
    CO_ASSIGN_OR_RETURN(is_load_, co_await continue_load());
  }
  co_return co_await write_last_rows();
}

Task<Status> RowChanges::write_last_rows() {
  if (loader_) CO_RETURN_IF_ERROR(co_await loader_->add_chunk(take_buffer()));
  CO_RETURN_IF_ERROR(co_await finish_load());
  co_return co_await write_rows(take_buffer());
}

Task<Status> RowChanges::write_sorted_rows() {
  CO_RETURN_IF_ERROR(co_await sorter_->add_run(take_buffer()));
  CO_RETURN_IF_ERROR(co_await sorter_->start_merge());
  CO_RETURN_IF_ERROR(co_await load_sorted_rows());
  const auto start_step = [&](std::size_t index) {
    return index == 0 ? write_rows(take_buffer()) : sorter_->read_sorted_rows(*buffer_);
  };
  do {
    CO_RETURN_IF_ERROR(co_await run_concurrently(2, 2, start_step));
  } while (!buffer_->partitions.empty());
  co_return Status();
}

Task<Status> RowChanges::write_rows(RowBuffer rows) {
  if (rows.partitions.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await open_partitions());
  const auto group = [&] { return rows.group_by_partition(); };
  const WriterServices services = transaction_.get_writer_services();
  const std::vector<PartitionRows> groups = co_await services.compute(rows.get_size(), group);
  const auto start_write = [&](std::size_t index) {
    return write_partition(groups[index].partition, rows, groups[index].rows);
  };
  co_return co_await run_concurrently(groups.size(), kMaxConcurrentPartitions, start_write);
}

Task<Status> RowChanges::write_partition(std::size_t index, RowBuffer& rows, RowList row_list) {
  CO_RETURN_IF_ERROR(transaction_.check_interrupts());
  std::vector<std::uint64_t> deleted_rows;
  if (auto deleted = deleted_rows_.extract(index)) deleted_rows = std::move(deleted.mapped());
  const auto prepare = [&] {
    std::ranges::sort(deleted_rows);
    const bool has_all_rows = !row_list.empty() && row_list.size() == rows.partitions.size();
    return has_all_rows ? std::move(rows.columns) : gather_rows(rows.columns, row_list);
  };
  const WriterServices services = transaction_.get_writer_services();
  const std::size_t size = rows.get_size() + std::span(deleted_rows).size_bytes();
  const std::uint64_t row_count =
      version_.partitions.get_view(index).content.row_count + row_list.size() - deleted_rows.size();
  const bool may_rebuild =
      row_count <= kMaxEntriesPerChange * (deleted_rows.size() + row_list.size());
  const std::uint64_t entry_count = may_rebuild ? row_count : row_list.size();
  CO_ASSIGN_OR_RETURN(const auto permit, co_await acquire_index_build_permit(
                                             version_.definition->indexes.size(), entry_count,
                                             *services.cache.find_interruption()));
  std::vector<ColumnVector> inserted = co_await services.compute(size, prepare);
  const PartitionWriter writer(services, *version_.definition);
  CO_ASSIGN_OR_RETURN(PartitionContent content,
                      co_await writer.change_rows(version_.partitions[index].content,
                                                  std::move(inserted), deleted_rows));
  version_.partitions.set_content(index, std::move(content));
  inserted_row_counts_[index] += row_list.size();
  co_return Status();
}

Task<Status> RowChanges::compact_loaded_indexes() {
  for (const auto& [index, row_count] : inserted_row_counts_) {
    const ContentView loaded = version_.partitions.get_view(index).content;
    if (row_count <= loaded.row_count / 2 || list_index_objects(loaded).size() <= 1) continue;
    CO_ASSIGN_OR_RETURN(PartitionContent content,
                        co_await compact_indexes(transaction_.get_writer_services(),
                                                 version_.partitions[index].content));
    version_.partitions.set_content(index, std::move(content));
  }
  co_return Status();
}

Task<Status> RowChanges::finish() {
  if (partitions_.empty() && locked_partitions_.empty()) co_return Status();
  record_transfers();
  CO_ASSIGN_OR_RETURN(const bool is_by_key, co_await choose_pending_rows());
  if (is_by_key) {
    const TableState table{entry_, std::make_shared<TableVersion>(version_)};
    co_return co_await change_rows_by_key(transaction_, table, found_rows_, *buffer_,
                                          dependency_ == RowDependency::kTargetTable);
  }
  if (!locked_partitions_.empty()) {
    const std::vector<std::uint32_t> partitions = list_used_partitions();
    CO_RETURN_IF_ERROR(co_await transaction_.get_row_locker().lock_partitions(
        entry_.id, partitions, LockMode::kExclusive, true));
    if (partitions_.empty()) co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await open_partitions());
  for (const std::size_t index : std::views::keys(deleted_rows_)) {
    CO_RETURN_IF_ERROR(co_await transaction_.get_row_locker().mark_changed_partition(
        entry_.id, static_cast<std::uint32_t>(index)));
  }
  Task<Status> writing = sorter_ ? write_sorted_rows() : write_last_rows();
  CO_RETURN_IF_ERROR(co_await std::move(writing));
  const auto remaining = std::views::keys(deleted_rows_);
  const std::vector<std::size_t> indexes(remaining.begin(), remaining.end());
  const auto start_deletion = [&](std::size_t index) {
    return write_partition(indexes[index], *buffer_, {});
  };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(indexes.size(), kMaxConcurrentPartitions, start_deletion));
  CO_RETURN_IF_ERROR(co_await compact_loaded_indexes());
  CO_RETURN_IF_ERROR(co_await unique_check_.check_table(transaction_.get_writer_services(),
                                                        version_, inserted_row_counts_));
  transaction_.update_partitions(entry_.id, version_, std::ranges::to<std::vector>(partitions_));
  co_return Status();
}

}  // namespace fenceline

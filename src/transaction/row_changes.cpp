#include "transaction/row_changes.h"

#include <algorithm>
#include <ranges>

#include "common/concurrency.h"
#include "schema/text_format.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxBufferedSize = std::size_t{512} << 20;
/// While all statements together buffer more than this, each writes at kMinBufferedSize.
constexpr std::size_t kMaxTotalBufferedSize = std::size_t{3} << 30;
constexpr std::size_t kMinBufferedSize = std::size_t{16} << 20;
constexpr std::size_t kMaxConcurrentPartitions = 16;

}  // namespace

RowChanges::PartitionChanges& RowChanges::get_changes(std::size_t partition_index) {
  const auto [changes, is_new] = changes_.try_emplace(partition_index);
  if (is_new) changes->second.inserted = make_empty_columns(*version_.definition);
  has_changes_ = true;
  return changes->second;
}

void RowChanges::delete_row(RowId row) {
  const auto id = static_cast<std::uint64_t>(row);
  get_changes(id >> kRowOrdinalBitCount)
      .deleted_rows.push_back(id % (std::uint64_t{1} << kRowOrdinalBitCount));
}

Status RowChanges::check_not_null(const RowBatch& rows) const {
  for (const auto& [definition, column] :
       std::views::zip(version_.definition->columns, rows.columns)) {
    const auto flags =
        column->null_flags | std::views::drop(rows.offset) | std::views::take(rows.row_count);
    if (!definition.is_nullable && std::ranges::any_of(flags, std::identity())) {
      return make_error(
          ErrorCode::kNotNullViolation,
          "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
          definition.name, entry_.name.name);
    }
  }
  return {};
}

Status RowChanges::route_rows(const RowBatch& rows) {
  const TableDefinition& definition = *version_.definition;
  std::map<std::size_t, std::vector<std::uint32_t>> partition_rows;
  std::vector<std::uint32_t>* target = nullptr;
  std::optional<Partition> partition;
  const bool is_partitioned = definition.partition_method != PartitionMethod::kNone;
  const std::size_t key_index =
      is_partitioned ? definition.get_column_index(definition.partition_column) : 0;
  const ColumnVector& values = *rows.columns[key_index];
  EncodedKey key;
  for (std::size_t row = rows.offset; row < rows.offset + rows.row_count; ++row) {
    const bool is_key_null = is_partitioned && values.is_null(row);
    key.clear();
    if (is_partitioned && !is_key_null) append_key_value(key, values, row);
    if (!partition || is_key_null || !partition->contains(key)) {
      const std::optional<std::size_t> index = version_.partitions.find_by_value(key);
      if (!index || is_key_null) {
        const ColumnDefinition& column = definition.columns[key_index];
        return std::unexpected(
            Error{ErrorCode::kCheckViolation,
                  fmt::format("no partition of relation \"{}\" found for row", entry_.name.name),
                  fmt::format(
                      "Partition key of the failing row contains ({}) = ({}).", column.name,
                      is_key_null ? "null" : format_text(column.type, values.get_value(row), {}))});
      }
      partition = version_.partitions[*index];
      target = &partition_rows[*index];
    }
    target->push_back(static_cast<std::uint32_t>(row));
  }
  const std::size_t old_buffered_size = buffered_size_;
  for (const auto& [index, row_list] : partition_rows) {
    for (const auto& [inserted, column] :
         std::views::zip(get_changes(index).inserted, rows.columns)) {
      const std::size_t old_size = inserted.get_memory_size();
      inserted.append_rows(*column, row_list);
      buffered_size_ += inserted.get_memory_size() - old_size;
    }
  }
  total_buffered_size_ += buffered_size_ - old_buffered_size;
  return {};
}

Task<Status> RowChanges::insert_rows(RowBatch rows) {
  CO_RETURN_IF_ERROR(check_not_null(rows));
  CO_RETURN_IF_ERROR(route_rows(rows));
  const bool is_memory_scarce = total_buffered_size_ > kMaxTotalBufferedSize;
  if (buffered_size_ < (is_memory_scarce ? kMinBufferedSize : kMaxBufferedSize)) co_return Status();
  co_return co_await flush_changes();
}

Task<Status> RowChanges::flush_changes() {
  std::vector<std::pair<std::size_t, PartitionChanges>> partitions;
  std::ranges::move(std::exchange(changes_, {}), std::back_inserter(partitions));
  const auto start_flush = [&](std::size_t index) {
    return flush_partition(partitions[index].first, std::move(partitions[index].second));
  };
  Status status =
      co_await run_concurrently(partitions.size(), kMaxConcurrentPartitions, start_flush);
  total_buffered_size_ -= std::exchange(buffered_size_, 0);
  co_return status;
}

Task<Status> RowChanges::flush_partition(std::size_t index, PartitionChanges changes) {
  CO_RETURN_IF_ERROR(transaction_.check_interrupts());
  std::ranges::sort(changes.deleted_rows);
  const PartitionWriter writer(transaction_.get_writer_services(), *version_.definition);
  CO_ASSIGN_OR_RETURN(
      PartitionContent content,
      co_await writer.change_rows(version_.partitions[index].content, std::move(changes.inserted),
                                  changes.deleted_rows));
  version_.partitions.set_content(index, std::move(content));
  co_return Status();
}

Task<Status> RowChanges::finish() {
  CO_RETURN_IF_ERROR(co_await flush_changes());
  if (has_changes_) transaction_.update_table(entry_, version_, false);
  co_return Status();
}

}  // namespace fenceline

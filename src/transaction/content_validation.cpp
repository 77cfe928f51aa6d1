#include "transaction/content_validation.h"

#include <algorithm>
#include <ranges>

#include "block_storage/block_reader.h"
#include "common/concurrency.h"
#include "schema/text_format.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 16;

bool is_proven_inside(const std::optional<SummaryView>& summary, const Partition& partition) {
  return summary && !summary->has_null && partition.contains(summary->minimum) &&
         partition.contains(summary->maximum) &&
         (partition.list_values.empty() || summary->minimum == summary->maximum);
}

Task<Status> check_row_group(const BlockReader& reader, const Block& block,
                             const RowGroup& row_group, const ColumnDefinition& column,
                             const Partition& partition) {
  const RequestOptions options{RequestClass::kScan};
  const std::span<const ColumnId> columns(&column.id, 1);
  CO_ASSIGN_OR_RETURN(
      const RowBatch batch,
      co_await reader.read_row_group(block, row_group, get_default_placement(row_group.extent),
                                     columns, options));
  for (std::size_t row = 0; row < batch.row_count; ++row) {
    const Value value = batch.columns[0]->get_value(row);
    if (!is_null(value) && partition.contains(encode_key_value(value))) continue;
    co_return make_error(ErrorCode::kCheckViolation,
                         "partition constraint of \"{}\" is violated by a row with ({}) = ({})",
                         partition.name, column.name,
                         is_null(value) ? "null" : format_text(column.type, value, {}));
  }
  co_return Status();
}

}  // namespace

Status check_same_columns(const TableDefinition& target, const TableDefinition& source,
                          std::string_view operation) {
  const auto describe = [](const ColumnDefinition& column) {
    return fmt::format("\"{}\" {}{}", column.name, column.type,
                       column.is_nullable ? "" : " NOT NULL");
  };
  if (target.columns.size() != source.columns.size()) {
    return make_error(ErrorCode::kDatatypeMismatch, "cannot {}: the tables have {} and {} columns",
                      operation, target.columns.size(), source.columns.size());
  }
  for (const auto& [expected, actual] : std::views::zip(target.columns, source.columns)) {
    if (describe(expected) != describe(actual)) {
      return make_error(ErrorCode::kDatatypeMismatch, "cannot {}: column {} does not match {}",
                        operation, describe(actual), describe(expected));
    }
  }
  if (!std::ranges::equal(target.primary_key, source.primary_key, {},
                          std::bind_front(&TableDefinition::get_column_index, &target),
                          std::bind_front(&TableDefinition::get_column_index, &source))) {
    return make_error(ErrorCode::kDatatypeMismatch, "cannot {}: the primary keys differ",
                      operation);
  }
  return {};
}

Task<Status> check_partition_bounds(CacheReader cache, const TableDefinition& definition,
                                    const PartitionContent& content, ColumnId column,
                                    const Partition& partition) {
  if (is_proven_inside(find_summary(content.summaries, column), partition)) co_return Status();
  const ManifestEntries entries = content.get_view().list_manifests();
  CO_ASSIGN_OR_RETURN(const std::vector<Block> blocks, co_await load_blocks(cache, entries));
  const BlockReader reader(cache, definition);
  for (const Block& block : blocks) {
    if (is_proven_inside(find_summary(block.summaries, column), partition)) continue;
    const auto start_check = [&](std::size_t index) {
      return check_row_group(reader, block, block.row_groups[index], definition.get_column(column),
                             partition);
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(block.row_groups.size(), kMaxConcurrentReads, start_check));
  }
  co_return Status();
}

Status check_not_null(std::string_view table_name, const TableDefinition& table,
                      const RowBatch& rows) {
  for (const auto& [definition, column] : std::views::zip(table.columns, rows.columns)) {
    const auto flags =
        column->null_flags | std::views::drop(rows.offset) | std::views::take(rows.row_count);
    if (!definition.is_nullable && std::ranges::any_of(flags, std::identity())) {
      return add_subject(
          make_error(ErrorCode::kNotNullViolation,
                     "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                     definition.name, table_name),
          {.column = definition.name});
    }
  }
  return {};
}

}  // namespace fenceline

#include "transaction/content_validation.h"

#include <algorithm>
#include <ranges>

#include "block_storage/block_reader.h"
#include "block_storage/chunk_decoder.h"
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

struct BoundsTest {
  std::string_view partition_name;
  /// The key of NULL is empty.
  std::function<bool(std::string_view)> accepts_key;
  std::function<bool(const std::optional<SummaryView>&)> accepts_all;
};

Task<Status> check_row_group(const BlockReader& reader, const Block& block,
                             const RowGroup& row_group, const ColumnDefinition& column,
                             const BoundsTest& test) {
  const RequestOptions options{RequestClass::kScan};
  const std::span<const ColumnId> columns(&column.id, 1);
  CO_ASSIGN_OR_RETURN(
      const RowBatch batch,
      co_await reader.read_row_group(block, row_group, get_default_placement(row_group.extent),
                                     columns, options));
  for (std::size_t row = 0; row < batch.row_count; ++row) {
    const Value value = batch.columns[0]->get_value(row);
    if (test.accepts_key(is_null(value) ? "" : encode_key_value(value))) continue;
    co_return make_error(ErrorCode::kCheckViolation,
                         "partition constraint of \"{}\" is violated by a row with ({}) = ({})",
                         test.partition_name, column.name,
                         is_null(value) ? "null" : format_text(column.type, value, {}));
  }
  co_return Status();
}

Task<Status> check_bounds(CacheReader cache, const TableDefinition& definition,
                          const PartitionContent& content, ColumnId column,
                          const BoundsTest& test) {
  if (test.accepts_all(find_summary(content.summaries, column))) co_return Status();
  const ManifestEntries entries = content.get_view().list_manifests();
  CO_ASSIGN_OR_RETURN(const std::vector<Block> blocks, co_await load_blocks(cache, entries));
  const BlockReader reader(cache, definition);
  for (const Block& block : blocks) {
    if (test.accepts_all(find_summary(block.summaries, column))) continue;
    const auto start_check = [&](std::size_t index) {
      return check_row_group(reader, block, block.row_groups[index], definition.get_column(column),
                             test);
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(block.row_groups.size(), kMaxConcurrentReads, start_check));
  }
  co_return Status();
}

}  // namespace

Status check_same_columns(const TableDefinition& target, const TableDefinition& source,
                          std::string_view operation) {
  const auto describe = [](const ColumnDefinition& column) {
    return fmt::format("\"{}\" {}{}{}", column.name,
                       column.domain ? column.domain->name.name : format_as(column.type),
                       column.is_nullable ? "" : " NOT NULL",
                       column.is_generated() ? " GENERATED" : "");
  };
  if (target.columns.size() != source.columns.size()) {
    return make_error(ErrorCode::kDatatypeMismatch, "cannot {}: the tables have {} and {} columns",
                      operation, target.columns.size(), source.columns.size());
  }
  for (const auto& [expected, actual] : std::views::zip(target.columns, source.columns)) {
    if (describe(expected) != describe(actual) || expected.type != actual.type ||
        expected.domain != actual.domain ||
        expected.generation_expression != actual.generation_expression ||
        target.get_column_names(expected.generation_columns) !=
            source.get_column_names(actual.generation_columns)) {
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
  const BoundsTest test{
      partition.name, [&](std::string_view key) { return !key.empty() && partition.contains(key); },
      [&](const std::optional<SummaryView>& summary) {
        return is_proven_inside(summary, partition);
      }};
  co_return co_await check_bounds(cache, definition, content, column, test);
}

Task<Status> check_default_partition(CacheReader cache, const TableDefinition& definition,
                                     const PartitionContent& content, ColumnId column,
                                     const PartitionMap& partitions) {
  const auto overlaps_none = [&](const std::optional<SummaryView>& summary) {
    if (!summary || summary->minimum.empty()) return false;
    std::vector<std::size_t> indexes;
    partitions.find_overlapping(
        {EncodedKey(summary->minimum), get_prefix_successor(EncodedKey(summary->maximum))},
        indexes);
    return indexes.empty();
  };
  const BoundsTest test{
      partitions.get_view(partitions.find_default().value()).name,
      [&](std::string_view key) { return key.empty() || !partitions.find_by_value(key); },
      overlaps_none};
  co_return co_await check_bounds(cache, definition, content, column, test);
}

bool is_stored_alike(const DataType& source, const DataType& target) {
  if (source.is_array != target.is_array || get_chunk_type(source) != get_chunk_type(target))
    return false;
  if (source.enum_type && target.enum_type) return source.enum_type->oid == target.enum_type->oid;
  if (is_text_type(source.id) && is_text_type(target.id))
    return target.max_length == 0 ||
           (source.max_length != 0 && source.max_length <= target.max_length);
  if (source.precision != 0 && target.precision != 0)
    return source.scale == target.scale && source.precision <= target.precision;
  return source == target || (source.id == TypeId::kSmallint && target.id == TypeId::kInteger);
}

Status check_column_type(const ColumnDefinition& column) {
  if (is_column_type(column.type)) return {};
  return make_error(ErrorCode::kFeatureNotSupported, "column \"{}\" cannot have type {}",
                    column.name, column.type);
}

Status check_key_type(const ColumnDefinition& column, bool needs_order) {
  if (needs_order ? has_physical_order(column.type) : has_physical_equality(column.type)) return {};
  return make_error(
      ErrorCode::kFeatureNotSupported, "{} on column \"{}\" of type {} is not supported{}",
      needs_order ? "a range partition key" : "a key or an index", column.name, column.type,
      column.type == DataType{TypeId::kNumeric} ? "; use numeric(p,s)" : "");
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

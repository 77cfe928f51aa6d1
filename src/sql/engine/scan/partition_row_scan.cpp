#include "sql/engine/scan/partition_row_scan.h"

#include "sql/engine/system_views.h"

namespace fenceline {
namespace {

constexpr std::size_t kBatchRowCount = 2048;
constexpr std::size_t kMaxBatchSize = 1 << 20;
/// Bounds the time between two checks for an interruption.
constexpr std::size_t kMaxBatchRelationCount = 16 << 10;

}  // namespace

PartitionRowScan::PartitionRowScan(const ExecutionState& state, const ScanBinding& binding,
                                   std::vector<std::size_t> column_indexes,
                                   ScanConstraints constraints)
    : state_(state),
      binding_(binding),
      column_indexes_(std::move(column_indexes)),
      constraints_(std::move(constraints)) {}

Result<std::optional<RowBatch>> PartitionRowScan::compute_batch() {
  const PartitionRelations& relations = *state_.objects->partitions;
  if (next_ordinal_ == relations.get_relation_count()) return std::nullopt;
  const SystemView& view = *binding_.source.view;
  ViewRows rows(view, column_indexes_);
  for (const auto& [index, column] : std::views::enumerate(binding_.get_columns())) {
    if (const ColumnConstraint* constraint = constraints_.find(column.id))
      rows.add_constraint(view.columns[index].name, *constraint);
  }
  const std::size_t end =
      std::min(next_ordinal_ + kMaxBatchRelationCount, relations.get_relation_count());
  while (next_ordinal_ < end && rows.get_row_count() < kBatchRowCount &&
         rows.get_byte_count() < kMaxBatchSize)
    view.add_partition_rows(state_, relations.get_relation(next_ordinal_++), rows);
  RETURN_IF_ERROR(rows.get_status());
  return std::move(rows).take_rows();
}

}  // namespace fenceline

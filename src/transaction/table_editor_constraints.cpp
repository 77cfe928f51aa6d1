// The members of `TableEditor` that read or rewrite rows for a constraint.

#include "common/checksum.h"
#include "common/cryptography.h"
#include "transaction/content_disposal.h"
#include "transaction/row_changes.h"
#include "transaction/row_visitor.h"
#include "transaction/table_editor.h"
#include "transaction/unique_check.h"

namespace fenceline {
namespace {

/// Whether a key of `source` has only columns of `index`, which belongs to `target`.
bool proves_unique(const TableDefinition& source, const TableDefinition& target,
                   const IndexDefinition& index) {
  const std::vector<std::string> names = target.get_column_names(index.columns);
  const auto is_subset = [&](const std::vector<ColumnId>& key) {
    return !key.empty() && std::ranges::all_of(key, [&](ColumnId id) {
      return std::ranges::contains(names, source.get_column(id).name);
    });
  };
  return is_subset(source.primary_key) ||
         std::ranges::any_of(source.indexes, [&](const IndexDefinition& key) {
           return key.is_unique() && is_subset(key.columns);
         });
}

/// As for PostgreSQL's ATTACH PARTITION, a constraint that is NOT VALID in both tables suffices.
bool proves_check(const TableDefinition& source, const TableDefinition& target,
                  const CheckDefinition& check) {
  return std::ranges::any_of(source.checks, [&](const CheckDefinition& proof) {
    return proof.expression == check.expression && (proof.is_validated || !check.is_validated) &&
           source.get_column_names(proof.columns) == target.get_column_names(check.columns);
  });
}

Task<Status> insert_batches(RowChanges& changes, const TableEditor::RowConversion& convert_rows,
                            std::span<const RowBatch> batches) {
  for (RowBatch batch : batches) {
    if (convert_rows) CO_RETURN_IF_ERROR(co_await convert_rows(batch));
    CO_RETURN_IF_ERROR(co_await changes.insert_rows(std::move(batch)));
  }
  co_return Status();
}

}  // namespace

Status TableEditor::add_table_subject(Status status) const {
  if (status || !status.error().subject || !status.error().subject->data_type.empty())
    return status;
  const ErrorSubject subject = *status.error().subject;
  return add_subject(std::unexpected(std::move(status).error()),
                     {entry_.name.schema, entry_.name.name, subject.column, subject.constraint});
}

Status TableEditor::check_partition_column(const std::vector<ColumnId>& columns) const {
  if (definition_.partition_method == PartitionMethod::kNone ||
      std::ranges::contains(columns, definition_.partition_column))
    return {};
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a primary key or unique index of a partitioned table must include the "
                    "partition column \"{}\"",
                    definition_.get_column(definition_.partition_column).name);
}

Task<Status> TableEditor::set_primary_key(std::string name, std::vector<std::string> column_names) {
  if (!definition_.primary_key.empty()) {
    co_return make_error(ErrorCode::kInvalidTableDefinition,
                         "multiple primary keys for table \"{}\" are not allowed",
                         entry_.name.name);
  }
  TableVersion source = make_version();
  CO_ASSIGN_OR_RETURN(definition_.primary_key, find_columns(column_names));
  CO_RETURN_IF_ERROR(check_partition_column(definition_.primary_key));
  CO_ASSIGN_OR_RETURN(definition_.primary_key_name,
                      co_await reserve_name(std::move(name), "", "pkey"));
  for (const ColumnId id : definition_.primary_key)
    definition_.columns[definition_.get_column_index(id)].is_nullable = false;
  co_return add_table_subject(co_await rewrite_rows(std::move(source)));
}

Task<Status> TableEditor::drop_primary_key() {
  TableVersion source = make_version();
  definition_.primary_key.clear();
  definition_.primary_key_name.clear();
  definition_.primary_key_comments = {};
  co_return co_await rewrite_rows(std::move(source));
}

Task<Status> TableEditor::rewrite_column(ColumnDefinition column, RowConversion convert_rows) {
  TableVersion source = make_version();
  const std::size_t index = definition_.get_column_index(column.id);
  // Also without rows, since former versions have some.
  if (entry_.id != TableId())
    column.rewrite_id = compute_checksum(generate_random_bytes(sizeof(column.rewrite_id))).value;
  definition_.columns[index] = std::move(column);
  co_return add_table_subject(
      co_await rewrite_rows(std::move(source), std::nullopt, std::move(convert_rows)));
}

Task<Status> TableEditor::rewrite_rows(TableVersion source,
                                       std::optional<std::size_t> only_partition,
                                       RowConversion convert_rows) {
  if (!has_rows()) co_return Status();
  // The discarded objects stay readable until the end of the statement.
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    const ContentView content = partitions_.get_view(index).content;
    if (only_partition.value_or(index) != index || content.is_empty()) continue;
    // `truncate_partition` would record that the rows are removed.
    discard_content(transaction_.get_writer_services().sink, content);
    partitions_.set_content(index, {});
  }
  finish();
  const auto columns = definition_.columns | std::views::transform(&ColumnDefinition::id) |
                       std::ranges::to<std::vector>();
  const TableScan scan(transaction_.get_writer_services().cache,
                       std::make_shared<const TableVersion>(std::move(source)), columns, {});
  const auto get_table = [&] {
    return transaction_.get_write_set().get_tables().at(entry_.id).current.value();
  };
  for (const std::size_t partition : scan.get_partitions()) {
    if (only_partition.value_or(partition) != partition) continue;
    RowChanges changes(transaction_, get_table(), false);
    const std::function<Task<Status>(std::span<const RowBatch>)> insert =
        std::bind_front(insert_batches, std::ref(changes), std::cref(convert_rows));
    CO_RETURN_IF_ERROR(co_await visit_partition_rows(scan, partition, insert));
    CO_RETURN_IF_ERROR(co_await changes.finish());
  }
  partitions_ = get_table().version->partitions;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    const ContentView former = scan.get_table().partitions.get_view(index).content;
    FENCELINE_ASSERT(partitions_.get_view(index).content.row_count == former.row_count);
    // The rows still have values of the source tables. Only `rewrite_partition` ends that relation.
    if (only_partition || former.source_tables.empty() || former.is_empty()) continue;
    PartitionContent content = partitions_[index].content;
    content.source_tables = former.source_tables;
    content.is_append_only = former.is_append_only;
    partitions_.set_content(index, std::move(content));
  }
  co_return Status();
}

Task<Status> TableEditor::validate_not_null(std::shared_ptr<const TableVersion> rows,
                                            const ColumnDefinition& column) const {
  const CheckDefinition check{.expression = "$1 IS NOT NULL", .columns = {column.id}};
  Status status = co_await check_validator_(entry_.name, std::move(rows), check);
  if (status || status.error().code != ErrorCode::kCheckViolation) co_return status;
  co_return add_subject(make_error(ErrorCode::kNotNullViolation,
                                   "column \"{}\" of relation \"{}\" contains null values",
                                   column.name, entry_.name.name),
                        {entry_.name.schema, entry_.name.name, column.name});
}

Task<Status> TableEditor::check_installed_rows(std::size_t index, const TableDefinition& source) {
  if (partitions_.get_view(index).content.is_empty() ||
      (definition_.checks.empty() && !definition_.has_unique_index()))
    co_return Status();
  const std::shared_ptr<const TableVersion> rows = select_partition(make_version(), index);
  for (const CheckDefinition& check : definition_.checks) {
    if (proves_check(source, definition_, check)) continue;
    if (!check_validator_) {
      co_return make_error(ErrorCode::kDatatypeMismatch,
                           "the source of the rows lacks constraint \"{}\"", check.name);
    }
    CO_RETURN_IF_ERROR(co_await check_validator_(entry_.name, rows, check));
  }
  for (const IndexDefinition& key : definition_.indexes) {
    if (!key.is_unique() || proves_unique(source, definition_, key)) continue;
    CO_RETURN_IF_ERROR(
        co_await check_unique_partition(transaction_.get_writer_services(), rows, key, 0));
  }
  co_return Status();
}

}  // namespace fenceline

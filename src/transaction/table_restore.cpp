/// The part of `TableEditor` that returns to a former version.

#include <absl/strings/str_join.h>

#include <algorithm>
#include <ranges>

#include "catalog/index_progress.h"
#include "history/access_rules.h"
#include "transaction/content_disposal.h"
#include "transaction/content_validation.h"
#include "transaction/row_visitor.h"
#include "transaction/table_editor.h"

namespace fenceline {
namespace {

constexpr std::string_view kOperation = "restore";

/// Describes the rows of `past` with the columns of `current`, a later definition of its table, but
/// with only the constraints and indexes that those rows had.
TableDefinition project_definition(const TableVersion& past, const TableDefinition& current) {
  TableDefinition projected = *past.definition;
  const std::vector<ColumnDefinition> past_columns =
      std::exchange(projected.columns, current.columns);
  projected.next_column_id = current.next_column_id;
  projected.foreign_keys.clear();
  for (ColumnDefinition& column : projected.columns) {
    const auto past_column = std::ranges::find(past_columns, column.id, &ColumnDefinition::id);
    if (past_column == past_columns.end()) {
      // Only a restore gives an ID that was in use to a column, whose values the rows may lack.
      if (column.id < past.definition->next_column_id) return *past.definition;
      column.is_nullable |= is_null(column.initial_value);
      column.generation_expression.clear();
    } else {
      column.is_nullable |= past_column->is_nullable;
      column.name = past_column->name;
      if (!is_stored_alike(past_column->type, column.type)) column.type = past_column->type;
      if (column.domain && (!past_column->domain || past_column->domain->oid != column.domain->oid))
        column.domain = nullptr;
      if (past_column->generation_expression != column.generation_expression ||
          past_column->generation_columns != column.generation_columns)
        column.generation_expression.clear();
      column.initial_value = past_column->initial_value;
    }
  }
  const auto is_dropped = [&](ColumnId id) {
    return !std::ranges::contains(current.columns, id, &ColumnDefinition::id);
  };
  std::erase_if(projected.indexes, [&](const IndexDefinition& index) {
    return std::ranges::any_of(index.columns, is_dropped) ||
           !is_index_finished(past.partitions, index.columns.front());
  });
  std::erase_if(projected.checks, [&](const CheckDefinition& check) {
    return std::ranges::any_of(check.columns, is_dropped);
  });
  // Equal text can have another meaning for another type, also for one that has taken its name.
  const auto is_retyped = [&](ColumnId id) {
    return past.definition->get_column(id).type != current.get_column(id).type;
  };
  for (CheckDefinition& check : projected.checks) {
    if (std::ranges::any_of(check.columns, is_retyped) || check.expression.contains('.'))
      check.is_validated = false;
  }
  return projected;
}

bool is_rewritten(const ColumnDefinition& column) {
  return column.rewrite_id != 0 && column.rewrite_id != kWithoutInitialValue;
}

/// Identifies the meaning of the values of `column`, also after a restore has copied it to another
/// table.
std::uint64_t get_rewrite_id(const ColumnDefinition& column, TableId table) {
  return is_rewritten(column) ? column.rewrite_id : table.value;
}

/// Whether the rows of `past` lack the values that `column` of `table` has for them.
bool is_recomputed(const ColumnDefinition& column, TableId table, const TableState& past) {
  const std::vector<ColumnDefinition>& columns = past.version->definition->columns;
  const bool is_same_table = past.entry.id == table;
  const auto past_column = is_same_table
                               ? std::ranges::find(columns, column.id, &ColumnDefinition::id)
                               : std::ranges::find(columns, column.name, &ColumnDefinition::name);
  if (past_column == columns.end()) {
    // A rewrite converts the initial value of a later column, or else leaves NULL, as does a
    // default without one value. A column that has replaced one of its name stands for that one's
    // values.
    return (column.rewrite_id != 0 && is_null(column.initial_value)) ||
           past.version->definition->find_column_index(column.name).has_value();
  }
  // `check_same_columns` compares generation expressions, and the types of an unrelated table.
  if (column.is_generated() || (!is_same_table && !is_rewritten(column))) return false;
  return get_rewrite_id(column, table) != get_rewrite_id(*past_column, past.entry.id);
}

/// Today's foreign keys can have taken the names of the restored constraints.
Status check_key_names(const TableDefinition& table, std::string_view table_name) {
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    const auto is_namesake = [&](const IndexDefinition& index) {
      return index.kind == IndexKind::kUniqueConstraint && index.name == key.name;
    };
    if (key.name == table.primary_key_name || std::ranges::any_of(table.indexes, is_namesake) ||
        std::ranges::contains(table.checks, key.name, &CheckDefinition::name) ||
        std::ranges::contains(table.columns, key.name, &ColumnDefinition::not_null_name)) {
      return make_error(
          ErrorCode::kDuplicateObject,
          "cannot restore constraint \"{}\" of table \"{}\", because a foreign key has "
          "its name; rename that key first",
          key.name, table_name);
    }
  }
  return {};
}

bool have_same_objects(const ContentView& left, const ContentView& right) {
  const auto left_objects = list_content_objects(left);
  const auto right_objects = list_content_objects(right);
  return left_objects && right_objects && *left_objects == *right_objects;
}

}  // namespace

Task<Status> TableEditor::reserve_restored_names(bool prefers_former_names) {
  std::vector<std::pair<std::string*, std::string>> names_and_columns;
  if (!definition_.primary_key.empty())
    names_and_columns.emplace_back(&definition_.primary_key_name, "");
  for (IndexDefinition& index : definition_.indexes) {
    names_and_columns.emplace_back(&index.name,
                                   absl::StrJoin(definition_.get_column_names(index.columns), "_"));
  }
  for (const auto& [name, columns] : names_and_columns) {
    if (std::ranges::contains(entry_.index_names, *name)) continue;
    bool keeps_name = prefers_former_names && *name != entry_.name.name;
    if (keeps_name) {
      const QualifiedName full_name{entry_.name.schema, *name};
      CO_ASSIGN_OR_RETURN(keeps_name, co_await transaction_.lock_unused_name(full_name));
    }
    if (keeps_name) continue;
    name->clear();
    const std::string label = columns.empty() ? "pkey" : "idx";
    CO_ASSIGN_OR_RETURN(*name, co_await reserve_name("", columns, label));
  }
  co_return Status();
}

Task<Status> TableEditor::restore_table(const TableState& past, Lsn lsn) {
  const TableDefinition& source = *past.version->definition;
  const TableDefinition current = std::exchange(definition_, source);
  copy_access_rules(current, definition_);
  definition_.owned_sequences = current.owned_sequences;
  // Which partitions are tables depends on today's names, so the caller decides it.
  definition_.has_partition_tables = false;
  definition_.listed_partition_tables.clear();
  CO_RETURN_IF_ERROR(co_await reserve_restored_names(past.entry.id == entry_.id ||
                                                     past.entry.name == entry_.name));
  const PartitionMap replaced = std::exchange(partitions_, past.version->partitions);
  // Each installation writes a new page, so that no page of `past` stays linked.
  directory_ = {};
  definition_.has_default_partition = partitions_.find_default().has_value();
  // The rows may violate a constraint that was NOT VALID, as they did then.
  std::erase_if(definition_.checks, std::not_fn(&CheckDefinition::is_validated));
  const ChangeRecorder::Source origin{past.entry.id, lsn};
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    CO_RETURN_IF_ERROR(transaction_.check_interrupts());
    CO_RETURN_IF_ERROR(co_await install_partition_content(index, partitions_[index].content, source,
                                                          origin, kOperation));
    if (index % PartitionMap::kMaxPagePartitionCount == 0) co_await yield_executor();
  }
  for (std::size_t index = 0; index < replaced.size(); ++index) {
    const PartitionView partition = replaced.get_view(index);
    // `finish` records the restored rows.
    if (!partition.content.is_empty())
      transaction_.get_recorder().record_removal({entry_.id, std::string(partition.name)});
    const std::optional<std::size_t> successor =
        partitions_.size() == 1 ? 0 : directory_.find_by_name(partitions_, partition.name);
    if (!successor ||
        !have_same_objects(partition.content, partitions_.get_view(*successor).content))
      discard_content(transaction_.get_writer_services().sink, partition.content);
  }
  definition_.checks = source.checks;
  if (past.entry.id != entry_.id) {
    for (ColumnDefinition& column : definition_.columns)
      column.rewrite_id = get_rewrite_id(column, past.entry.id);
  }
  // The former ones may refer to tables and columns that no longer exist.
  definition_.foreign_keys = current.foreign_keys;
  CO_RETURN_IF_ERROR(check_key_names(definition_, entry_.name.name));
  // Not earlier, because an installation rewrites the manifests if the definitions differ.
  definition_.next_column_id = std::max(definition_.next_column_id, current.next_column_id);
  co_return Status();
}

Task<Status> TableEditor::restore_partition(const TableState& past, Lsn lsn,
                                            std::string_view name) {
  const std::optional<std::size_t> past_index = past.version->partitions.find_by_name(name);
  if (!past_index) {
    co_return make_error(ErrorCode::kUndefinedTable,
                         "partition \"{}\" of relation \"{}\" did not exist at lsn={}", name,
                         past.entry.name.name, lsn);
  }
  TableDefinition source = past.entry.id == entry_.id
                               ? project_definition(*past.version, definition_)
                               : *past.version->definition;
  const auto key =
      std::ranges::find(source.columns, source.partition_column, &ColumnDefinition::id);
  if (source.partition_method != definition_.partition_method ||
      std::cmp_not_equal(key - source.columns.begin(),
                         definition_.get_column_index(definition_.partition_column)) ||
      (past.entry.id == entry_.id && source.primary_key != definition_.primary_key)) {
    co_return make_error(ErrorCode::kDatatypeMismatch,
                         "cannot restore: table \"{}\" had another partitioning or primary key at "
                         "lsn={}; restore the whole table",
                         entry_.name.name, lsn);
  }
  for (const ColumnDefinition& column : definition_.columns) {
    if (!is_recomputed(column, entry_.id, past)) continue;
    co_return make_error(ErrorCode::kDatatypeMismatch,
                         "cannot restore: column \"{}\" has been rewritten or replaced since "
                         "lsn={}; restore the whole table, or the partition INTO another one",
                         column.name, lsn);
  }
  Partition partition = past.version->partitions[*past_index];
  PartitionContent content = std::exchange(partition.content, {});
  if (!find_partition(name)) {
    CO_RETURN_IF_ERROR(add_partition(partition));
    CO_RETURN_IF_ERROR(co_await check_default_rows());
  }
  CO_ASSIGN_OR_RETURN(const std::size_t index, find_partition(name));
  std::vector<ColumnDefinition> unproven_columns;
  for (const auto& [past_column, column] : std::views::zip(source.columns, definition_.columns)) {
    if (check_validator_ && !column.is_nullable && std::exchange(past_column.is_nullable, false))
      unproven_columns.push_back(column);
  }
  const ChangeRecorder::Source origin{past.entry.id, lsn};
  CO_ASSIGN_OR_RETURN(
      const PartitionContent replaced,
      co_await install_partition_content(index, std::move(content), source, origin, kOperation));
  for (const ColumnDefinition& column : unproven_columns)
    CO_RETURN_IF_ERROR(co_await validate_not_null(select_partition(make_version(), index), column));
  discard_content(transaction_.get_writer_services().sink, replaced.get_view());
  if (!replaced.is_empty())
    transaction_.get_recorder().record_removal({entry_.id, std::string(name)});
  co_return Status();
}

}  // namespace fenceline

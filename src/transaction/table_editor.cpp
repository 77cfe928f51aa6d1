#include "transaction/table_editor.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "catalog/index_progress.h"
#include "catalog/partition_names.h"
#include "common/concurrency.h"
#include "common/time_slice.h"
#include "common/utf8.h"
#include "transaction/content_disposal.h"
#include "transaction/content_validation.h"
#include "transaction/index_build_limit.h"
#include "transaction/unique_check.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentPartitions = 8;
constexpr std::size_t kMaxIndexCount = 1000;
/// Rewriting a block repeats the value in memory for each of its rows.
constexpr std::size_t kMaxInitialValueSize = 1024;

bool has_constraint_without_index(const TableDefinition& table, std::string_view name) {
  return std::ranges::contains(table.checks, name, &CheckDefinition::name) ||
         std::ranges::contains(table.foreign_keys, name, &ForeignKeyDefinition::name) ||
         std::ranges::contains(table.columns, name, &ColumnDefinition::not_null_name);
}

/// Whether the blocks of `content` keep a column that `table` has dropped. True if that is unknown.
Task<bool> may_have_dropped_column(CacheReader cache, ContentView content,
                                   const TableDefinition& table, bool reads_manifests) {
  if (table.next_column_id.value == table.columns.size() + 1) co_return false;
  if (!reads_manifests) co_return true;
  const ManifestEntries entries = content.list_manifests();
  const auto blocks = co_await load_manifest_blocks(cache, entries);
  const auto is_dropped = [&](ColumnId id) {
    return !std::ranges::contains(table.columns, id, &ColumnDefinition::id);
  };
  co_return !blocks || std::ranges::any_of(*blocks, [&](const ManifestBlock& stored) {
    return std::ranges::any_of(stored.block.column_ids, is_dropped) ||
           std::ranges::any_of(stored.block.constants | std::views::keys, is_dropped);
  });
}

/// For a `content` that moves from `table` to one with the definition `target`.
void record_source_table(PartitionContent& content, TableId table, const TableDefinition& target) {
  // Otherwise the purge of a staging table would rewrite each partition that it has ever loaded.
  if (content.is_append_only && target.partition_method != PartitionMethod::kNone) {
    content.source_tables.clear();
  } else if (!content.is_empty()) {
    content.add_source_table(table);
  }
}

}  // namespace

std::string make_object_name(std::string_view table, std::string_view columns,
                             std::string_view label, int attempt) {
  const std::string_view separator = columns.empty() ? "" : "_";
  const std::string ending =
      fmt::format("_{}{}", label, attempt == 0 ? "" : std::to_string(attempt));
  const std::size_t max_size = kMaxNameSize - separator.size() - ending.size();
  // The longer part is shortened first.
  const std::size_t columns_size =
      std::min(columns.size(), std::max(max_size / 2, max_size - std::min(max_size, table.size())));
  return fmt::format("{}{}{}{}", truncate_text(table, max_size - columns_size), separator,
                     truncate_text(columns, columns_size), ending);
}

TableEditor::TableEditor(Transaction& transaction, QualifiedName name, UserId owner)
    : transaction_(transaction), entry_{.name = std::move(name)}, definition_{.owner = owner} {
  partitions_.add_partition({});
}

bool TableEditor::has_rows() const {
  return std::ranges::any_of(partitions_.get_pages(), [](const auto& page) {
    return !std::ranges::all_of(page->list_views(), [](const PartitionView& partition) {
      return partition.content.is_empty();
    });
  });
}

Result<ColumnDefinition*> TableEditor::find_column(std::string_view name) {
  if (const auto index = definition_.find_column_index(name)) return &definition_.columns[*index];
  return make_error(ErrorCode::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                    name, entry_.name.name);
}

Result<std::vector<ColumnId>> TableEditor::find_columns(const std::vector<std::string>& names) {
  std::vector<ColumnId> ids;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const ColumnDefinition* column, find_column(name));
    if (std::ranges::contains(ids, column->id)) {
      return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" appears twice in the key",
                        name);
    }
    RETURN_IF_ERROR(check_key_type(*column));
    ids.push_back(column->id);
  }
  return ids;
}

Result<std::size_t> TableEditor::find_partition(std::string_view name) {
  if (const std::optional<std::size_t> index = directory_.find_by_name(partitions_, name))
    return *index;
  return make_error(ErrorCode::kUndefinedTable,
                    "partition \"{}\" of relation \"{}\" does not exist", name, entry_.name.name);
}

Status TableEditor::add_column(ColumnDefinition column) {
  if (definition_.find_column_index(column.name)) {
    return make_error(ErrorCode::kDuplicateColumn,
                      "column \"{}\" of relation \"{}\" already exists", column.name,
                      entry_.name.name);
  }
  if (definition_.columns.size() == kMaxColumnCount) {
    return make_error(ErrorCode::kTooManyColumns, "tables can have at most {} columns",
                      kMaxColumnCount);
  }
  RETURN_IF_ERROR(check_column_type(column));
  if (!column.is_nullable && is_null(column.initial_value) && has_rows()) {
    return add_subject(make_error(ErrorCode::kNotNullViolation,
                                  "column \"{}\" of relation \"{}\" contains null values",
                                  column.name, entry_.name.name),
                       {entry_.name.schema, entry_.name.name, column.name});
  }
  const auto* initial_bytes = std::get_if<std::string>(&column.initial_value);
  if (initial_bytes != nullptr && initial_bytes->size() > kMaxInitialValueSize) {
    if (has_rows()) {
      return make_error(
          ErrorCode::kProgramLimitExceeded,
          "the DEFAULT of column \"{}\" has {} bytes, but a table with rows allows {}", column.name,
          initial_bytes->size(), kMaxInitialValueSize);
    }
    column.initial_value = Null();
  }
  column.id = std::exchange(definition_.next_column_id, definition_.next_column_id.get_next());
  definition_.columns.push_back(std::move(column));
  return {};
}

Status TableEditor::drop_column(std::string_view name) {
  ASSIGN_OR_RETURN(const ColumnDefinition* column, find_column(name));
  const ColumnId id = column->id;
  if (id == definition_.partition_column) {
    return make_error(ErrorCode::kInvalidTableDefinition,
                      "cannot drop column \"{}\" because it is part of the partition key", name);
  }
  if (std::ranges::contains(definition_.primary_key, id) || definition_.columns.size() == 1) {
    return make_error(
        ErrorCode::kFeatureNotSupported,
        "cannot drop column \"{}\": it is part of the primary key, or the only column", name);
  }
  for (const ColumnDefinition& other : definition_.columns) {
    if (std::ranges::contains(other.generation_columns, id))
      return make_error(
          ErrorCode::kDependentObjectsStillExist,
          "cannot drop column \"{}\" because generated column \"{}\" uses it; use CASCADE", name,
          other.name);
  }
  drop_column_constraints(id);
  std::erase_if(definition_.columns, [&](const auto& other) { return other.id == id; });
  return {};
}

void TableEditor::drop_column_constraints(ColumnId id) {
  const auto has_column = [&](const auto& index) {
    return std::ranges::contains(index.columns, id);
  };
  const auto uses_column = [&](const IndexDefinition& index) {
    return has_column(index) || std::ranges::contains(index.included_columns, id);
  };
  if (std::erase_if(definition_.indexes, uses_column) > 0) discard_dropped_indexes();
  std::erase_if(definition_.checks, has_column);
  std::erase_if(definition_.foreign_keys, has_column);
}

Status TableEditor::rename_column(std::string_view name, std::string new_name) {
  ASSIGN_OR_RETURN(ColumnDefinition * column, find_column(name));
  if (definition_.find_column_index(new_name)) {
    return make_error(ErrorCode::kDuplicateColumn,
                      "column \"{}\" of relation \"{}\" already exists", new_name,
                      entry_.name.name);
  }
  column->name = std::move(new_name);
  return {};
}

Task<Result<std::string>> TableEditor::reserve_name(std::string name, std::string columns,
                                                    std::string label) {
  for (int attempt = 0;; ++attempt) {
    if (is_time_slice_over()) co_await yield_time_slice();
    CO_RETURN_IF_ERROR(transaction_.check_interrupts());
    QualifiedName candidate{entry_.name.schema, name};
    if (name.empty()) candidate.name = make_object_name(entry_.name.name, columns, label, attempt);
    // A key has the name of its index.
    if (name.empty() && has_constraint_without_index(definition_, candidate.name)) continue;
    CO_ASSIGN_OR_RETURN(const bool is_unused, co_await transaction_.lock_unused_name(candidate));
    const bool is_own_name =
        candidate == entry_.name || candidate.name == definition_.primary_key_name ||
        std::ranges::contains(definition_.indexes, candidate.name, &IndexDefinition::name) ||
        has_partition_table(entry_.name.name, definition_, partitions_, candidate.name);
    if (is_unused && !is_own_name) co_return candidate.name;
    if (!name.empty())
      co_return make_error(ErrorCode::kDuplicateTable, "relation \"{}\" already exists", name);
  }
}

Task<Status> TableEditor::rename_table(std::string new_name) {
  CO_ASSIGN_OR_RETURN(entry_.name.name, co_await reserve_name(std::move(new_name), "", ""));
  co_return Status();
}

Status TableEditor::set_partitioning(PartitionMethod method, std::string_view column_name) {
  ASSIGN_OR_RETURN(const ColumnDefinition* column, find_column(column_name));
  RETURN_IF_ERROR(check_key_type(*column, method == PartitionMethod::kRange));
  if (column->is_generated())
    return make_error(ErrorCode::kInvalidObjectDefinition,
                      "cannot use generated column \"{}\" in partition key", column_name);
  definition_.partition_method = method;
  definition_.partition_column = column->id;
  partitions_ = {};
  return {};
}

Task<Result<std::string>> TableEditor::define_index(std::string name,
                                                    std::vector<std::string> column_names,
                                                    IndexKind kind) {
  if (definition_.indexes.size() >= kMaxIndexCount) {
    co_return make_error(ErrorCode::kProgramLimitExceeded,
                         "tables can have at most {} indexes and UNIQUE constraints",
                         kMaxIndexCount);
  }
  IndexDefinition index{.kind = kind};
  CO_ASSIGN_OR_RETURN(index.columns, find_columns(column_names));
  if (index.is_unique()) CO_RETURN_IF_ERROR(check_partition_column(index.columns));
  const std::string columns = fmt::to_string(fmt::join(column_names, "_"));
  const std::string label = kind == IndexKind::kUniqueConstraint ? "key" : "idx";
  CO_ASSIGN_OR_RETURN(index.name, co_await reserve_name(std::move(name), columns, label));
  definition_.indexes.push_back(std::move(index));
  co_return definition_.indexes.back().name;
}

Task<Status> TableEditor::add_index(std::string name, std::vector<std::string> column_names,
                                    IndexKind kind) {
  CO_RETURN_IF_ERROR(co_await define_index(std::move(name), std::move(column_names), kind));
  if (const IndexDefinition& added = definition_.indexes.back(); added.is_unique()) {
    const auto table = std::make_shared<const TableVersion>(make_version());
    for (std::size_t index = 0; index < partitions_.size(); ++index) {
      if (is_time_slice_over()) co_await yield_time_slice();
      CO_RETURN_IF_ERROR(transaction_.check_interrupts());
      CO_RETURN_IF_ERROR(add_table_subject(co_await check_unique_partition(
          transaction_.get_writer_services(), table, added, index)));
    }
  }
  const auto start_build = [&](std::size_t index) { return build_partition_indexes(index); };
  co_return co_await run_concurrently(partitions_.size(), kMaxConcurrentPartitions, start_build);
}

Task<Status> TableEditor::build_partition_indexes(std::size_t index) {
  if (partitions_.get_view(index).content.is_empty()) co_return Status();
  CO_RETURN_IF_ERROR(transaction_.check_interrupts());
  const WriterServices services = transaction_.get_writer_services();
  const ContentView stored = partitions_.get_view(index).content;
  std::set<ColumnId> unindexed_columns;
  for (const ColumnId column : definition_.get_indexed_columns()) {
    if (!find_index(stored.indexes, column)) unindexed_columns.insert(column);
  }
  const std::size_t built_count =
      std::min(unindexed_columns.size(), get_max_built_index_count(stored.row_count));
  CO_ASSIGN_OR_RETURN(const auto permit,
                      co_await acquire_index_build_permit(built_count, stored.row_count,
                                                          *services.cache.find_interruption()));
  PartitionContent content = partitions_[index].content;
  // Each pass reads the partition, and builds up to `built_count` indexes as CREATE INDEX does.
  do {
    CO_RETURN_IF_ERROR(transaction_.check_interrupts());
    for (std::size_t count = 0; count < built_count && !unindexed_columns.empty(); ++count)
      unindexed_columns.erase(unindexed_columns.begin());
    TableDefinition definition = definition_;
    std::erase_if(definition.indexes, [&](const IndexDefinition& deferred) {
      return unindexed_columns.contains(deferred.columns.front());
    });
    const PartitionWriter writer(services, definition);
    CO_ASSIGN_OR_RETURN(content, co_await writer.build_indexes(std::move(content)));
  } while (!unindexed_columns.empty());
  partitions_.set_content(index, std::move(content));
  co_return Status();
}

Status TableEditor::drop_index(std::string_view name) {
  const auto index = std::ranges::find(definition_.indexes, name, &IndexDefinition::name);
  const bool exists = index != definition_.indexes.end();
  if (name == definition_.primary_key_name ||
      (exists && index->kind == IndexKind::kUniqueConstraint)) {
    return make_error(ErrorCode::kDependentObjectsStillExist,
                      "cannot drop index {} because a constraint of table {} requires it", name,
                      entry_.name.name);
  }
  if (!exists) return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not an index", name);
  definition_.indexes.erase(index);
  discard_dropped_indexes();
  return {};
}

void TableEditor::discard_dropped_indexes() {
  ObjectSink& sink = transaction_.get_writer_services().sink;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    PartitionContent content = partitions_[index].content;
    content.indexes = pack_indexes(discard_unused_indexes(sink, definition_, content.indexes));
    if (content.indexes != partitions_.get_view(index).content.indexes)
      partitions_.set_content(index, std::move(content));
  }
}

Status TableEditor::add_partition(const Partition& partition) {
  if (directory_.find_by_name(partitions_, partition.name)) {
    return make_error(ErrorCode::kDuplicateTable,
                      "partition \"{}\" of relation \"{}\" already exists", partition.name,
                      entry_.name.name);
  }
  if (partitions_.size() == kMaxPartitionCount) {
    return make_error(ErrorCode::kProgramLimitExceeded, "tables can have at most {} partitions",
                      kMaxPartitionCount);
  }
  if (!partition.is_default() && !partition.bounds.contains(partition.bounds.lower)) {
    return make_error(ErrorCode::kInvalidObjectDefinition,
                      "empty range bound specified for partition \"{}\"", partition.name);
  }
  std::vector<std::size_t> overlapping;
  if (partition.is_default()) {
    if (const std::optional<std::size_t> index = partitions_.find_default())
      overlapping.push_back(*index);
  } else if (partition.list_values.empty()) {
    partitions_.find_overlapping(partition.bounds, overlapping);
  }
  for (const EncodedKey& value : partition.list_values) {
    if (const std::optional<std::size_t> index = directory_.find_by_list_value(partitions_, value))
      overlapping.push_back(*index);
  }
  if (!overlapping.empty()) {
    return make_error(ErrorCode::kInvalidObjectDefinition,
                      "partition \"{}\" would overlap partition \"{}\"", partition.name,
                      partitions_[overlapping.front()].name);
  }
  directory_.add_partition(partition);
  Partition added = partition;
  added.has_local_name = definition_.has_partition_tables;
  partitions_.add_partition(added);
  definition_.has_default_partition |= partition.is_default();
  return {};
}

void TableEditor::set_partition_table(std::size_t index, bool is_table) {
  const std::string name(partitions_.get_view(index).name);
  if (!is_table) {
    definition_.listed_partition_tables.erase(name);
  } else if (!name.starts_with(entry_.name.name)) {
    definition_.listed_partition_tables.insert(name);
  } else if (!std::exchange(definition_.has_partition_tables, true)) {
    for (std::size_t other = 0; other < partitions_.size(); ++other) {
      if (partitions_.get_view(other).name.starts_with(entry_.name.name))
        partitions_.set_local_name(other, true);
    }
  }
  partitions_.set_local_name(index, !is_table);
}

Task<Status> TableEditor::check_default_rows() {
  const std::optional<std::size_t> index = partitions_.find_default();
  if (!index) co_return Status();
  const PartitionContent content = partitions_[*index].content;
  co_return co_await check_default_partition(transaction_.get_writer_services().cache, definition_,
                                             content, definition_.partition_column, partitions_);
}

void TableEditor::drop_partition(std::size_t index) {
  discard_content(transaction_.get_writer_services().sink, partitions_.get_view(index).content);
  if (!partitions_.get_view(index).content.is_empty())
    transaction_.get_recorder().record_removal({entry_.id, partitions_[index].name});
  directory_.remove_partition(partitions_[index]);
  const std::string name(partitions_.get_view(index).name);
  transaction_.get_recorder().record_command(entry_.id, "DROP PARTITION", name);
  definition_.listed_partition_tables.erase(name);
  for (ColumnDefinition& column : definition_.columns) {
    if (column.default_partitions == std::vector{name}) column.select_default();
    std::erase(column.default_partitions, name);
  }
  partitions_.remove_partition(index);
  definition_.has_default_partition = partitions_.find_default().has_value();
}

void TableEditor::truncate_partition(std::size_t index) {
  if (partitions_.get_view(index).content.is_empty()) return;
  discard_content(transaction_.get_writer_services().sink, partitions_.get_view(index).content);
  partitions_.set_content(index, {});
  transaction_.get_recorder().record_removal({entry_.id, partitions_[index].name});
}

Task<Result<PartitionContent>> TableEditor::install_partition_content(std::size_t index,
                                                                      PartitionContent content,
                                                                      const TableDefinition& source,
                                                                      ChangeRecorder::Source origin,
                                                                      std::string_view operation) {
  // This proves the types and NOT NULL. The primary key includes the partition column, so within
  // the bounds no key can collide with one of another partition.
  CO_RETURN_IF_ERROR(check_same_columns(definition_, source, operation));
  const WriterServices services = transaction_.get_writer_services();
  Partition partition = partitions_[index];
  if (definition_.partition_method != PartitionMethod::kNone) {
    const ColumnId column =
        source.columns[definition_.get_column_index(definition_.partition_column)].id;
    Task<Status> check =
        partition.is_default()
            ? check_default_partition(services.cache, source, content, column, partitions_)
            : check_partition_bounds(services.cache, source, content, column, partition);
    CO_RETURN_IF_ERROR(co_await std::move(check));
  }
  if (content.is_append_only) {
    // A restore would have to read the manifests of a whole table.
    const bool has_dropped_column = co_await may_have_dropped_column(
        services.cache, content.get_view(), source, !origin.lsn.has_value());
    content.is_append_only = !has_dropped_column;
  }
  record_source_table(content, origin.table, definition_);
  origin.partition_name = partition.name;
  if (!content.is_empty()) origins_.push_back(std::move(origin));
  const PartitionWriter writer(services, definition_);
  CO_ASSIGN_OR_RETURN(PartitionContent adopted,
                      co_await writer.adopt_content(std::move(content), source));
  // A valid index stays valid. An unfinished one is left to the background.
  const bool needs_build = lacks_finished_index(adopted);
  partitions_.set_content(index, std::move(adopted));
  CO_RETURN_IF_ERROR(add_table_subject(co_await check_installed_rows(index, source)));
  if (needs_build) CO_RETURN_IF_ERROR(co_await build_partition_indexes(index));
  co_return std::move(partition.content);
}

Task<Status> TableEditor::exchange_partition(std::size_t index, TableEditor& other) {
  if (other.definition_.partition_method != PartitionMethod::kNone) {
    co_return make_error(ErrorCode::kWrongObjectType,
                         "cannot exchange with \"{}\", which is partitioned",
                         other.entry_.name.name);
  }
  constexpr std::string_view kOperation = "exchange";
  const ChangeRecorder::Source origin{entry_.id};
  const ChangeRecorder::Source other_origin{other.entry_.id};
  const PartitionContent incoming = other.partitions_[0].content;
  const bool gives_rows = !partitions_.get_view(index).content.is_empty();
  CO_ASSIGN_OR_RETURN(PartitionContent outgoing,
                      co_await install_partition_content(index, incoming, other.definition_,
                                                         other_origin, kOperation));
  CO_RETURN_IF_ERROR(co_await other.install_partition_content(0, std::move(outgoing), definition_,
                                                              origin, kOperation));
  ChangeRecorder& recorder = transaction_.get_recorder();
  const ChangeRecorder::Location location{entry_.id, partitions_[index].name};
  const ChangeRecorder::Location other_location{other.entry_.id};
  if (!incoming.is_empty()) {
    recorder.record_move(other_location, location, gives_rows);
  } else if (gives_rows) {
    recorder.record_move(location, other_location, false);
  }
  recorder.record_command(entry_.id, "EXCHANGE PARTITION", partitions_[index].name);
  recorder.record_command(other.entry_.id, "EXCHANGE PARTITION", "");
  co_return Status();
}

bool TableEditor::lacks_finished_index(const PartitionContent& content) const {
  return std::ranges::any_of(definition_.get_indexed_columns(), [&](ColumnId column) {
    return !find_index(content.indexes, column) && is_index_finished(partitions_, column);
  });
}

TableVersion TableEditor::make_version() const {
  return {std::make_shared<TableDefinition>(definition_), partitions_};
}

void TableEditor::finish() {
  for (ColumnDefinition& column : definition_.columns) {
    if (column.default_expression.empty()) column.select_default();
  }
  TableVersion version = make_version();
  TableId id = entry_.id;
  if (id == TableId()) {
    id = transaction_.create_table(entry_.name, std::move(version));
  } else {
    transaction_.update_table(entry_, std::move(version), ChangeKind::kStructure);
  }
  ChangeRecorder& recorder = transaction_.get_recorder();
  recorder.record_structure_change(id);
  recorder.record_name(id, entry_.name);
  for (const ChangeRecorder::Source& origin : std::exchange(origins_, {}))
    recorder.record_transfer(origin, id);
}

}  // namespace fenceline

#include "sql/ddl/restore_validation.h"

#include <algorithm>

#include "catalog/catalog.h"
#include "history/history_reader.h"
#include "history/history_service.h"
#include "sql/query/name_resolution.h"
#include "sql/query/user_types.h"

namespace fenceline::ddl {
namespace {

bool has_retyped_column(const TableDefinition& table, const TableDefinition& past) {
  return std::ranges::any_of(past.columns, [&](const ColumnDefinition& former) {
    const auto column = std::ranges::find(table.columns, former.id, &ColumnDefinition::id);
    return column != table.columns.end() && !column->type.enum_type && column->type != former.type;
  });
}

/// An ALTER TABLE of release 3.
struct UnrecordedChange {
  Lsn lsn;
  TableId table;
  /// Those whose manifests it has changed. Empty if the table had no rows.
  std::vector<std::string> partition_names;
};

/// Returns nothing if the version is not readable.
Task<Result<std::optional<TableState>>> load_past_version(const StatementContext& context,
                                                          TableId table, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const auto snapshot, co_await context.history->load_snapshot(
                                               lsn, context.settings->replay_timeout,
                                               *context.interruption, context.memory));
  const TableEntry* entry = snapshot->find_table(table);
  if (entry == nullptr || context.catalog->get_history()->is_purged(table, lsn))
    co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(auto version,
                      co_await context.catalog->load_table(*entry, context.interruption.get()));
  co_return TableState{*entry, std::move(version)};
}

Task<Result<std::vector<ObjectId>>> list_block_ids(const StatementContext& context,
                                                   const TableVersion& table,
                                                   std::string_view partition_name) {
  std::vector<ObjectId> ids;
  const std::optional<std::size_t> index = table.partitions.find_by_name(partition_name);
  if (!index) co_return ids;
  const ManifestEntries manifests = table.partitions.get_view(*index).content.list_manifests();
  CO_ASSIGN_OR_RETURN(
      const std::vector<ManifestBlock> blocks,
      co_await load_manifest_blocks(context.transaction->get_writer_services().cache, manifests));
  for (const ManifestBlock& stored : blocks) ids.push_back(stored.block.object.id);
  co_return ids;
}

bool is_same_structure(const TableVersion& left, const TableVersion& right) {
  const auto get_records = [](const auto& page) -> const std::string& {
    return page->get_records();
  };
  return *left.definition == *right.definition &&
         std::ranges::equal(left.partitions.get_pages(), right.partitions.get_pages(), {},
                            get_records, get_records);
}

/// The index of a key also changes the manifests, but keeps the blocks.
Task<Result<bool>> may_have_rewritten(const StatementContext& context,
                                      const UnrecordedChange& change, bool is_retyped) {
  if (change.partition_names.empty() && is_retyped) co_return true;
  CO_ASSIGN_OR_RETURN(const auto before,
                      co_await load_past_version(context, change.table, Lsn{change.lsn.value - 1}));
  CO_ASSIGN_OR_RETURN(const auto after,
                      co_await load_past_version(context, change.table, change.lsn));
  if (!before || !after) co_return !change.partition_names.empty();
  // A conversion to the same type leaves no trace in a table without rows, unlike other actions.
  if (change.partition_names.empty())
    co_return before->entry.name ==
        after->entry.name&& is_same_structure(*before->version, *after->version);
  for (const std::string& name : change.partition_names) {
    CO_ASSIGN_OR_RETURN(const auto former_ids,
                        co_await list_block_ids(context, *before->version, name));
    CO_ASSIGN_OR_RETURN(const auto ids, co_await list_block_ids(context, *after->version, name));
    if (ids != former_ids) co_return true;
  }
  co_return false;
}

}  // namespace

Task<Status> check_replaced_types(const Environment& environment, const TableEditor& table,
                                  const TableState& past, const std::string& as_of) {
  const StatementContext& context = environment.context;
  const TableDefinition& definition = table.get_definition();
  const TableDefinition& former = *past.version->definition;
  const auto uses_replaced_type = [&](std::string_view expression,
                                      const std::vector<ColumnId>& columns) {
    bool is_replaced = std::ranges::any_of(columns, [&](ColumnId id) {
      const ColumnDefinition& column = definition.get_column(id);
      const std::optional<std::size_t> index = former.find_column_index(column.name);
      return index && column.type.enum_type &&
             get_type_oid(former.columns[*index].type) != get_type_oid(column.type);
    });
    replace_type_names(expression, [&](const QualifiedName& name) {
      const TableEntry* entry = find_table(context, {name.schema, name.name, as_of});
      is_replaced |= entry != nullptr && find_table_by_id(context, entry->id) == nullptr;
      return name;
    });
    return is_replaced;
  };
  for (const CheckDefinition& check : definition.checks) {
    if (check.is_validated && uses_replaced_type(check.expression, check.columns))
      CO_RETURN_IF_ERROR(co_await validate_rows(environment, table, check));
  }
  for (const ColumnDefinition& column : definition.columns) {
    for (const UserType* domain = column.domain; domain; domain = domain->base.value().domain) {
      for (CheckDefinition check : domain->checks) {
        check.columns = {column.id};
        if (uses_replaced_type(check.expression, check.columns))
          CO_RETURN_IF_ERROR(co_await validate_rows(environment, table, check));
      }
    }
    if (!uses_replaced_type(column.generation_expression, column.generation_columns)) continue;
    CheckDefinition check{fmt::format("generation of {}", column.name), "",
                          column.generation_columns};
    check.columns.push_back(column.id);
    check.expression = fmt::format("${}::text IS NOT DISTINCT FROM ({})::{}::text",
                                   check.columns.size(), column.generation_expression,
                                   column.type.enum_type ? "text" : format_as(column.type));
    CO_RETURN_IF_ERROR(co_await validate_rows(environment, table, check));
  }
  co_return Status();
}

Task<Status> check_unrecorded_rewrites(const StatementContext& context, const TableEditor& table,
                                       const TableState& past, Lsn lsn) {
  const bool is_retyped = has_retyped_column(table.get_definition(), *past.version->definition);
  const auto may_rewrite = [&](const proto::HistoryOperation& operation) {
    const TableId id{operation.table_id()};
    // Each drop and restore gives the name another ID.
    const QualifiedName name{operation.schema(), operation.table_name()};
    const bool is_same_table =
        id == table.get_id() || id == past.entry.id ||
        (past.entry.id != table.get_id() && (name == table.get_name() || name == past.entry.name));
    if (!is_same_table || !operation.operation().contains("ALTER TABLE")) return false;
    // The row of a whole table stands for a commit that has changed no partition's rows.
    if (operation.partition_name().empty()) return operation.rows_before() == 0;
    return operation.rows_before() > 0 && operation.rows_after() > 0;
  };
  std::vector<UnrecordedChange> changes;
  CommitScan scan{lsn.get_next()};
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    if (commit.description().format_version() != 0) return false;
    for (const proto::TransactionDescription& transaction : commit.description().transactions()) {
      for (const proto::HistoryOperation& operation : transaction.operations()) {
        if (!may_rewrite(operation)) continue;
        const UnrecordedChange change{Lsn{commit.lsn()}, TableId{operation.table_id()}};
        if (changes.empty() || changes.back().lsn != change.lsn ||
            changes.back().table != change.table) {
          changes.push_back(change);
        }
        if (!operation.partition_name().empty())
          changes.back().partition_names.push_back(operation.partition_name());
      }
    }
    return true;
  };
  CO_RETURN_IF_ERROR(co_await context.history->scan_commits(scan, *context.interruption));
  for (const UnrecordedChange& change : changes) {
    CO_ASSIGN_OR_RETURN(const bool is_rewrite,
                        co_await may_have_rewritten(context, change, is_retyped));
    if (!is_rewrite) continue;
    co_return make_error(
        ErrorCode::kDatatypeMismatch,
        "cannot restore: the ALTER TABLE at lsn={} may have recomputed a column of "
        "table \"{}\"; restore the whole table, or the partition INTO another one",
        change.lsn, table.get_name().name);
  }
  co_return Status();
}

}  // namespace fenceline::ddl

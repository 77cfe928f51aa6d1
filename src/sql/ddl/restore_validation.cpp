#include "sql/ddl/restore_validation.h"

#include <algorithm>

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
    if ((id != table.get_id() && id != past.entry.id) ||
        !operation.operation().contains("ALTER TABLE")) {
      return false;
    }
    // The row of a whole table stands for a commit that has changed no partition's rows.
    if (operation.partition_name().empty()) return operation.rows_before() == 0 && is_retyped;
    return operation.rows_before() > 0 && operation.rows_after() > 0;
  };
  std::optional<Lsn> rewrite_lsn;
  CommitScan scan{lsn.get_next()};
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    for (const proto::TransactionDescription& transaction : commit.description().transactions()) {
      if (commit.description().format_version() != 0) return false;
      if (std::ranges::any_of(transaction.operations(), may_rewrite)) rewrite_lsn = {commit.lsn()};
    }
    return !rewrite_lsn;
  };
  CO_RETURN_IF_ERROR(co_await context.history->scan_commits(scan, *context.interruption));
  if (!rewrite_lsn) co_return Status();
  co_return make_error(ErrorCode::kDatatypeMismatch,
                       "cannot restore: the ALTER TABLE at lsn={} may have recomputed a column of "
                       "table \"{}\"; restore the whole table, or the partition INTO another one",
                       *rewrite_lsn, table.get_name().name);
}

}  // namespace fenceline::ddl

#include "sql/ddl/ddl_execution.h"

#include "sql/query/privileges.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {

Status Environment::skip_if(bool is_skipped, std::unexpected<Error> error) {
  if (!is_skipped) return error;
  notices.push_back({.message = error.error().message + ", skipping"});
  return {};
}

Task<Result<std::optional<TableState>>> Environment::lock_owned_table(const TableName& name,
                                                                      bool if_exists) {
  Result<TableState> table = co_await lock_table(context, name, kOwnership);
  if (!table) {
    const bool is_skipped = if_exists && table.error().code == ErrorCode::kUndefinedTable;
    CO_RETURN_IF_ERROR(skip_if(is_skipped, std::unexpected(std::move(table).error())));
    co_return std::nullopt;
  }
  co_return *std::move(table);
}

Task<Status> execute_statement(Environment& environment, const Statement& statement) {
  return std::visit([&](const auto& alternative) { return execute(environment, alternative); },
                    statement);
}

}  // namespace fenceline::ddl

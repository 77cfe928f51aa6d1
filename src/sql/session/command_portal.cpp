#include "sql/session/command_portal.h"

#include "sql/session/session_state.h"
#include "sql/session/statement_binding.h"

namespace fenceline {

RowBatch make_text_rows(const std::vector<std::vector<Value>>& rows) {
  return make_row_batch(std::vector(rows[0].size(), DataType{TypeId::kText}), rows);
}

CommandPortal::CommandPortal(SessionState& session,
                             std::shared_ptr<const PreparedStatement> statement,
                             std::vector<ResultColumn> columns,
                             Task<Result<CommandResult>> execution)
    : session_(session),
      statement_(std::move(statement)),
      columns_(std::move(columns)),
      execution_(std::move(execution)) {
  memory_size = get_memory_size(*statement_);
}

Task<Result<std::optional<RowBatch>>> CommandPortal::fetch_batch(std::size_t max_row_count) {
  if (execution_.valid()) {
    CO_RETURN_IF_ERROR(check_statement_allowed(session_, statement_->body.get()));
    session_.resume_statement();
    CO_ASSIGN_OR_RETURN(result_, co_await std::move(execution_));
  }
  co_return take_rows(result_.rows, max_row_count);
}

}  // namespace fenceline

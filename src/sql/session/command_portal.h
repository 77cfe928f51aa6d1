#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/session/prepared_statement.h"
#include "sql/session/session_portal.h"

namespace fenceline {

struct SessionState;

struct CommandResult {
  std::string command_tag;
  std::optional<RowBatch> rows;
};

/// `rows` has at least one row.
RowBatch make_text_rows(const std::vector<std::vector<Value>>& rows);

/// Executes a statement that gives its whole result at once.
class CommandPortal final : public SessionPortal {
 public:
  /// The first fetch awaits `execution`, which may refer to `statement`.
  CommandPortal(SessionState& session, std::shared_ptr<const PreparedStatement> statement,
                std::vector<ResultColumn> columns, Task<Result<CommandResult>> execution);

  const std::vector<ResultColumn>& get_result_columns() const override { return columns_; }
  Task<Result<std::optional<RowBatch>>> fetch_batch(std::size_t max_row_count) override;
  std::string get_command_tag(std::uint64_t) const override { return result_.command_tag; }

 private:
  SessionState& session_;
  std::shared_ptr<const PreparedStatement> statement_;
  std::vector<ResultColumn> columns_;
  Task<Result<CommandResult>> execution_;
  CommandResult result_;
};

}  // namespace fenceline

#pragma once

#include <memory>
#include <string_view>
#include <variant>
#include <vector>

#include "sql/copy/copy_statement.h"
#include "sql/ddl/ddl_statement.h"
#include "sql/session/planned_query.h"
#include "sql/session/prepared_statement.h"
#include "sql/session/session_portal.h"
#include "sql/session/utility_statement.h"

/// The steps from the text of a statement to its portal.
namespace fenceline {

/// `SELECT set_config(...)`, the one query that changes the session.
struct SetConfigQuery {
  /// See `utility::SetConfigRewrite`.
  PlannedQuery arguments;
  std::vector<ResultColumn> columns;
};

struct StatementBody : std::variant<PlannedQuery, SetConfigQuery, utility::Statement,
                                    ddl::Statement, CopyStatement> {
  using variant::variant;
};

/// Returns null if `body` is null or has no plan.
PlannedQuery* find_query(StatementBody* body);

/// See `Session::check_syntax`.
Task<Status> check_statement_syntax(SessionState& session, std::string_view sql);

/// See `Session::prepare`.
Task<Result<std::shared_ptr<const PreparedStatement>>> prepare_statement(
    SessionState& session, std::string_view sql, std::vector<DataType> parameter_types);

/// See `Session::try_prepare` and `Session::try_bind`.
std::shared_ptr<const PreparedStatement> try_prepare_statement(
    SessionState& session, std::string_view sql, std::span<const DataType> parameter_types);
std::shared_ptr<SessionPortal> try_bind_statement(SessionState& session,
                                                  const PreparedStatement& statement,
                                                  std::vector<Value>& parameters);

/// See `Session::describe_result`.
Task<Result<std::vector<ResultColumn>>> describe_statement(
    SessionState& session, std::shared_ptr<const PreparedStatement> statement);

/// See `Session::bind`.
Task<Result<std::shared_ptr<SessionPortal>>> bind_statement(
    SessionState& session, std::shared_ptr<const PreparedStatement> statement,
    std::vector<Value> parameters);

/// Prepare, or prepare and bind, the query within a statement such as PREPARE or COPY.
Task<Result<std::shared_ptr<const PreparedStatement>>> prepare_nested_query(
    SessionState& session, std::string_view sql, std::vector<DataType> parameter_types);
Task<Result<std::shared_ptr<SessionPortal>>> bind_nested_query(SessionState& session,
                                                               std::string_view sql,
                                                               const PreparedStatement& outer,
                                                               std::vector<Value> parameters);

/// Errors: kInFailedTransaction in a failed transaction block, unless `body` ends that state.
[[nodiscard]] Status check_statement_allowed(const SessionState& session,
                                             const StatementBody* body);

/// Estimates the memory of `statement` with its plan.
std::size_t get_memory_size(const PreparedStatement& statement);

}  // namespace fenceline

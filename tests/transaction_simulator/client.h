#pragma once

#include "sql/session/session.h"
#include "transaction_simulator/server.h"

namespace fenceline::transaction_simulator {

inline constexpr std::string_view kUserName = "admin";

/// What the clients of one simulation send.
struct Workload {
  /// Omits a random subset of the features, so that the others meet more often.
  static Workload generate_workload(Environment& environment);

  /// Each element is equally likely.
  std::vector<StatementKind> statement_kinds;
  double savepoint_probability = 0;
  /// Of `lock_timeout`, and of `statement_timeout`, in a transaction.
  double timeout_probability = 0;
  /// Of a pause within a transaction that can span a takeover.
  double idle_probability = 0;
};

/// One connection, which runs one random transaction and reports each reply to the checker.
class Client {
 public:
  Client(Environment& environment, IsolationChecker& checker, const Workload& workload,
         Server& server, std::int32_t process_id = 0)
      : environment_(environment),
        checker_(checker),
        workload_(workload),
        server_(server),
        session_(server.get_services(),
                 {.user = std::string(kUserName), .process_id = process_id}) {}

  Task<Status> create_tables(bool has_primary_key);
  Task<> run_transaction(TransactionRecord& transaction);
  void cancel_statement() { session_.cancel(); }

 private:
  Statement draw_statement();
  Task<> wait_for_think_time();
  /// Takes the parameters and the COPY input from `statement`.
  Task<Result<StatementResult>> execute_sql(std::string sql, Statement statement);
  Task<Status> execute_command(std::string sql);
  Task<Status> run_statement(TransactionRecord& transaction, Statement statement);
  Task<Status> run_block(TransactionRecord& transaction);
  Task<Status> run_statements(TransactionRecord& transaction);
  /// Aborts the statement, and reports an error that the workload cannot cause.
  void handle_error(const TransactionRecord& transaction, const Error& error);

  Environment& environment_;
  IsolationChecker& checker_;
  const Workload& workload_;
  Server& server_;
  Session session_;
};

}  // namespace fenceline::transaction_simulator

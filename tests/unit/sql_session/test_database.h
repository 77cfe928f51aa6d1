#pragma once

#include <absl/strings/str_join.h>

#include "common/concurrency.h"
#include "replication/replication_status.h"
#include "sql/query/lexer.h"
#include "sql/query/name_resolution.h"
#include "sql/query/query_plan.h"
#include "sql/session/login.h"
#include "sql/session/session.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"
#include "transaction/row_changes.h"

namespace fenceline {

/// Plans only `SELECT * FROM <table>`.
class WholeTablePlanner final : public QueryPlanner {
 public:
  explicit WholeTablePlanner(ObjectCache& cache) : cache_(cache) {}

  Task<Result<std::shared_ptr<QueryPlan>>> prepare(std::string_view sql, std::span<const DataType>,
                                                   const StatementContext& context) override {
    ++plan_count;
    if (before_plan) CO_RETURN_IF_ERROR(co_await before_plan());
    const TableName name{"", std::string(sql.substr(sql.rfind(' ') + 1))};
    CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, name));
    CO_ASSIGN_OR_RETURN(const auto table, co_await load_version(context, *entry));
    co_return std::make_shared<Plan>(cache_, TableDependency{name, entry->id, table->definition});
  }

  std::size_t plan_count = 0;
  /// Optional.
  std::function<Task<Status>()> before_plan;

 private:
  struct Stream final : RowStream {
    Task<Result<std::optional<RowBatch>>> fetch_batch() override {
      if (index == batches.size()) co_return std::nullopt;
      co_return batches[index++];
    }
    std::uint64_t get_affected_row_count() const override { return 0; }

    std::vector<RowBatch> batches;
    std::size_t index = 0;
  };

  struct Plan final : QueryPlan {
    Plan(ObjectCache& object_cache, const TableDependency& table)
        : cache(object_cache), tables{table} {
      for (const ColumnDefinition& column : table.definition->columns) {
        columns.push_back({column.name, column.type});
        column_ids.push_back(column.id);
      }
    }

    QueryKind get_kind() const override { return QueryKind::kSelect; }
    const std::vector<DataType>& get_parameter_types() const override { return parameter_types; }
    const std::vector<ResultColumn>& get_result_columns() const override { return columns; }
    const std::vector<TableDependency>& get_table_dependencies() const override { return tables; }
    const TableDependency* get_write_target() const override { return nullptr; }
    std::size_t get_memory_size() const override { return sizeof(*this); }

    Task<Result<std::unique_ptr<RowStream>>> start(const StatementContext& context,
                                                   std::span<const Value>) override {
      CO_ASSIGN_OR_RETURN(const auto table,
                          co_await load_version(context, *find_table(context, tables[0].name)));
      const TableScan scan(cache, table, column_ids, {});
      CO_ASSIGN_OR_RETURN(const auto locations,
                          co_await scan.select_row_groups(scan.get_partitions()));
      auto stream = std::make_unique<Stream>();
      CO_ASSIGN_OR_RETURN(stream->batches,
                          co_await scan.read_row_groups(locations, RequestClass::kScan));
      co_return stream;
    }

    ObjectCache& cache;
    std::vector<TableDependency> tables;
    std::vector<DataType> parameter_types;
    std::vector<ResultColumn> columns;
    std::vector<ColumnId> column_ids;
  };

  ObjectCache& cache_;
};

/// Commits each transaction as soon as its uploads have finished.
class ImmediateLog final : public CommitLog, public ReplicationStatus {
 public:
  explicit ImmediateLog(Catalog& catalog) : catalog_(catalog) {}

  Result<std::shared_ptr<TransactionTicket>> begin_transaction() override {
    return std::make_shared<TransactionTicket>(TransactionId{Epoch{1}, ++transaction_count_});
  }
  void propose_commit(TransactionId id, CommitProposal proposal) override {
    if (before_proposal) before_proposal();
    proposals_[id] = std::move(proposal);
  }
  void finish_uploads(TransactionId id, Status) override {
    const CommitProposal proposal = std::move(proposals_.extract(id).mapped());
    if (refuses_commits)
      return proposal.on_decision(make_error(ErrorCode::kSerializationFailure, "refused"));
    const Lsn lsn = catalog_.get_snapshot()->get_lsn().get_next();
    catalog_.apply_commit(lsn, proposal.changes);
    proposal.on_decision(lsn);
  }

  ServerRole get_role() const override { return role; }
  bool is_takeover_imminent() const override { return false; }
  Duration get_staleness() const override { return {}; }
  Status check_staleness() const override { return {}; }
  Task<Status> wait_for_confirmation() const override { co_return Status(); }
  Task<Status> confirm_unknown_outcomes() override { co_return Status(); }
  Task<Result<Lsn>> fetch_latest_lsn(Deadline) override {
    if (read_log) co_return read_log();
    co_return make_error(ErrorCode::kUnavailable, "no primary");
  }
  std::vector<ReplicaStatus> get_replicas() const override { return {}; }
  std::vector<PendingChange> get_pending_changes() const override { return {}; }

  ServerRole role = ServerRole::kPrimary;
  bool refuses_commits = false;
  /// Optional.
  std::function<void()> before_proposal;
  /// Optional. Gives the result of `fetch_latest_lsn`.
  std::function<Result<Lsn>()> read_log;

 private:
  Catalog& catalog_;
  std::uint64_t transaction_count_ = 0;
  std::map<TransactionId, CommitProposal> proposals_;
};

/// The storage modules of a primary over a store in memory.
struct TestDatabase {
  TestDatabase() {
    expect_ok(block_on(executor, bootstrap_superuser(services, "admin", "password")));
  }
  ~TestDatabase() { runtime.stop(); }

  Runtime runtime{1, 2};
  Executor executor = runtime.get_io_executor();
  MemoryObjectStore store;
  ObjectCache cache{store, nullptr, {}};
  Catalog catalog{cache};
  ImmediateLog log{catalog};
  LockValidator lock_validator;
  TransactionManager transactions{catalog,           cache, store, log, lock_validator, runtime,
                                  testing::TempDir()};
  WholeTablePlanner planner{cache};
  SessionServices services{catalog,    cache,   &transactions,     log,
                           {&planner}, runtime, testing::TempDir()};
};

/// Drives a session as the simple query protocol does.
class TestClient {
 public:
  explicit TestClient(TestDatabase& database, std::string user = "admin")
      : executor_(database.executor), session_(database.services, {std::move(user)}) {}

  /// Returns the rows of the last statement as `a,b;c,d`, or its command tag if it has no columns.
  Result<std::string> run(std::string_view sql, std::string_view copy_data = {}) {
    return block_on(executor_, run_query(sql, copy_data));
  }
  std::string execute(std::string_view sql, std::string_view copy_data = {}) {
    return expect_ok(run(sql, copy_data));
  }
  std::optional<ErrorCode> get_error(std::string_view sql, std::string_view copy_data = {}) {
    return get_error_code(run(sql, copy_data));
  }

 private:
  Task<Result<std::string>> run_query(std::string_view sql, std::string_view copy_data) {
    Result<std::string> result;
    for (const std::string_view statement : expect_ok(split_statements(sql))) {
      result = co_await run_statement(statement, copy_data);
      if (result) continue;
      session_.abort_statement();
      break;
    }
    CO_RETURN_IF_ERROR(co_await session_.finish_implicit_transaction());
    co_return result;
  }

  Task<Result<std::string>> run_statement(std::string_view sql, std::string_view copy_data) {
    CO_ASSIGN_OR_RETURN(const auto statement, co_await session_.prepare(sql, {}));
    CO_ASSIGN_OR_RETURN(const auto portal, co_await session_.bind(statement, {}));
    std::vector<std::string> rows;
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto batch, co_await portal->fetch_batch(Portal::kAllRows));
      if (!batch) break;
      for (std::size_t row = 0; row < batch->row_count; ++row) {
        rows.push_back(format_row(portal->get_result_columns(), *batch, batch->offset + row));
      }
    }
    if (CopyTransfer* transfer = portal->get_copy_transfer()) {
      CO_RETURN_IF_ERROR(co_await transfer->write_data(copy_data));
      CO_RETURN_IF_ERROR(co_await transfer->finish_input());
    }
    co_return portal->get_result_columns().empty() ? portal->get_command_tag(0)
                                                   : absl::StrJoin(rows, ";");
  }

  static std::string format_row(const std::vector<ResultColumn>& columns, const RowBatch& batch,
                                std::size_t row) {
    std::vector<std::string> fields;
    for (std::size_t index = 0; index < columns.size(); ++index) {
      const Value value = batch.columns[index]->get_value(row);
      fields.push_back(is_null(value) ? "" : format_text(columns[index].type, value, {}));
    }
    return absl::StrJoin(fields, ",");
  }

  Executor executor_;
  Session session_;
};

}  // namespace fenceline

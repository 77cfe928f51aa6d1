#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "object_store/object_store.h"
#include "residency/pool_commands.h"
#include "sql/query/query_plan.h"

namespace fenceline {

class ActivityRegistry;
class DuckDbInstance;
class ObjectCache;
class ReplicationStatus;
struct PoolState;

struct EngineOptions {
  std::size_t thread_count = 2;
};

struct EngineServices {
  ObjectCache& cache;
  ReplicationStatus& replication;
  /// Returns null unless this server is the primary.
  std::function<std::shared_ptr<const PoolState>()> get_pool_state = [] { return nullptr; };
  /// Used only while `get_pool_state` returns a state.
  PoolCommands pool_commands;
  /// Null outside a server.
  ActivityRegistry* activity = nullptr;
  IncarnationId incarnation;
};

/// The general path: plans every SELECT, INSERT, UPDATE and DELETE, and runs it in embedded DuckDB
/// on threads of low priority.
class QueryEngine final : public GeneralPlanner {
 public:
  QueryEngine(EngineServices services, const EngineOptions& options);
  ~QueryEngine() override;

  Task<Status> check_syntax(std::string_view sql, const Interruption* interruption) override;

  Task<Result<BoundStatementPointer>> bind_statement(std::string_view sql,
                                                     std::span<const DataType> parameter_types,
                                                     const StatementContext& context) override;

  Task<Result<std::shared_ptr<QueryPlan>>> plan_statement(BoundStatementPointer statement,
                                                          const StatementContext& context) override;

  /// Like `plan_statement`, also for an INSERT that needs no DuckDB.
  Task<Result<std::shared_ptr<QueryPlan>>> plan_for_duckdb(BoundStatementPointer statement,
                                                           const StatementContext& context);

  /// The handler of PeerRequestKind::kPartialAggregate.
  Task<Result<SharedBytes>> answer_partial_request(std::string body, RequestOptions options);

 private:
  EngineServices services_;
  std::unique_ptr<DuckDbInstance> duckdb_;
};

}  // namespace fenceline

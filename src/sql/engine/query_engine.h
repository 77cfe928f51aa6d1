#pragma once

#include <cstddef>
#include <memory>

#include "sql/query/query_plan.h"

namespace fenceline {

class DuckDbInstance;
class ObjectCache;
class ReplicationStatus;

struct EngineOptions {
  std::size_t thread_count = 2;
};

struct EngineServices {
  ObjectCache& cache;
  ReplicationStatus& replication;
};

/// The general path: plans every SELECT, INSERT, UPDATE and DELETE, and runs it in embedded DuckDB
/// on threads of low priority.
class QueryEngine final : public QueryPlanner {
 public:
  QueryEngine(EngineServices services, const EngineOptions& options);
  ~QueryEngine() override;

  Task<Result<std::shared_ptr<QueryPlan>>> prepare(std::string_view sql,
                                                   std::span<const DataType> parameter_types,
                                                   const StatementContext& context) override;

  Task<Status> check_syntax(std::string_view sql, const Interruption* interruption) override;

  /// Like `prepare`, also for an INSERT that needs no DuckDB.
  Task<Result<std::shared_ptr<QueryPlan>>> plan_for_duckdb(
      std::string_view sql, std::span<const DataType> parameter_types,
      const StatementContext& context);

 private:
  Task<Executor> choose_parsing_executor(std::string_view sql) const;

  EngineServices services_;
  std::unique_ptr<DuckDbInstance> duckdb_;
};

}  // namespace fenceline

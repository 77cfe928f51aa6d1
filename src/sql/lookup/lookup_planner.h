#pragma once

#include "cache/object_cache.h"
#include "sql/query/query_plan.h"

namespace fenceline {

/// Binds each statement, and plans the SELECT statements whose table accesses keys or indexes
/// bound. Their plans run on the session's I/O thread, without DuckDB. Thread-safe.
class LookupPlanner final : public QueryPlanner {
 public:
  /// `general_planner` plans every other statement. It also runs the executions that turn out to be
  /// too large, and those that end in an error of an expression.
  LookupPlanner(ObjectCache& cache, GeneralPlanner& general_planner)
      : services_{cache, general_planner} {}

  Task<Result<std::shared_ptr<QueryPlan>>> prepare(std::string_view sql,
                                                   std::span<const DataType> parameter_types,
                                                   const StatementContext& context) override;

  Task<Result<BoundStatementPointer>> bind_statement(std::string_view sql,
                                                     const StatementContext& context) override {
    return services_.general_planner.bind_statement(sql, {}, context);
  }

  Task<Status> check_syntax(std::string_view sql, const Interruption* interruption) override {
    return services_.general_planner.check_syntax(sql, interruption);
  }

  struct Services {
    ObjectCache& cache;
    GeneralPlanner& general_planner;
  };

 private:
  Services services_;
};

}  // namespace fenceline

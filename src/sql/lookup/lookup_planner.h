#pragma once

#include "cache/object_cache.h"
#include "sql/query/query_plan.h"

namespace fenceline {

/// Plans the single-table SELECT statements that read few rows by primary key or index. Their
/// plans run on the session's I/O thread, without DuckDB. Thread-safe.
class LookupPlanner final : public QueryPlanner {
 public:
  /// The size of a lookup is known only from its parameter values. `general_planner` runs the
  /// executions that turn out to be too large, and those that end in an error of the statement.
  LookupPlanner(ObjectCache& cache, QueryPlanner& general_planner)
      : services_{cache, general_planner} {}

  /// Returns null for every other statement, including an invalid one.
  Task<Result<std::shared_ptr<QueryPlan>>> prepare(std::string_view sql,
                                                   std::span<const DataType> parameter_types,
                                                   const StatementContext& context) override;

  struct Services {
    ObjectCache& cache;
    QueryPlanner& general_planner;
  };

 private:
  Services services_;
};

}  // namespace fenceline

#pragma once

#include "sql/query/query_plan.h"
#include "transaction_simulator/environment.h"
#include "transaction_simulator/statement.h"

namespace fenceline::transaction_simulator {

/// Replaces DuckDB, whose threads are not deterministic, for the texts of `Statement::format_sql`.
/// Its plans read through `TableScan`, and write through `modify_rows`.
class Planner final : public QueryPlanner {
 public:
  explicit Planner(const Environment& environment);

  Task<Result<std::shared_ptr<QueryPlan>>> prepare(std::string_view sql,
                                                   std::span<const DataType> parameter_types,
                                                   const StatementContext& context) override;

 private:
  const Environment& environment_;
  std::map<std::string, Statement> statements_;
};

}  // namespace fenceline::transaction_simulator

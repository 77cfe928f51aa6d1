#include "sql/engine/optimizer/optimizer_setup.h"

#include <duckdb/common/planning_checkpoint.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <mutex>

#include "sql/dialect/sql_exception.h"
#include "sql/engine/optimizer/evaluation_order.h"
#include "sql/engine/optimizer/in_list_plans.h"
#include "sql/engine/optimizer/join_condition_plans.h"
#include "sql/engine/optimizer/negative_zero_plans.h"
#include "sql/engine/optimizer/outer_join_plans.h"

namespace fenceline::dialect {

void configure_optimizer(duckdb::DatabaseInstance& database) {
  static std::once_flag has_callback;
  std::call_once(has_callback,
                 [] { duckdb::PlanningCheckpoint::callback = check_statement_limits; });

  restrict_evaluation_order(database);
  register_in_list_planning(database);
  duckdb::DBConfig& config = duckdb::DBConfig::GetConfig(database);
  // Computing `sum(x + 1)` as `sum(x) + count(x)` hides the overflow of `x + 1`.
  config.options.disabled_optimizers.insert(duckdb::OptimizerType::SUM_REWRITER);
  auto& extension = config.optimizer_extensions.emplace_back();
  extension.pre_optimize_function = [](auto&, auto& plan) {
    convert_outer_joins_to_hash_joins(plan);
  };
  extension.optimize_function = [](auto& input, auto& plan) {
    preserve_negative_zeros(plan, input.optimizer.binder);
  };
  register_join_condition_placement(database);
}

}  // namespace fenceline::dialect

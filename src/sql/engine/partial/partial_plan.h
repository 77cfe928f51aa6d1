#pragma once

#include <duckdb/planner/expression.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "schema/data_type.h"
#include "sql/dialect/functions/scalar_kernel.h"

namespace fenceline {

using Expressions = std::vector<duckdb::unique_ptr<duckdb::Expression>>;

/// The part of a report that runs on each block by itself: filters and projections, and then an
/// aggregation whose results can be merged. It names no table, so its result depends only on its
/// encoded form and on the rows. See journal/partial-aggregates.md.
struct PartialPlan {
  /// Its expressions refer to the columns of the previous step by position.
  struct Step {
    /// A filter has one expression, and passes on the columns of its input.
    bool is_filter = false;
    Expressions expressions;
  };

  /// The types of `groups`, and then those of `aggregates`.
  duckdb::vector<duckdb::LogicalType> get_result_types() const;

  /// Of the input of the first step.
  std::vector<DataType> column_types;
  std::vector<Step> steps;
  Expressions groups;
  Expressions aggregates;
  /// The times are not part of the encoded form.
  ExecutionSettings settings;
};

/// Whether the value of `expression` depends only on its columns and on the time zone.
bool can_run_in_partial_plan(const duckdb::Expression& expression);

/// Requires `can_run_in_partial_plan` of each expression.
std::string encode_partial_plan(const PartialPlan& plan);

/// `context` is in a transaction. Throws if `bytes` are malformed or from another version of the
/// engine, if they call a function that is not in the catalog, or if they need other time zone
/// rules than this server has.
PartialPlan decode_partial_plan(std::string_view bytes, duckdb::ClientContext& context);

}  // namespace fenceline

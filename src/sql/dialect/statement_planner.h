#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "sql/query/query_plan.h"

namespace fenceline {

/// Plans statements and evaluates expressions that are given as text.
class StatementPlanner {
 public:
  /// `planner` must outlive this object.
  explicit StatementPlanner(QueryPlanner& planner) : planner_(planner) {}

  Task<Result<std::shared_ptr<QueryPlan>>> plan_query(std::string_view sql,
                                                      std::span<const DataType> parameter_types,
                                                      const StatementContext& context) const {
    return planner_.prepare(sql, parameter_types, context);
  }

  Task<Status> check_syntax(std::string_view sql, const Interruption* interruption) const {
    return planner_.check_syntax(sql, interruption);
  }

  /// Returns the value of `expression` as `type`. It may refer to no table and no parameter.
  Task<Result<Value>> evaluate_constant(std::string_view expression, DataType type,
                                        const StatementContext& context) const;

  /// Like `evaluate_constant`, with a separate evaluation for each of `row_count` rows.
  Task<Result<ColumnVector>> evaluate_for_rows(std::string_view expression, DataType type,
                                               std::size_t row_count,
                                               const StatementContext& context) const;

  /// Like `evaluate_for_rows`, for an `expression` of the columns of `table`, all of which `rows`
  /// has.
  Task<Result<ColumnVector>> compute_column(std::string_view expression, DataType type,
                                            std::shared_ptr<const TableDefinition> table,
                                            const RowBatch& rows,
                                            const StatementContext& context) const;

  /// Returns the text to store for the default `expression` of a column of `type`. Its date and
  /// time literals denote the same values in every session. Errors: those of binding it in an
  /// INSERT, such as kDatatypeMismatch.
  Task<Result<std::string>> normalize_default(std::string_view expression, DataType type,
                                              const StatementContext& context) const;

 private:
  QueryPlanner& planner_;
};

/// True if `expression` may give another value for each row.
bool is_volatile_expression(std::string_view expression);

/// True if one of the stored `defaults` may read, with currval() or lastval(), a sequence that one
/// of them advances.
bool reads_advanced_sequence(std::span<const std::string_view> defaults);

}  // namespace fenceline

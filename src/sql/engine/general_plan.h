#pragma once

#include <variant>
#include <vector>

#include "sql/dialect/statement_translation.h"
#include "sql/engine/query_engine.h"
#include "sql/engine/system_views.h"

namespace fenceline {

struct DuckDbRequest;

/// Stands for `StatementContext::checked_rows`.
struct CheckedRowsSource {};

/// The relations of a statement.
struct PlanRelations {
  std::vector<TableDependency> dependencies;
  /// For each scan: the index of a dependency, or a view.
  std::vector<std::variant<std::size_t, const SystemView*, CheckedRowsSource>> sources;
  /// The index of the dependency that the statement changes.
  std::optional<std::size_t> write_target;
};

/// A translated statement. DuckDB plans it at each execution, with that execution's parameters.
class GeneralPlan final : public QueryPlan {
 public:
  GeneralPlan(EngineServices services, DuckDbInstance& duckdb, TranslatedStatement statement,
              PlanRelations relations);

  QueryKind get_kind() const override { return kind_; }
  const std::vector<DataType>& get_parameter_types() const override {
    return statement_.parameter_types;
  }
  const std::vector<ResultColumn>& get_result_columns() const override {
    return statement_.result_columns;
  }
  const std::vector<TableDependency>& get_table_dependencies() const override {
    return relations_.dependencies;
  }
  const TableDependency* get_write_target() const override;
  bool is_blind_insert() const override;
  bool reads_catalog() const override;
  bool is_volatile() const override { return statement_.is_volatile; }
  bool has_set_returning_call() const override { return statement_.has_set_returning_call; }
  std::size_t get_memory_size() const override {
    return sizeof(*this) + 2 * statement_.duckdb_sql.size() +
           statement_.required_values.capacity() * sizeof(RequiredValue);
  }

  Task<Result<std::unique_ptr<RowStream>>> start(const StatementContext& context,
                                                 std::span<const Value> parameters) override;

 private:
  Task<Result<DuckDbRequest>> create_request(const StatementContext& context,
                                             std::span<const Value> parameters) const;
  std::unique_ptr<RowStream> create_stream(DuckDbRequest request,
                                           const StatementContext& context) const;
  /// See `LockingQuery`.
  Task<Result<std::unique_ptr<RowStream>>> start_query(const StatementContext& context,
                                                       std::span<const Value> parameters,
                                                       std::optional<std::uint64_t> limit) const;
  std::vector<DataType> get_output_types() const;

  EngineServices services_;
  DuckDbInstance& duckdb_;
  TranslatedStatement statement_;
  PlanRelations relations_;
  QueryKind kind_;
};

}  // namespace fenceline

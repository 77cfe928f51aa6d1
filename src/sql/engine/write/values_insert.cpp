#include "sql/engine/write/values_insert.h"

#include "common/metrics.h"
#include "sql/engine/buffered_stream.h"
#include "sql/engine/write/row_modification.h"
#include "sql/engine/write/values_list.h"

namespace fenceline {
namespace {

class ValuesInsertPlan final : public QueryPlan {
 public:
  ValuesInsertPlan(BoundStatementPointer statement, QueryEngine& engine)
      : statement_(std::move(statement)),
        tables_(statement_->get_table_dependencies()),
        engine_(engine) {}

  QueryKind get_kind() const override { return QueryKind::kInsert; }
  const std::vector<DataType>& get_parameter_types() const override {
    return statement_->parameter_types;
  }
  const std::vector<ResultColumn>& get_result_columns() const override { return no_columns_; }
  const std::vector<TableDependency>& get_table_dependencies() const override { return tables_; }
  const TableDependency* get_write_target() const override { return tables_.data(); }
  bool is_blind_insert() const override { return true; }
  std::size_t get_memory_size() const override {
    return sizeof(*this) + statement_->get_memory_size();
  }

  Task<Result<std::unique_ptr<RowStream>>> start(const StatementContext& context,
                                                 std::span<const Value> parameters) override {
    static auto& insert_count =
        get_counter("fenceline_values_inserts_total", "INSERT statements that ran without DuckDB");
    std::optional<RowBatch> rows =
        make_inserted_rows(*statement_, parameters, context.settings->format_options);
    if (!rows) {
      // The stream of a write refers to nothing in its plan.
      CO_ASSIGN_OR_RETURN(const auto plan, co_await engine_.plan_for_duckdb(statement_, context));
      co_return co_await plan->start(context, parameters);
    }
    insert_count.Increment();
    BufferedStream source;
    source.batches.push_back(*std::move(rows));
    co_return co_await modify_rows(*this, ChangeSource(), source, context);
  }

 private:
  const BoundStatementPointer statement_;
  const std::vector<TableDependency> tables_;
  const std::vector<ResultColumn> no_columns_;
  QueryEngine& engine_;
};

}  // namespace

std::shared_ptr<QueryPlan> plan_values_insert(BoundStatementPointer statement,
                                              QueryEngine& engine) {
  if (!is_values_insert(*statement)) return nullptr;
  return std::make_shared<ValuesInsertPlan>(std::move(statement), engine);
}

}  // namespace fenceline

#include "sql/engine/write/values_insert.h"

#include "common/concurrency.h"
#include "common/metrics.h"
#include "sql/engine/buffered_stream.h"
#include "sql/engine/system_views.h"
#include "sql/engine/write/row_modification.h"
#include "sql/engine/write/values_list.h"
#include "sql/query/name_resolution.h"

namespace fenceline {
namespace {

class ValuesInsertPlan final : public QueryPlan {
 public:
  ValuesInsertPlan(std::string_view sql, TableDependency table, ValuesList values,
                   QueryEngine& engine)
      : sql_(sql), tables_{std::move(table)}, values_(std::move(values)), engine_(engine) {}

  QueryKind get_kind() const override { return QueryKind::kInsert; }
  const std::vector<DataType>& get_parameter_types() const override {
    return values_.get_parameter_types();
  }
  const std::vector<ResultColumn>& get_result_columns() const override { return no_columns_; }
  const std::vector<TableDependency>& get_table_dependencies() const override { return tables_; }
  const TableDependency* get_write_target() const override { return tables_.data(); }
  bool is_blind_insert() const override { return true; }
  std::size_t get_memory_size() const override {
    return sizeof(*this) + 2 * sql_.size() + values_.get_memory_size();
  }

  Task<Result<std::unique_ptr<RowStream>>> start(const StatementContext& context,
                                                 std::span<const Value> parameters) override {
    static auto& insert_count =
        get_counter("fenceline_values_inserts_total", "INSERT statements that ran without DuckDB");
    std::optional<RowBatch> rows =
        values_.make_rows(*tables_[0].definition, parameters, context.settings->format_options);
    if (!rows) {
      // The stream of a write refers to nothing in its plan.
      CO_ASSIGN_OR_RETURN(const auto plan,
                          co_await engine_.plan_for_duckdb(sql_, get_parameter_types(), context));
      co_return co_await plan->start(context, parameters);
    }
    insert_count.Increment();
    BufferedStream source;
    source.batches.push_back(*std::move(rows));
    co_return co_await modify_rows(*this, false, source, context);
  }

 private:
  const std::string sql_;
  const std::vector<TableDependency> tables_;
  const std::vector<ResultColumn> no_columns_;
  const ValuesList values_;
  QueryEngine& engine_;
};

}  // namespace

Task<Result<std::shared_ptr<QueryPlan>>> plan_values_insert(
    std::string_view sql, std::span<const DataType> parameter_types,
    const StatementContext& context, Executor executor, QueryEngine& engine) {
  const std::optional<TableName> name = find_insert_target(sql);
  const TableEntry* entry = name && !find_system_view(*name) ? find_table(context, *name) : nullptr;
  if (entry == nullptr) co_return nullptr;
  CO_ASSIGN_OR_RETURN(const auto table, co_await load_version(context, *entry));
  const auto parse = [&] {
    return ValuesList::parse(sql, *table->definition, parameter_types,
                             context.settings->format_options);
  };
  std::optional<ValuesList> values = co_await run_on(executor, parse);
  if (!values) co_return nullptr;
  co_return std::make_shared<ValuesInsertPlan>(
      sql, TableDependency{*name, entry->id, table->definition, kInsertPrivilege},
      *std::move(values), engine);
}

}  // namespace fenceline

#include "sql/lookup/lookup_planner.h"

#include <ranges>

#include "common/metrics.h"
#include "sql/dialect/sql_exception.h"
#include "sql/lookup/execution.h"
#include "sql/lookup/shared_lookups.h"
#include "sql/query/partition_tables.h"

namespace fenceline {
namespace {

using StreamResult = Result<std::unique_ptr<RowStream>>;

/// Bounds the choice of access paths, which cannot yield.
constexpr std::size_t kMaxStatementCost = 20'000;
/// Nor can the parsing of an array.
constexpr std::size_t kMaxParameterSize = 32 << 10;

class SingleBatchStream final : public RowStream {
 public:
  SingleBatchStream(std::optional<RowBatch> rows, MemoryReservation memory)
      : rows_(std::move(rows)), memory_(std::move(memory)) {}

  Task<Result<std::optional<RowBatch>>> fetch_batch() override {
    co_return std::exchange(rows_, std::nullopt);
  }
  bool try_fetch_batch(std::optional<RowBatch>& rows) override {
    rows = std::exchange(rows_, std::nullopt);
    return true;
  }
  std::uint64_t get_affected_row_count() const override { return 0; }

 private:
  std::optional<RowBatch> rows_;
  MemoryReservation memory_;
};

/// Gives the rows of the general engine the types that the lookup has described. They differ where
/// the engine holds an unconstrained numeric with a fixed precision.
class FallbackStream final : public RowStream {
 public:
  FallbackStream(std::unique_ptr<RowStream> rows, const QueryPlan& general_plan,
                 const QueryPlan& lookup_plan)
      : rows_(std::move(rows)),
        source_columns_(general_plan.get_result_columns()),
        target_columns_(lookup_plan.get_result_columns()) {}

  Task<Result<std::optional<RowBatch>>> fetch_batch() override {
    CO_ASSIGN_OR_RETURN(std::optional<RowBatch> batch, co_await rows_->fetch_batch());
    if (!batch) co_return batch;
    for (const auto& [values, source, target] :
         std::views::zip(batch->columns, source_columns_, target_columns_)) {
      if (source.type.get_physical_type() == target.type.get_physical_type() &&
          (source.type.scale == target.type.scale || target.type.is_array)) {
        continue;
      }
      if (source.type.id != TypeId::kNumeric || target.type != DataType{TypeId::kNumeric}) {
        co_return make_error(ErrorCode::kInternal, "result column \"{}\" has type {}, expected {}",
                             target.name, source.type, target.type);
      }
      auto texts = std::make_shared<ColumnVector>(PhysicalType::kBytes);
      for (std::size_t row = 0; row < values->size(); ++row)
        lookup::append_datum(*texts, lookup::load_datum(*values, row, source.type.scale),
                             target.type);
      values = std::move(texts);
    }
    co_return batch;
  }
  std::uint64_t get_affected_row_count() const override { return 0; }

 private:
  std::unique_ptr<RowStream> rows_;
  std::span<const ResultColumn> source_columns_;
  std::span<const ResultColumn> target_columns_;
};

class LookupPlan final : public QueryPlan {
 public:
  LookupPlan(const LookupPlanner::Services& services,
             std::shared_ptr<const lookup::CompiledLookup> compiled,
             std::shared_ptr<const SessionSettings> settings, bool is_explain)
      : services_(services),
        lookup_(std::move(compiled)),
        planning_settings_(std::move(settings)),
        is_explain_(is_explain) {}

  QueryKind get_kind() const override {
    return is_explain_ ? QueryKind::kExplain : QueryKind::kSelect;
  }
  const std::vector<DataType>& get_parameter_types() const override {
    return lookup_->parameter_types;
  }
  const std::vector<ResultColumn>& get_result_columns() const override {
    static const std::vector<ResultColumn> kExplainColumns = {{"QUERY PLAN", {TypeId::kText}}};
    return is_explain_ ? kExplainColumns : lookup_->columns;
  }
  const std::vector<TableDependency>& get_table_dependencies() const override {
    return lookup_->tables;
  }
  const TableDependency* get_write_target() const override { return nullptr; }
  std::size_t get_memory_size() const override {
    // The session counts a shared lookup too, which it keeps after an eviction.
    return sizeof(*this) + lookup_->get_memory_size() +
           (general_plan_ ? general_plan_->get_memory_size() : 0);
  }

  Task<StreamResult> start(const StatementContext& context,
                           std::span<const Value> parameters) override {
    static auto& lookup_count =
        get_counter("fenceline_lookups_total", "Statements that the lookup path answered");
    if (context.settings->enables_lookups && get_values_size(parameters) <= kMaxParameterSize) {
      try {
        lookup::Execution execution(lookup_->plan, context, services_.cache);
        CO_COMPLETE(execution.bind_parameters(parameters, lookup_->parameter_types));
        CO_RETURN_IF_ERROR(co_await execution.compute_rows());
        CO_COMPLETE(execution.compute_result(lookup_->columns));
        if (!lookup_->plan.tables.empty()) lookup_count.Increment();
        if (is_explain_) execution.result = execution.explain_plan();
        execution.usage.memory.shrink(execution.result_size);
        co_return std::make_unique<SingleBatchStream>(std::move(execution.result),
                                                      std::move(execution.usage.memory));
      } catch (const SqlException&) {
        static auto& fallback_count =
            get_counter("fenceline_lookup_fallbacks_total",
                        "Executions of lookups that the general engine ran");
        fallback_count.Increment();
      }
    }
    co_return co_await start_general_plan(context, parameters);
  }

 private:
  Task<StreamResult> start_general_plan(const StatementContext& context,
                                        std::span<const Value> parameters) {
    if (!general_plan_) {
      const StatementContext planning_context = context.copy_with_settings(planning_settings_);
      GeneralPlanner& planner = services_.general_planner;
      CO_ASSIGN_OR_RETURN(
          auto statement,
          co_await planner.bind_statement(lookup_->sql, lookup_->declared_types, planning_context));
      CO_ASSIGN_OR_RETURN(general_plan_,
                          co_await planner.plan_statement(std::move(statement), context));
    }
    CO_ASSIGN_OR_RETURN(auto rows, co_await general_plan_->start(context, parameters));
    co_return std::make_unique<FallbackStream>(std::move(rows), *general_plan_, *this);
  }

  const LookupPlanner::Services& services_;
  std::shared_ptr<const lookup::CompiledLookup> lookup_;
  std::shared_ptr<const SessionSettings> planning_settings_;
  bool is_explain_;
  /// Null until an execution needs it.
  std::shared_ptr<QueryPlan> general_plan_;
};

std::optional<lookup::StatementPlan> try_compile_plan(const dialect::BoundStatement& statement) {
  if (statement.kind != RelationUse::kSelect || statement.locks_rows ||
      statement.cost > kMaxStatementCost)
    return std::nullopt;
  for (const Relation* relation : statement.relations) {
    if (relation->table &&
        (relation->table->definition->sequence || selects_partition(*relation->table->definition)))
      return std::nullopt;
  }
  for (const dialect::BoundOutput& output : statement.query->get_columns()) {
    if (output.expression->type.is_array && output.expression->kind != dialect::BoundKind::kColumn)
      return std::nullopt;
  }
  try {
    return lookup::compile_plan(statement);
  } catch (const SqlException&) {
    return std::nullopt;
  }
}

}  // namespace

Task<Result<std::shared_ptr<QueryPlan>>> LookupPlanner::prepare(
    std::string_view sql, std::span<const DataType> parameter_types,
    const StatementContext& context) {
  static auto& shared_count = get_counter("fenceline_lookup_shared_plans_total",
                                          "Lookups that were prepared without compilation");
  const lookup::SharedLookupEntry entry(services_.cache.get_memory(), sql, parameter_types,
                                        context);
  if (auto shared = entry.find_lookup()) {
    shared_count.Increment();
    co_return std::make_shared<LookupPlan>(services_, std::move(shared), context.settings, false);
  }
  GeneralPlanner& general_planner = services_.general_planner;
  CO_ASSIGN_OR_RETURN(BoundStatementPointer statement,
                      co_await general_planner.bind_statement(sql, parameter_types, context));
  std::optional<lookup::StatementPlan> plan = try_compile_plan(*statement);
  if (!plan) co_return co_await general_planner.plan_statement(std::move(statement), context);
  // It does not keep `statement`, which is several times as large as `plan`.
  auto compiled = std::make_shared<const lookup::CompiledLookup>(
      std::string(sql), *std::move(plan), statement->parameter_types,
      statement->get_table_dependencies(), statement->get_result_columns(),
      context.settings->format_options, std::ranges::to<std::vector>(parameter_types));
  const bool is_explain = statement->explain_mode != ExplainMode::kNone;
  // Only the names of stored tables are resolved again.
  const auto is_stored = [](const Relation* relation) { return relation->table.has_value(); };
  if (!is_explain && std::ranges::all_of(statement->relations, is_stored))
    entry.store_lookup(compiled);
  co_return std::make_shared<LookupPlan>(services_, std::move(compiled), context.settings,
                                         is_explain);
}

}  // namespace fenceline

#include "sql/lookup/lookup_planner.h"

#include <absl/strings/match.h>

#include <ranges>

#include "catalog/catalog_snapshot.h"
#include "common/metrics.h"
#include "sql/lookup/aggregation.h"
#include "sql/lookup/lookup_execution.h"
#include "sql/query/name_resolution.h"

namespace fenceline {
namespace {

using StreamResult = Result<std::unique_ptr<RowStream>>;

class SingleBatchStream final : public RowStream {
 public:
  explicit SingleBatchStream(std::optional<RowBatch> rows) : rows_(std::move(rows)) {}

  Task<Result<std::optional<RowBatch>>> fetch_batch() override {
    co_return std::exchange(rows_, std::nullopt);
  }
  std::uint64_t get_affected_row_count() const override { return 0; }

 private:
  std::optional<RowBatch> rows_;
};

/// Gives the rows of the general engine the types that the lookup has described. They differ where
/// the engine holds an aggregate of type numeric with a fixed precision.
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
          source.type.scale == target.type.scale) {
        continue;
      }
      if (source.type.id != TypeId::kNumeric || target.type != DataType{TypeId::kNumeric}) {
        co_return make_error(ErrorCode::kInternal, "result column \"{}\" has type {}, expected {}",
                             target.name, source.type, target.type);
      }
      values = lookup::convert_to_unconstrained(*values, source.type.scale);
    }
    co_return batch;
  }
  std::uint64_t get_affected_row_count() const override { return 0; }

 private:
  std::unique_ptr<RowStream> rows_;
  std::span<const ResultColumn> source_columns_;
  std::span<const ResultColumn> target_columns_;
};

/// The parts of a plan that do not depend on how it runs.
class ReadOnlyPlan : public QueryPlan {
 public:
  QueryKind get_kind() const final { return kind_; }
  const std::vector<DataType>& get_parameter_types() const final { return parameter_types_; }
  const std::vector<ResultColumn>& get_result_columns() const final { return result_columns_; }
  const std::vector<TableDependency>& get_table_dependencies() const final { return tables_; }
  const TableDependency* get_write_target() const final { return nullptr; }

 protected:
  QueryKind kind_ = QueryKind::kSelect;
  std::vector<DataType> parameter_types_;
  std::vector<ResultColumn> result_columns_;
  std::vector<TableDependency> tables_;
};

/// Clients poll this statement, so it costs no more than a lookup.
class ReplayLsnPlan final : public ReadOnlyPlan {
 public:
  static constexpr std::string_view kStatement = "SELECT fenceline_replay_lsn()";

  ReplayLsnPlan() { result_columns_ = {{"fenceline_replay_lsn", {TypeId::kBigint}}}; }

  std::size_t get_memory_size() const override { return sizeof(*this); }

  Task<StreamResult> start(const StatementContext& context, std::span<const Value>) override {
    ColumnVector column(PhysicalType::kInteger);
    column.integers.push_back(static_cast<std::int64_t>(context.snapshot->get_lsn().value));
    co_return std::make_unique<SingleBatchStream>(make_row_batch({std::move(column)}));
  }
};

class LookupPlan final : public ReadOnlyPlan {
 public:
  LookupPlan(const LookupPlanner::Services& services, std::string_view sql, bool is_explain,
             TableDependency table, lookup::LookupQuery query)
      : services_(services), sql_(sql), query_(std::move(query)) {
    parameter_types_ = std::move(query_.parameter_types);
    result_columns_ = std::move(query_.result_columns);
    tables_.push_back(std::move(table));
    if (is_explain) {
      kind_ = QueryKind::kExplain;
      result_columns_ = {{"QUERY PLAN", {TypeId::kText}}};
    }
  }

  std::size_t get_memory_size() const override {
    // The operands and predicates take memory in proportion to their text.
    return sizeof(*this) + sql_.size() * 8 + result_columns_.size() * 64 +
           (general_plan_ ? general_plan_->get_memory_size() : 0);
  }

  Task<StreamResult> start(const StatementContext& context,
                           std::span<const Value> parameters) override {
    static auto& lookup_count =
        get_counter("fenceline_lookups_total", "Statements that the lookup path answered");
    CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, tables_.front().name));
    CO_ASSIGN_OR_RETURN(auto table, co_await load_version(context, *entry));
    const std::size_t partition_count = table->partitions.size();
    CO_ASSIGN_OR_RETURN(
        std::optional<lookup::LookupResult> result,
        co_await lookup::execute_lookup(query_, services_.cache, std::move(table), parameters,
                                        context.settings->format_options));
    if (!result) co_return co_await start_general_plan(context, parameters);
    lookup_count.Increment();
    if (kind_ == QueryKind::kExplain) result->rows = explain_result(*result, partition_count);
    co_return std::make_unique<SingleBatchStream>(std::move(result->rows));
  }

 private:
  Task<StreamResult> start_general_plan(const StatementContext& context,
                                        std::span<const Value> parameters) {
    static auto& fallback_count = get_counter("fenceline_lookup_fallbacks_total",
                                              "Executions of lookups that the general engine ran");
    fallback_count.Increment();
    if (!general_plan_) {
      CO_ASSIGN_OR_RETURN(general_plan_, co_await services_.general_planner.prepare(
                                             sql_, parameter_types_, context));
    }
    CO_ASSIGN_OR_RETURN(auto rows, co_await general_plan_->start(context, parameters));
    co_return std::make_unique<FallbackStream>(std::move(rows), *general_plan_, *this);
  }

  RowBatch explain_result(const lookup::LookupResult& result, std::size_t partition_count) const {
    ColumnVector lines(PhysicalType::kBytes);
    lines.append_bytes(fmt::format("Lookup on {}", tables_.front().name));
    lines.append_bytes(
        fmt::format("  Partitions: {} of {}", result.partition_count, partition_count));
    lines.append_bytes(fmt::format("  Row groups: {}", result.row_group_count));
    if (query_.is_grouped()) lines.append_bytes("  Aggregate");
    if (!query_.sort_keys.empty()) {
      const bool needs_sort = query_.scan_order == lookup::ScanOrder::kNeedsSort;
      lines.append_bytes(needs_sort ? "  Order: sort" : "  Order: primary key");
    }
    return make_row_batch({std::move(lines)});
  }

  const LookupPlanner::Services& services_;
  std::string sql_;
  lookup::LookupQuery query_;
  /// Null until an execution needs it.
  std::shared_ptr<QueryPlan> general_plan_;
};

}  // namespace

Task<Result<std::shared_ptr<QueryPlan>>> LookupPlanner::prepare(
    std::string_view sql, std::span<const DataType> parameter_types,
    const StatementContext& context) {
  if (parameter_types.empty() && absl::EqualsIgnoreCase(sql, ReplayLsnPlan::kStatement)) {
    co_return std::make_shared<ReplayLsnPlan>();
  }
  std::optional<lookup::SelectSyntax> select = lookup::parse_select(sql);
  // A view of pg_catalog hides a table of the same name.
  if (!select || select->table.name.starts_with("pg_")) co_return nullptr;
  const TableEntry* entry = find_table(context, select->table);
  if (entry == nullptr || is_system_schema(entry->name.schema)) co_return nullptr;
  CO_ASSIGN_OR_RETURN(const auto table, co_await load_version(context, *entry));
  std::optional<lookup::LookupQuery> query = lookup::bind_lookup(
      *select, *table->definition, parameter_types, context.settings->format_options);
  if (!query) co_return nullptr;
  co_return std::make_shared<LookupPlan>(
      services_, sql, select->is_explain,
      TableDependency{std::move(select->table), entry->id, table->definition}, *std::move(query));
}

}  // namespace fenceline

#include "transaction_simulator/planner.h"

#include "catalog/catalog.h"
#include "sql/engine/buffered_stream.h"
#include "sql/engine/write/conflicting_rows.h"
#include "sql/engine/write/row_locking.h"
#include "sql/engine/write/row_modification.h"
#include "sql/query/name_resolution.h"
#include "transaction_simulator/table_reading.h"

namespace fenceline::transaction_simulator {
namespace {

constexpr DataType kBigint{TypeId::kBigint};

/// Returns the rows that DuckDB would produce for `statement`; see `modify_rows`.
std::vector<std::vector<Value>> evaluate_statement(const Statement& statement,
                                                   const std::vector<StoredRow>& stored_rows) {
  using enum StatementKind;
  std::vector<std::vector<Value>> rows;
  for (const auto& [id, key, value] : stored_rows) {
    if (statement.kind == kSelect) rows.push_back({key, value});
    if (statement.kind == kSelectForUpdate) rows.push_back({key, value, std::int64_t{0}, id});
    if (key != statement.key) continue;
    if (statement.kind == kUpdate) rows.push_back({id, key, value + statement.value});
    if (statement.kind == kUpdateKey) rows.push_back({id, statement.get_new_key(), value});
    if (statement.kind == kDelete) rows.push_back({id});
    if (statement.kind == kInsertIfAbsent) return {};
  }
  if (statement.kind == kInsert || statement.kind == kInsertIfAbsent)
    rows.push_back({statement.key, statement.value});
  return rows;
}

class Plan final : public QueryPlan {
 public:
  Plan(StatementKind kind, TableDependency table, Defect defect)
      : kind_(kind), tables_{std::move(table)}, defect_(defect) {
    if (kind <= StatementKind::kSelectForUpdate) {
      result_columns_ = {{"k", kBigint}, {"v", kBigint}};
    } else {
      parameter_types_ = {kBigint, kBigint};
    }
  }

  QueryKind get_kind() const override {
    if (kind_ <= StatementKind::kSelectForUpdate) return QueryKind::kSelect;
    if (kind_ == StatementKind::kUpdate) return QueryKind::kUpdate;
    return kind_ == StatementKind::kDelete ? QueryKind::kDelete : QueryKind::kInsert;
  }
  const std::vector<DataType>& get_parameter_types() const override { return parameter_types_; }
  const std::vector<ResultColumn>& get_result_columns() const override { return result_columns_; }
  const std::vector<TableDependency>& get_table_dependencies() const override { return tables_; }
  const TableDependency* get_write_target() const override {
    return kind_ == StatementKind::kSelect ? nullptr : tables_.data();
  }
  bool is_blind_insert() const override { return kind_ == StatementKind::kInsert; }
  std::size_t get_memory_size() const override { return sizeof(*this); }

  Task<Result<std::unique_ptr<RowStream>>> start(const StatementContext& context,
                                                 std::span<const Value> parameters) override {
    Statement statement{kind_};
    if (!parameters.empty()) {
      statement.key = std::get<std::int64_t>(parameters[0]);
      statement.value = std::get<std::int64_t>(parameters[1]);
    }
    std::vector<StoredRow> stored_rows;
    if (!is_blind_insert()) {
      CO_ASSIGN_OR_RETURN(stored_rows, co_await read_rows(context));
    }
    if (defect_ == Defect::kReadsCommittedTarget && kind_ == StatementKind::kUpdate)
      CO_RETURN_IF_ERROR(co_await substitute_committed_values(context, stored_rows));
    auto source = std::make_unique<BufferedStream>();
    if (const auto rows = evaluate_statement(statement, stored_rows); !rows.empty())
      source->batches.push_back(make_row_batch(std::vector(rows[0].size(), kBigint), rows));
    if (kind_ == StatementKind::kSelect) co_return source;
    if (kind_ == StatementKind::kSelectForUpdate) {
      const LockingQuery query = [&](auto) {
        return make_ready_task<Result<std::unique_ptr<RowStream>>>(std::move(source));
      };
      // Without `is_row_local`, a restart returns all rows of its snapshot, as the model does.
      co_return co_await lock_selected_rows(*this, LockingSource(), query, context);
    }
    const bool has_row_ids = kind_ >= StatementKind::kUpdate;
    ChangeSource description{.has_row_ids = has_row_ids, .is_row_local = has_row_ids};
    if (kind_ == StatementKind::kInsertIfAbsent) {
      description.conflicting_rows = std::make_shared<ConflictingRows>();
      const auto row = std::ranges::find(stored_rows, statement.key, &StoredRow::key);
      if (row != stored_rows.end())
        CO_RETURN_IF_ERROR(description.conflicting_rows->add_row(row->id));
    }
    co_return co_await modify_rows(*this, description, *source, context);
  }

 private:
  Task<Result<std::vector<StoredRow>>> read_rows(const StatementContext& context) const {
    CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, tables_[0].name));
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    co_return co_await read_table_rows(context.catalog->make_reader(nullptr), version);
  }

  Task<Status> substitute_committed_values(StatementContext context,
                                           std::vector<StoredRow>& rows) const {
    context.transaction = nullptr;
    CO_ASSIGN_OR_RETURN(const auto committed_rows, co_await read_rows(context));
    for (const StoredRow& committed : committed_rows) {
      const auto row = std::ranges::find(rows, committed.key, &StoredRow::key);
      if (row != rows.end()) row->value = committed.value;
    }
    co_return Status();
  }

  const StatementKind kind_;
  const std::vector<TableDependency> tables_;
  const Defect defect_;
  std::vector<DataType> parameter_types_;
  std::vector<ResultColumn> result_columns_;
};

}  // namespace

Planner::Planner(const Environment& environment) : environment_(environment) {
  for (std::size_t table_index = 0; table_index < kTableCount; ++table_index) {
    for (std::uint8_t kind = 0; StatementKind{kind} <= StatementKind::kDelete; ++kind) {
      const Statement statement{StatementKind{kind}, table_index};
      statements_[statement.format_sql()[0]] = statement;
    }
  }
}

Task<Result<std::shared_ptr<QueryPlan>>> Planner::prepare(std::string_view sql,
                                                          std::span<const DataType>,
                                                          const StatementContext& context) {
  const Statement& statement = statements_.at(std::string(sql));
  const TableName name{"", format_table_name(statement.table_index)};
  CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, name));
  CO_ASSIGN_OR_RETURN(const auto table, co_await load_version(context, *entry));
  co_return std::make_shared<Plan>(
      statement.kind, TableDependency{name, entry->id, table->definition}, environment_.defect);
}

}  // namespace fenceline::transaction_simulator

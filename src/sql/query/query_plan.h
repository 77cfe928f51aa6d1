#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/task.h"
#include "schema/column_vector.h"
#include "schema/result_column.h"
#include "schema/table_definition.h"
#include "sql/query/statement_context.h"
#include "sql/query/table_name.h"

namespace fenceline {

namespace dialect {
struct BoundStatement;
}

/// A stored table that a plan reads or writes.
struct TableDependency {
  TableName name;
  TableId id;
  std::shared_ptr<const TableDefinition> definition;
  /// The `Privilege` flags that the statement needs. The session checks them.
  std::uint8_t privileges = kSelectPrivilege;
  /// The role that needs them instead of the current one, because its view reads the table.
  std::optional<UserId> view_owner;
  /// Whether it is a FROM item, unlike the target of a row change.
  bool is_from_item = false;
};

/// The memory of the values of a statement's parameters.
inline std::size_t get_values_size(std::span<const Value> values) {
  std::size_t size = values.size() * sizeof(Value);
  for (const Value& value : values) {
    if (const auto* bytes = std::get_if<std::string>(&value)) size += bytes->size();
  }
  return size;
}

/// Selects the command tag.
enum class QueryKind : std::uint8_t { kSelect, kInsert, kUpdate, kDelete, kMerge, kExplain };

/// One execution of a plan. Used from the session's thread. Destroying it, which happens only
/// while no call is in progress, abandons the execution.
class RowStream {
 public:
  virtual ~RowStream() = default;

  /// Returns at least one row, or nothing at the end. A statement that writes has applied all its
  /// changes to the transaction when the first call returns.
  virtual Task<Result<std::optional<RowBatch>>> fetch_batch() = 0;
  /// Returns false, or else assigns the result of `fetch_batch` to `rows` without a coroutine.
  virtual bool try_fetch_batch(std::optional<RowBatch>& /*rows*/) { return false; }
  /// Reports that the client has received `row_count` further rows. The end of the stream implies
  /// that for all rows.
  virtual void confirm_rows(std::size_t /*row_count*/) {}

  /// The number of rows inserted, updated or deleted. Valid after the first `fetch_batch`.
  virtual std::uint64_t get_affected_row_count() const = 0;
};

/// An executable SELECT, VALUES, INSERT, UPDATE, DELETE, MERGE or EXPLAIN. Used from one session's
/// thread.
///
/// The session starts it for as long as each dependency's name resolves to the same table with an
/// equal `TableDefinition`, and search_path and the time zone are unchanged. A plan must therefore
/// take partitions, rows and all other state from the context of each execution.
class QueryPlan {
 public:
  virtual ~QueryPlan() = default;

  virtual QueryKind get_kind() const = 0;
  virtual const std::vector<DataType>& get_parameter_types() const = 0;
  /// Empty if the statement returns no rows.
  virtual const std::vector<ResultColumn>& get_result_columns() const = 0;
  virtual const std::vector<TableDependency>& get_table_dependencies() const = 0;
  /// The dependency that the statement changes or, with FOR UPDATE, only locks; or null.
  virtual const TableDependency* get_write_target() const = 0;
  /// Whether it inserts rows that depend on no stored row.
  virtual bool is_blind_insert() const { return false; }
  /// Whether a system view or a catalog function can show tables that are not its dependencies.
  virtual bool reads_catalog() const { return false; }
  /// Whether it is a SELECT that calls a volatile function, which can change the session.
  virtual bool is_volatile() const { return false; }
  /// Whether its select list has a set-returning call.
  virtual bool has_set_returning_call() const { return false; }
  /// An estimate, which bounds the plan cache.
  virtual std::size_t get_memory_size() const = 0;

  /// `parameters` have the types of `get_parameter_types`. The plan, `context` and `parameters`
  /// outlive the stream. Several streams of one plan may be open. This call takes the
  /// version of every table; the table that the statement writes is locked.
  virtual Task<Result<std::unique_ptr<RowStream>>> start(const StatementContext& context,
                                                         std::span<const Value> parameters) = 0;
};

using BoundStatementPointer = std::shared_ptr<const dialect::BoundStatement>;

/// Thread-safe.
class QueryPlanner {
 public:
  virtual ~QueryPlanner() = default;

  /// Plans the single statement `sql`. Infers the parameter types that are kUnknown or missing.
  virtual Task<Result<std::shared_ptr<QueryPlan>>> prepare(
      std::string_view sql, std::span<const DataType> parameter_types,
      const StatementContext& context) = 0;

  /// Only parses and binds the single statement `sql`.
  virtual Task<Result<BoundStatementPointer>> bind_statement(std::string_view /*sql*/,
                                                             const StatementContext& /*context*/) {
    co_return make_error(ErrorCode::kFeatureNotSupported, "this planner has no binder");
  }

  /// Parses the single statement `sql`, and resolves no name.
  virtual Task<Status> check_syntax(std::string_view /*sql*/,
                                    const Interruption* /*interruption*/) {
    co_return Status();
  }
};

/// The steps of planning that accept every statement. Each leaves the calling thread if the
/// statement is costly. Thread-safe.
class GeneralPlanner {
 public:
  virtual ~GeneralPlanner() = default;

  /// As in `QueryPlanner`.
  virtual Task<Status> check_syntax(std::string_view sql, const Interruption* interruption) = 0;

  /// Parses and binds the single statement `sql`, and loads the definitions of its tables.
  virtual Task<Result<BoundStatementPointer>> bind_statement(
      std::string_view sql, std::span<const DataType> parameter_types,
      const StatementContext& context) = 0;

  /// A result column that is an unconstrained numeric in `statement` may have a precision in the
  /// plan.
  virtual Task<Result<std::shared_ptr<QueryPlan>>> plan_statement(
      BoundStatementPointer statement, const StatementContext& context) = 0;
};

}  // namespace fenceline

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "schema/text_format.h"
#include "sql/query/query_plan.h"

/// What the binder knows of the database: its relations and functions.
namespace fenceline {

namespace dialect {
struct ScalarKernel;
}

/// The views are valid for the lifetime of their `Relation`.
struct RelationColumn {
  std::string_view name;
  DataType type;
  /// The PostgreSQL expression that INSERT and `SET column = DEFAULT` store; empty for NULL.
  std::string_view default_expression;
  bool is_in_primary_key = false;
};

/// A table or a system view.
struct Relation {
  /// A DuckDB FROM item without an alias, such as a table function call. It yields `columns` in
  /// order, with the types of `to_duckdb_type`. The target of a row change also has the BIGINT
  /// column or virtual column `rowid`.
  std::string duckdb_sql;
  std::vector<RelationColumn> columns;
  /// Set for a stored table or view, whose definition has `columns` in the same order.
  std::optional<TableDependency> table;
  /// Set for a system view.
  const QualifiedName* view_name = nullptr;
  /// If not empty, the SELECT that defines the relation, which is bound in its place.
  std::string view_query;
  /// The value of the column `tableoid`, which only a catalog with a fixed OID has, or 0.
  std::uint32_t catalog_oid = 0;
  /// The schema that has it. Empty for checked rows.
  std::string schema;
};

/// kMerge is only the kind of a statement, whose target is resolved for each of its actions.
enum class RelationUse : std::uint8_t { kSelect, kInsert, kUpdate, kDelete, kMerge };

enum class ExplainMode : std::uint8_t { kNone, kPlan, kAnalyze };

/// A sequence that a statement names by a literal.
struct SequenceReference {
  std::string name;
  /// The default of an identity column needs no privilege.
  bool is_identity = false;
  /// Whether the call runs exactly once for each row of the result, in their order.
  bool runs_for_each_row = false;
};

/// One overload of a scalar function.
struct FunctionSignature {
  std::string name;
  std::vector<DataType> argument_types;
  DataType result_type;
  /// A DuckDB expression of type `to_duckdb_type(result_type)`, in which {0}, {1}, ... stand for
  /// the arguments.
  std::string duckdb_sql;
  /// The implementation, which lives as long as the process. Null if only DuckDB has one.
  const dialect::ScalarKernel* kernel = nullptr;
  /// Whether it reads the objects of the system catalogs, which the executor must then load.
  bool reads_catalog = false;
};

/// The bound on `BoundStatement::cost`. A unit is one node, or one step of comparable time.
inline constexpr std::size_t kMaxBindingCost = std::size_t{1} << 24;

struct BindingContext {
  /// Called for each table reference that is not a WITH query. `schema` is empty if the name is
  /// unqualified. A write target whose columns the statement reads is also resolved with kSelect,
  /// and the table that FOR UPDATE locks with kUpdate.
  std::function<Result<Relation>(const std::string& schema, const std::string& name, RelationUse)>
      resolve_relation;
  /// Extends the allowlist, and must outlive the bound tree. CURRENT_USER and the like call the
  /// function of that name, and so does a cast to an OID alias type, such as `regclass`.
  std::span<const FunctionSignature> additional_functions;
  /// The types that the client declared. Missing and kUnknown ones are inferred.
  std::span<const DataType> parameter_types;
  /// The settings with which literals are read. Those of later executions do not change them.
  FormatOptions format_options;
  /// Binding fails with kStatementTooComplex once its cost exceeds this.
  std::size_t max_cost = kMaxBindingCost;
  /// Like `resolve_relation`, for a name with an AS OF clause. May be empty.
  std::function<Result<Relation>(TableName)> resolve_past_relation;
  /// Returns the relation of an enum type or a domain. May be empty.
  std::function<Result<TableDependency>(TableName)> resolve_user_type;
  /// Whether to fill in `BoundStatement::names`.
  bool records_names = false;
};

}  // namespace fenceline

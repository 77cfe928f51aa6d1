#pragma once

#include <algorithm>
#include <concepts>
#include <initializer_list>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/scan_constraint.h"
#include "common/memory_budget.h"
#include "schema/object_identifier.h"
#include "sql/dialect/statement_translation.h"
#include "sql/engine/query_engine.h"

/// The relations of the schemas fenceline, pg_catalog and information_schema.
namespace fenceline {

struct ExecutionState;
struct PartitionRelation;
class ViewRows;

using PartitionRowFunction = void (*)(const ExecutionState&, const PartitionRelation&, ViewRows&);

/// What can change the rows of a view: any statement, or only DDL.
enum class RowLifetime : std::uint8_t { kStatement, kDefinitions };

/// A relation whose rows are computed when a statement starts, or are the result of a query.
struct SystemView {
  QualifiedName name;
  /// PostgreSQL's OID of this relation, or 0.
  Oid oid = 0;
  std::vector<ResultColumn> columns;
  /// For each column, its value in the rows that do not set it.
  std::vector<Value> default_values;
  /// Null if the view has no rows, or has a `query`.
  void (*add_rows)(const ExecutionState&, ViewRows&) = nullptr;
  /// Optional. A scan calls it for each partition table and each index of one, after those rows.
  PartitionRowFunction add_partition_rows = nullptr;
  /// Whether `add_rows` reads `ExecutionState::objects`.
  bool needs_catalog_objects = true;
  /// A SELECT that reads only system views.
  std::string query;
  RowLifetime lifetime = RowLifetime::kStatement;
  /// Optional, with `RowLifetime::kDefinitions`. Replaces the columns that any commit can change.
  void (*update_rows)(const ExecutionState&, const SystemView&, RowBatch&) = nullptr;
};

/// Collects the rows of one view.
class ViewRows {
 public:
  struct Field {
    Field(std::string_view field_name, Value field_value)
        : name(field_name), value(std::move(field_value)) {}
    Field(std::string_view field_name, std::integral auto number)
        : Field(field_name, Value(static_cast<std::int64_t>(number))) {}

    std::string_view name;
    Value value;
  };

  explicit ViewRows(const SystemView& view);
  /// Keeps only the columns `column_indexes`, in that order.
  ViewRows(const SystemView& view, std::vector<std::size_t> column_indexes);

  /// Both arguments must outlive this object.
  void add_constraint(std::string_view column, const ColumnConstraint& constraint) {
    constraints_.emplace_back(column, &constraint);
  }
  /// These two let the caller skip the rows and the values that the statement would not use.
  template <typename T>
  bool admits(std::string_view column, const T& value) const {
    const auto entry = std::ranges::find(constraints_, column, &NamedConstraint::first);
    return entry == constraints_.end() ||
           entry->second->contains(encode_key_value(Field(column, value).value));
  }
  bool has_column(std::string_view column) const;

  /// The other columns get their default values. Has no effect once `get_status` is an error.
  void add_row(std::initializer_list<Field> fields);
  std::size_t get_row_count() const { return row_count_; }
  std::size_t get_byte_count() const { return byte_count_; }
  /// Errors: kOutOfMemory if the rows exceed the budget.
  const Status& get_status() const { return status_; }
  RowBatch take_rows() &&;

 private:
  using NamedConstraint = std::pair<std::string_view, const ColumnConstraint*>;

  const SystemView& view_;
  std::vector<std::size_t> column_indexes_;
  std::vector<NamedConstraint> constraints_;
  std::vector<ColumnVector> columns_;
  std::size_t row_count_ = 0;
  std::size_t byte_count_ = 0;
  MemoryReservation memory_{"a system view"};
  Status status_;
};

/// `columns` has the form "name type, name type=default, ...". Without a declared default, it is 0
/// or false for a type that is held as an integer, and NULL otherwise; "=null" makes it NULL.
SystemView declare_view(QualifiedName name, Oid oid, std::string_view columns,
                        void (*add_rows)(const ExecutionState&, ViewRows&) = nullptr,
                        PartitionRowFunction add_partition_rows = nullptr);

const std::vector<SystemView>& get_system_views();
/// An unqualified `name` is searched in pg_catalog. Returns null if there is no such view.
const SystemView* find_system_view(const TableName& name);

/// Leaves `Relation::duckdb_sql` empty.
Relation describe_view(const SystemView& view);

// The declarations, in catalog/.
std::vector<SystemView> declare_fenceline_views();
std::vector<SystemView> declare_relation_catalogs();
std::vector<SystemView> declare_constraint_catalogs();
std::vector<SystemView> declare_sequence_catalogs();
std::vector<SystemView> declare_type_catalogs();
std::vector<SystemView> declare_dependency_catalogs();
std::vector<SystemView> declare_server_catalogs();
std::vector<SystemView> declare_progress_views();
std::vector<SystemView> declare_empty_catalogs();
/// Their columns are not set.
std::vector<SystemView> declare_derived_views();

}  // namespace fenceline

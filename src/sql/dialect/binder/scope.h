#pragma once

#include <utility>
#include <vector>

#include "sql/dialect/binder/binder.h"

namespace fenceline::dialect {

inline constexpr std::size_t kMaxResultColumnCount = 1664;

/// Whether `value` reads one column of a FROM item or of a group.
inline bool is_column(Bound value) {
  return value->kind == BoundKind::kColumn || value->kind == BoundKind::kGroupKey;
}

struct ScopeColumn {
  std::string_view name;
  Bound value = nullptr;
  bool is_in_primary_key = false;
};

/// The names of a FROM item, or of the result of a join.
struct ScopeTable {
  /// Empty if no qualifier can refer to it.
  std::string_view name;
  std::span<ScopeColumn> columns;
  /// False for the input of a join, whose columns need a qualifier.
  bool has_visible_columns = true;
  /// Whether an outer join can replace its row with NULL.
  bool is_nullable = false;
  bool is_read = false;
  /// For a function with one column, whose name denotes that value instead of a row.
  bool is_scalar = false;
  /// For a function whose column PostgreSQL names `value`. `name.name` also denotes that column,
  /// because the views of release 3, and so their dumps, read it by that name.
  bool has_value_column = false;
  /// May be null. A whole row has the names of its columns, despite column aliases.
  const Relation* relation = nullptr;
  /// Null unless `schema.name` can refer to this item.
  const Relation* unaliased_relation = nullptr;
  /// Null unless this is a table in FROM. See `add_presence_column`.
  BoundFrom* table_item = nullptr;
};
using ScopeTables = absl::InlinedVector<ScopeTable*, 4>;

/// A query that WITH has named.
struct NamedQuery {
  std::string_view name;
  BoundCommonTable* table = nullptr;
  /// Only their names and types matter. Absent while the first input of a recursive query is bound.
  std::optional<std::vector<BoundOutput>> columns;
};

/// Where an expression is. The clauses up to kWindow are evaluated after grouping.
enum class Clause : std::uint8_t {
  kSelectList,
  kHaving,
  kWindow,
  kAggregate,
  kFrom,
  kWhere,
  kGroupBy,
  kLimit,
  kValues,
  kRowChange,
};

std::string_view format_as(Clause clause);

/// The names that one query level defines.
struct Scope {
  Scope make_child(std::span<ScopeTable* const> child_tables = {},
                   Clause child_clause = Clause::kFrom) {
    return {binder, this, query, {child_tables.begin(), child_tables.end()}, child_clause};
  }

  /// Throws kUndefinedColumn, kAmbiguousColumn or kUndefinedTable.
  Bound resolve_column(const Expression& reference);
  /// Returns the `whole_row` that `t` or `t.*` denotes, or null for any other expression.
  Bound resolve_whole_row(const Expression& reference);
  /// Whether a FROM item of this level has the column `name`.
  bool has_column(std::string_view name) const;
  /// Returns the columns of `*` or `table.*`, and the scope that defines them.
  std::pair<std::vector<ScopeColumn>, Scope*> expand_star(const Expression& star);
  /// Reads a column of `owner`, which is this scope or one around it, after its grouping.
  Bound use_column(Scope& owner, const ScopeColumn& column, std::uint32_t position);
  /// Whether some grouping set omits `query->group_keys[index]`.
  bool is_omitted_key(std::uint32_t index) const {
    return index < key_set_counts.size() && key_set_counts[index] < query->grouping_sets.size();
  }
  /// Returns the kGroupKey that equals `value`, or null.
  Bound find_group_key(Bound value);
  /// Records those of `columns` that are outside `query`.
  void add_outer_references(std::span<const Bound> columns);
  NamedQuery* find_named_query(std::string_view name);
  /// Counts the levels, from this one outward, that a subquery within it may be correlated with.
  std::size_t count_enclosing_levels() const;

  Binder& binder;
  Scope* parent = nullptr;
  /// The innermost query, or null.
  BoundQuery* query = nullptr;
  ScopeTables tables;
  Clause clause = Clause::kFrom;
  std::vector<NamedQuery*> named_queries;
  std::span<const Window> windows;
  /// The OVER clauses, which the inference of parameter types binds after all other clauses.
  std::vector<const Window*> deferred_windows;
  /// The error to report if this level turns out to be grouped: the name and the position of a
  /// column that GROUP BY does not determine.
  std::optional<std::pair<std::string_view, std::uint32_t>> ungrouped_column;
  /// The columns of the tables whose whole primary key GROUP BY lists.
  std::vector<Bound> dependent_columns;
  /// For each listed key, its syntax and the number of grouping sets that contain it.
  std::vector<const Expression*> key_syntax;
  std::vector<std::size_t> key_set_counts;
  /// Whether GROUP BY has ROLLUP, CUBE or GROUPING SETS.
  bool has_grouping_set_syntax = false;
};

/// Sets the clause of a scope for its lifetime.
class ClauseGuard {
 public:
  ClauseGuard(Scope& scope, Clause clause)
      : scope_(scope), previous_(std::exchange(scope.clause, clause)) {}
  ClauseGuard(const ClauseGuard&) = delete;
  ~ClauseGuard() { scope_.clause = previous_; }

 private:
  Scope& scope_;
  Clause previous_;
};

}  // namespace fenceline::dialect

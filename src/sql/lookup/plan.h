#pragma once

#include <variant>
#include <vector>

#include "catalog/lookup_reader.h"
#include "sql/lookup/expression.h"

/// A key-driven plan. Each step processes all its rows at once, so that their reads are concurrent.
/// A nested plan likewise runs once for all the rows around it, which are its inputs.
namespace fenceline::lookup {

struct Plan;

struct SortKey {
  Expression expression;
  bool is_descending = false;
  bool has_nulls_first = false;
};

/// Requires `column comparison operand` for any of `operands`, each of which may be an array; or,
/// if `is_row`, compares the primary key's columns from `column` on with the row of `operands`.
struct KeyCondition {
  const ColumnDefinition* column = nullptr;
  Comparison comparison = Comparison::kEqual;
  bool is_row = false;
  /// If true, the operands are timestamps and `column` is a date, which they bound in any time
  /// zone.
  bool has_timestamps = false;
  std::vector<Expression> operands;
};

/// Extends each row with the rows of a table that satisfy `conditions`.
struct TableAccess {
  SourceId source = 0;
  /// An index in `StatementPlan::tables`.
  std::size_t table_index = 0;
  std::vector<KeyCondition> conditions;
  /// The operands that depend on the row. Rows with equal values share one scan.
  std::vector<SortKey> variables;
  /// If set, the last variable is the operand of this equality, and one scan reads the matches of
  /// many values of it, which `join_column` then tells apart.
  std::optional<std::size_t> join_condition;
  Expression join_column;
  /// Whether it reads only as many rows as the limit of its plan turns out to need.
  bool is_limited = false;
  bool is_backward = false;
  LookupOrder order;
  /// Whether its order replaces a sort.
  bool is_ordered = false;
  /// Empty, or one for each of its columns. Those are then followed by the weights, or by null.
  std::vector<TotalRole> total_roles;
};

struct Filter {
  Expression condition;
};

/// Replaces each row with its extensions by all `plans`. If `is_outer`, a row without any remains.
struct Branches {
  std::vector<Plan> plans;
  bool is_outer = false;
};

/// Extends each row with the outputs of the rows of `plans`, as `source`.
struct Subquery {
  enum class Kind : std::uint8_t {
    kJoin,    ///< With every row
    kScalar,  ///< With the only row, if there is one
    kAny,     ///< With one row, for which `test` is true if possible, and else NULL if possible
    kAll,     ///< Likewise, for which `test` is false if possible
  };

  Kind kind = Kind::kJoin;
  SourceId source = 0;
  std::vector<Plan> plans;
  /// The outer columns that `plans` read. Rows with identical values share one result.
  std::vector<SortKey> variables;
  Expression test;
};

/// Extends each row with each element of `array` and its ordinal.
struct Unnest {
  SourceId source = 0;
  Expression array;
};

struct Aggregate {
  enum class Function : std::uint8_t { kCount, kSum, kAverage, kMinimum, kMaximum, kConcatenation };

  Function function = Function::kCount;
  /// Empty for count(*).
  std::vector<Expression> arguments;
  std::optional<Expression> filter;
  bool is_distinct = false;
};

/// Groups rows by the first `group_key_count` of `keys`; the others order a group. `source` has
/// those keys and then `aggregates`.
struct Aggregation {
  /// Except for kGroups, it extends each row with the aggregates of its group up to that position.
  enum class Frame : std::uint8_t { kGroups, kUntilEnd, kUntilLastPeer, kUntilRow };

  Frame frame = Frame::kGroups;
  SourceId source = 0;
  std::vector<SortKey> keys;
  std::size_t group_key_count = 0;
  std::vector<Aggregate> aggregates;
  /// The number of stored rows that a row stands for, if owners may have merged them.
  std::optional<Expression> weight;
};

struct Sort {
  std::vector<SortKey> keys;
  /// The leading keys by which a limited access has ordered the rows already.
  std::size_t ordered_key_count = 0;
  /// If true, it keeps the order, and only the first of the rows with equal keys.
  bool removes_duplicates = false;
};

using Step = std::variant<TableAccess, Filter, Branches, Subquery, Unnest, Aggregation, Sort>;

/// The fields are in the order of their evaluation. They apply to each input separately.
struct Plan {
  std::vector<Step> steps;
  /// Constants.
  std::optional<Expression> offset;
  std::optional<Expression> limit;
  /// The subqueries that only `outputs` need.
  std::vector<Step> output_steps;
  std::vector<Expression> outputs;
  /// A limited access first reads this many rows for each row of the limit. 0 if there is none.
  std::size_t read_factor = 0;
};

struct StatementPlan {
  Plan root;
  /// One for each `TableAccess`.
  std::vector<TableDependency> tables;
  /// By source, for tables: the columns that the statement reads.
  std::vector<std::vector<ColumnId>> scan_columns;
  /// In the order of their evaluation, which precedes that of `root`.
  std::vector<Expression> constants;
  /// An estimate.
  std::size_t memory_size = 0;
};

/// `statement` is a SELECT, and the plan does not refer to it. Declines unless a key, an index or a
/// limit bounds each table access, and `Expression` has each function.
StatementPlan compile_plan(const dialect::BoundStatement& statement);

}  // namespace fenceline::lookup

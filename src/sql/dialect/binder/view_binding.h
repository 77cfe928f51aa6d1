#pragma once

#include <map>
#include <set>

#include "sql/dialect/binder/scope.h"

namespace fenceline::dialect {

/// Where the text of a statement depends on the names and columns of relations. It disregards the
/// queries of views. Each key is a position in the text.
struct RecordedNames {
  struct Table {
    const BoundFrom* from = nullptr;
    const Relation* relation = nullptr;
    std::string name;
    /// Empty if the FROM item has none.
    std::string alias;
    /// After the column aliases.
    std::vector<std::string> column_names;
  };

  /// A join with an alias.
  struct Join {
    struct Column {
      Bound value = nullptr;
      /// A select item that reads the column from the inputs, and names it as the alias does.
      std::string select_item;
    };

    const BoundFrom* from = nullptr;
    /// The query whose FROM has the join. Null in a row change.
    const BoundQuery* query = nullptr;
    std::string alias;
    std::vector<Column> columns;
  };

  /// The implicit conversions of one expression, which has several as the operand of BETWEEN.
  struct Conversion {
    DataType source;
    std::vector<DataType> targets;

    friend bool operator==(const Conversion&, const Conversion&) = default;
  };

  void record_table(const FromItem& item, const BoundFrom& from, const Relation& relation,
                    const ScopeTable& table);
  /// `inputs` has the tables within the join. `columns` are those of the join before its aliases.
  void record_join(const FromItem& item, const BoundFrom& from, const Scope& inputs,
                   std::span<const ScopeColumn> columns);
  /// `owner` defines `columns`.
  void record_star(const Expression& star, const Scope& owner,
                   std::span<const ScopeColumn> columns);
  void record_read(Bound value);
  /// Disregards what PostgreSQL does without a cast: a change of precision or length, and the
  /// mixing of types for which it has operators, such as integer and bigint.
  void record_conversion(Bound value, const DataType& target);

  std::map<std::uint32_t, Table> tables;
  std::map<std::uint32_t, Join> joins;
  /// The select list that each `*` stands for.
  std::map<std::uint32_t, std::string> stars;
  /// The alias, which may be empty, of each function in FROM whose column is implicitly `value`.
  std::map<std::uint32_t, std::string> value_functions;
  std::set<std::pair<SourceId, std::uint32_t>> read_columns;
  /// The relations whose whole row is read. That adds nothing to `read_columns`.
  std::set<SourceId> whole_row_sources;
  /// The tables whose primary key determines a column that GROUP BY does not list.
  std::set<SourceId> grouped_sources;
  std::map<std::uint32_t, Conversion> conversions;
};

/// Binds the query of the system view or stored view `relation`, which `item` names.
const BoundQuery* bind_view_query(Binder& binder, const Relation& relation, const FromItem& item);

}  // namespace fenceline::dialect

#pragma once

#include <span>

#include "schema/table_definition.h"

/// Invariant: the text of a view denotes the tables and columns that it denoted at its creation,
/// whatever has been renamed or added since. Statements bind the same text that catalogs show.
namespace fenceline {

/// The present state of a `ViewSource`.
struct SourceRelation {
  /// As in SQL.
  std::string name;
  std::shared_ptr<const TableDefinition> definition;
};

/// Returns the query of `view`. `relations` correspond to its sources. A source without an alias is
/// a string with the relation's name.
std::string format_view_query(const ViewDefinition& view,
                              std::span<const SourceRelation> relations);

/// Returns the indexes of the sources that keep exactly their former columns, because the column
/// aliases or the whole row of a join around them depend on those.
std::vector<std::size_t> list_fixed_join_sources(const ViewDefinition& view);

}  // namespace fenceline

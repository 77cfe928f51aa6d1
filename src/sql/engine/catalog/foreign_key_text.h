#pragma once

#include "sql/engine/catalog/catalog_objects.h"

namespace fenceline {

/// Returns null for another kind of constraint.
const ForeignKeyDefinition* find_foreign_key(const CatalogConstraint& constraint);

/// Returns the OID of the unique index that `key` depends on.
Oid get_referenced_index(const CatalogObjects& objects, const ForeignKeyDefinition& key);

/// Returns the result of pg_get_constraintdef() for `key` of `table`.
std::string format_foreign_key(const CatalogObjects& objects, const TableDefinition& table,
                               const ForeignKeyDefinition& key);

}  // namespace fenceline

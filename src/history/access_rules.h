#pragma once

#include "schema/table_definition.h"

namespace fenceline {

/// Copies every field that decides who may use a table. A former version, whether it is read or
/// restored, gets those of today.
inline void copy_access_rules(const TableDefinition& source, TableDefinition& target) {
  target.owner = source.owner;
  target.grants = source.grants;
}

}  // namespace fenceline

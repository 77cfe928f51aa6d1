#pragma once

#include <cstddef>

#include "schema/table_definition.h"

namespace fenceline {

/// Each server decodes a whole definition for each version of its table.
inline constexpr std::size_t kMaxDefinitionSize = 64 << 20;

/// The bytes of `definition` in memory, with the user type that it declares. Many tables can share
/// the type of a column, so that counts only from 128 KiB on.
std::size_t get_memory_size(const TableDefinition& definition);

/// The same with a copy of its user type for each column, as a table version stores them.
std::size_t get_expanded_size(const TableDefinition& definition);
std::size_t get_expanded_size(const UserType& type);

}  // namespace fenceline

#pragma once

#include <cstddef>

#include "sql/session/prepared_statement.h"

/// A pooler shares one named statement between its clients, and never parses it again. After a
/// migration, Describe gives new clients the current parameter types, while others still encode
/// former ones. A binary value does not name its type, but it has a size.
///
/// Invariant: an outdated statement accepts a binary value only if no other type that the parameter
/// has had in this process has values of the same size. A client can describe on one connection and
/// bind on another, so the types of all connections count. All functions are thread-safe.
namespace fenceline {

/// Follows the Parse of a named statement, from which a client can learn its parameter types.
void record_parsed_types(const PreparedStatement& statement);

/// Precedes the description of `statement` with the parameter types of `current`. Returns false if
/// Bind could not accept values of those types. The client must then receive those of `statement`.
[[nodiscard]] bool record_redescribed_types(const PreparedStatement& statement,
                                            const PreparedStatement& current);

/// Whether a binary value of `size` bytes for parameter `index` of `statement` must be refused,
/// because a client can have encoded it in another type than `current_type`.
bool can_have_other_type(const PreparedStatement& statement, std::size_t index,
                         const DataType& current_type, std::size_t size);

}  // namespace fenceline

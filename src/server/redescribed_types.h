#pragma once

#include <cstddef>

#include "sql/session/prepared_statement.h"

/// A pooler shares one named statement between its clients, and never parses it again. After a
/// migration, Describe gives new clients the current parameter types, while others still encode the
/// former ones. A binary value does not name its type, but it has a size.
///
/// Invariant: no two formats that were described for a parameter in this way have values of one
/// size. A client can describe on one connection and bind on another, so the process keeps them.
/// Both functions are thread-safe.
namespace fenceline {

/// Precedes the description of `statement` with the parameter types of `current`. Returns false if
/// that would break the invariant, or if there is no room. The client must then receive those of
/// `statement`.
[[nodiscard]] bool record_redescribed_types(const PreparedStatement& statement,
                                            const PreparedStatement& current);

/// Whether a binary value of `size` bytes for parameter `index` of `statement` is not in the format
/// of `current_type`, but can be in one that a client has learned for that statement.
bool can_have_other_type(const PreparedStatement& statement, std::size_t index,
                         const DataType& current_type, std::size_t size);

}  // namespace fenceline

#pragma once

#include <cstddef>

#include "sql/session/prepared_statement.h"

/// A pooler shares one named statement between its clients, and never parses it again. After a
/// migration, Describe gives new clients the current parameter types, while others still encode the
/// former ones. A binary value does not name its type, so Bind accepts it only if its size excludes
/// every other type that a client may have learned.
///
/// A client can describe on one connection and bind on another, so the process keeps these types.
/// Both functions are thread-safe.
namespace fenceline {

/// Precedes the description of `statement` with the parameter types of `current`. Returns false if
/// there is no room to record them. The client must then receive those of `statement`.
[[nodiscard]] bool record_redescribed_types(const PreparedStatement& statement,
                                            const PreparedStatement& current);

/// Whether a binary value of `size` bytes for parameter `index` of `statement` can only be in the
/// format of `current_type`.
bool has_redescribed_type(const PreparedStatement& statement, std::size_t index,
                          const DataType& current_type, std::size_t size);

}  // namespace fenceline

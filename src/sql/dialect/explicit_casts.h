#pragma once

#include "sql/dialect/binder/bound_tree.h"

namespace fenceline {

/// Returns `type` without its precision or length, as a stored expression names it in a cast.
std::string format_stored_type(const DataType& type);

/// Makes the implicit casts of an expression explicit, so that it keeps them when its columns get
/// other types, as in PostgreSQL. The expression is the text of `former` from `offset` on.
/// `changed` is that text with the new types, or null if it does not bind. Both have `names`.
/// Returns nothing if `changed` has the same casts. Errors: kFeatureNotSupported for a literal that
/// is read as two types.
[[nodiscard]] Result<std::optional<std::string>> add_explicit_casts(
    const dialect::BoundStatement& former, const dialect::BoundStatement* changed,
    std::size_t offset);

}  // namespace fenceline

#pragma once

#include "sql/dialect/binder/binder.h"

namespace fenceline::dialect {

/// Returns a column that has only the type and the domain that `syntax` denotes.
ColumnDefinition resolve_cast_type(Binder& binder, const TypeSyntax& syntax);

/// Returns `value`, which has the base type of `domain`, in a node that checks its constraints.
Bound check_domain_value(Binder& binder, Bound value, const UserType& domain);

}  // namespace fenceline::dialect

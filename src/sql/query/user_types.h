#pragma once

#include <absl/functional/function_ref.h>

#include "schema/table_definition.h"
#include "sql/query/type_syntax.h"

/// Enum types and domains. Each is a relation, and each column of that type has a copy of it. A
/// stored expression names one with its schema.
namespace fenceline {

/// Returns a column that has only the type and the domain that `syntax`, which names `type`,
/// denotes. Errors: kSyntaxError; kFeatureNotSupported for an array of a domain.
[[nodiscard]] Result<ColumnDefinition> apply_user_type(const TypeSyntax& syntax,
                                                       const UserType& type);

/// Returns the `default_expression` that `column` has unless it has its own.
inline std::string get_domain_default(const ColumnDefinition& column) {
  return column.domain != nullptr ? column.domain->base->default_expression : "";
}

/// Returns the stored `expression` with the result of `rename` for each type that has a schema.
std::string replace_type_names(std::string_view expression,
                               absl::FunctionRef<QualifiedName(const QualifiedName&)> rename);
/// Returns the stored `expression` with `new_name` for each type `old_name`.
std::string replace_type_name(std::string_view expression, const QualifiedName& old_name,
                              const QualifiedName& new_name);

/// Makes each use of any version of `old_type` in `definition` one of `new_type`.
void replace_user_type(TableDefinition& definition, const UserType& old_type,
                       const UserType& new_type);

}  // namespace fenceline

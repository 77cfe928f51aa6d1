#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/result.h"
#include "schema/data_type.h"

namespace fenceline {

/// A parsed type, which may not exist.
struct TypeSyntax {
  /// PostgreSQL's internal name, such as "int4" for INTEGER.
  std::string name;
  std::vector<std::int64_t> modifiers;
  bool is_array = false;
  /// Empty unless the name is qualified.
  std::string schema;
  /// The bytes of the name and its schema in the statement.
  std::size_t name_offset = 0;
  std::size_t name_size = 0;
};

/// Whether `syntax` names none of PostgreSQL's types, and so may name an enum type or a domain.
bool names_user_type(const TypeSyntax& syntax);

/// Knows only PostgreSQL's types. Errors: kUndefinedObject; kInvalidParameterValue;
/// kFeatureNotSupported.
[[nodiscard]] Result<DataType> resolve_type(const TypeSyntax& syntax);

}  // namespace fenceline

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
};

/// Errors: kUndefinedObject; kInvalidParameterValue; kFeatureNotSupported.
[[nodiscard]] Result<DataType> resolve_type(const TypeSyntax& syntax);

}  // namespace fenceline

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/result.h"
#include "schema/data_type.h"

namespace fenceline {

/// A type name as written.
struct TypeSyntax {
  std::string name;
  std::vector<std::int64_t> modifiers;
  bool has_time_zone = false;
  bool is_array = false;
};

/// Errors: kUndefinedObject; kInvalidParameterValue; kFeatureNotSupported.
[[nodiscard]] Result<DataType> resolve_type(const TypeSyntax& syntax);

}  // namespace fenceline

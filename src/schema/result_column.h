#pragma once

#include <cstdint>
#include <string>

#include "schema/data_type.h"

namespace fenceline {

struct ResultColumn {
  std::string name;
  DataType type;
  /// What the client is told, or -1. The precision of a computed numeric is not part of its type.
  std::int32_t type_modifier = get_type_modifier(type);

  friend bool operator==(const ResultColumn&, const ResultColumn&) = default;
};

}  // namespace fenceline

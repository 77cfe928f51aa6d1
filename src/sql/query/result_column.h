#pragma once

#include <string>

#include "schema/data_type.h"

namespace fenceline {

struct ResultColumn {
  std::string name;
  DataType type;
  /// False if the precision or length of `type` was derived, and is not described to the client.
  bool has_type_modifier = true;

  friend bool operator==(const ResultColumn&, const ResultColumn&) = default;
};

}  // namespace fenceline

#pragma once

#include <string>

#include "schema/data_type.h"

namespace fenceline {

struct ResultColumn {
  std::string name;
  DataType type;

  friend bool operator==(const ResultColumn&, const ResultColumn&) = default;
};

}  // namespace fenceline

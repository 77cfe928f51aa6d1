#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "schema/data_type.h"

namespace fenceline {

/// Drivers recognize this error by its text, and prepare the statement again.
inline constexpr std::string_view kChangedResultTypeMessage =
    "cached plan must not change result type";

struct ResultColumn {
  std::string name;
  DataType type;
  /// What the client is told, or -1. The precision of a computed numeric is not part of its type.
  std::int32_t type_modifier = get_type_modifier(type);

  /// Compares what the client is told. Two plans of one statement can represent a numeric
  /// differently.
  friend bool operator==(const ResultColumn& left, const ResultColumn& right) {
    return left.name == right.name && get_type_oid(left.type) == get_type_oid(right.type) &&
           left.type_modifier == right.type_modifier;
  }
};

}  // namespace fenceline

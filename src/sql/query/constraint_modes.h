#pragma once

#include <map>

#include "schema/table_definition.h"

namespace fenceline {

/// The referencing table, and the name of its constraint.
using ForeignKeyId = std::pair<TableId, std::string>;

/// What SET CONSTRAINTS has chosen in one transaction. True stands for DEFERRED.
struct ConstraintModes {
  bool is_deferred(TableId table, const ForeignKeyDefinition& key) const {
    if (!key.is_deferrable) return false;
    const auto named = named_modes.find({table, key.name});
    return named != named_modes.end() ? named->second
                                      : default_mode.value_or(key.is_initially_deferred);
  }

  /// That of ALL.
  std::optional<bool> default_mode;
  std::map<ForeignKeyId, bool> named_modes;
};

}  // namespace fenceline

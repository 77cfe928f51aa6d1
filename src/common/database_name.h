#pragma once

#include <string_view>

namespace fenceline {

/// A cluster has only this database.
inline constexpr std::string_view kDatabaseName = "fenceline";

}  // namespace fenceline

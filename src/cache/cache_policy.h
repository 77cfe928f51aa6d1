#pragma once

#include <utility>

#include "common/object_reference.h"

namespace fenceline {

/// How the tiers treat the extents of one kind of object.
struct CachePolicy {
  /// Has a memory budget of its own, so that rows never displace it.
  bool is_catalog = false;
  /// Its decoded form enters the memory cache's main queue at once.
  bool skips_probation = false;
  /// A miss on it precedes another miss. The disk tier admits it at once, and keeps it longer.
  bool is_metadata = false;
};

constexpr CachePolicy get_cache_policy(ObjectKind kind) {
  switch (kind) {
    case ObjectKind::kTableVersion:
    case ObjectKind::kPartitionMapPage:
    case ObjectKind::kIndexSummary:
      return {.is_catalog = true, .skips_probation = true, .is_metadata = true};
    case ObjectKind::kManifest:
      return {.skips_probation = true, .is_metadata = true};
    case ObjectKind::kIndex:
      return {.is_metadata = true};
    case ObjectKind::kBlock:
    case ObjectKind::kHistory:
      return {};
  }
  std::unreachable();
}

}  // namespace fenceline

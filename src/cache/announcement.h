#pragma once

#include "cache/placement.h"

namespace fenceline {

/// The primary's notice that an object is in the store, although its transaction may not have
/// committed. It is a hint: it may be lost, late or wrong.
struct Announcement {
  ObjectReference object;
  /// The replicas that stage the object, in different zones if there are several.
  MemberIds owners;
  /// The object belongs to a small change of existing rows, so the next one is likely to replace
  /// it.
  bool is_rewrite = false;
};

}  // namespace fenceline

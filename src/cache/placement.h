#pragma once

#include <absl/container/inlined_vector.h>

#include "common/object_reference.h"

namespace fenceline {

/// The hash of a replica's peer address. See `compute_member_id`.
using MemberId = Identifier<struct MemberIdTag>;
using MemberIds = absl::InlinedVector<MemberId, 2>;

/// Names the replicas that cache some data. It is a hint: servers that disagree on a placement only
/// make the pool cache the data twice.
struct Placement {
  /// Selects a member by rendezvous hashing, if none of `owners` is available.
  std::uint64_t hash = 0;
  /// In order of preference.
  MemberIds owners;
  /// The number of leading `owners` that hold the data. A reader uses the nearest of them.
  std::size_t copy_count = 1;
  /// The table for which the misses of rows are counted.
  TableId table;

  friend bool operator==(const Placement&, const Placement&) = default;
};

/// Spreads extents evenly.
inline Placement get_default_placement(const Extent& extent) { return {extent.checksum.value}; }

}  // namespace fenceline

#pragma once

#include <cstdint>

#include "cache/placement.h"

namespace fenceline {

/// The member with the highest score owns `hash`. This is the SplitMix64 finalizer; every server
/// must compute the same score.
inline std::uint64_t compute_rendezvous_score(MemberId member, std::uint64_t hash) {
  std::uint64_t score = member.value ^ hash;
  score = (score ^ (score >> 30)) * 0xbf58476d1ce4e5b9;
  score = (score ^ (score >> 27)) * 0x94d049bb133111eb;
  return score ^ (score >> 31);
}

}  // namespace fenceline

#pragma once

#include "common/clock.h"

namespace fenceline {

/// Decides from recent reads whether a duplicate is worth its request. It is not on a fast store,
/// or on one where concurrent reads of an object share most of their delay. Performs no I/O and
/// reads no clock.
class HedgingPolicy {
 public:
  /// Call for the first attempt of every read.
  void record_read(Duration latency);
  /// Call when both attempts of a read have ended. A failed attempt has `Duration::max()`.
  void record_hedged_read(Duration first_latency, Duration duplicate_latency);

  /// Returns the share of reads to duplicate: 0 on a fast store, 1 while duplicates often win, and
  /// otherwise a small share that detects when they win again.
  double get_hedge_share() const;

 private:
  /// The value for independent latencies with S3's distribution.
  static constexpr double kInitialWinShare = 0.35;

  bool is_store_fast() const { return slow_share_ < 0.5; }

  // Moving averages.
  double slow_share_ = 0;
  double win_share_ = kInitialWinShare;
};

}  // namespace fenceline

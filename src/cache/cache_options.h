#pragma once

#include <cstdint>
#include <filesystem>

#include "common/clock.h"

namespace fenceline {

/// Which row groups a full disk cache admits. Metadata is always admitted.
enum class DiskAdmission {
  /// Those that were offered recently before, so a scan evicts nothing.
  kSecondMiss,
  /// All. This saves one store read for each row group that becomes popular, but makes more reads
  /// and disk writes overall, and lets a scan evict the working set. Use it if most row groups are
  /// read a few times and then never again. See journal/cache-policy.md.
  kFirstMiss,
};

/// When a lookup reads slices instead of whole row groups. See journal/owner-evaluation.md.
enum class SliceReads : std::uint8_t {
  /// Once the memory cache is nearly full, or if the table cannot fit in it. Otherwise a whole
  /// decoded row group displaces nothing, and answers every later lookup in it.
  kAuto,
  kAlways,
  /// Saves a repeated evaluation if lookups visit most rows of a few row groups. Not the default,
  /// because it multiplies the CPU time of a lookup that misses the memory cache.
  kNever,
};

struct PeerTimeouts {
  /// A peer that does not answer a probe in this time is bypassed until it answers one.
  Duration probe_timeout = std::chrono::milliseconds(60);
  /// Bounds the wait for a peer that answers probes but not the request.
  Duration request_timeout = std::chrono::seconds(3);
  /// The earliest time at which a request is sent to a second owner too. See HedgePolicy.
  Duration min_hedge_delay = std::chrono::milliseconds(5);
};

inline constexpr std::uint64_t kDefaultBackgroundRate = 512 << 20;

struct CacheOptions {
  std::size_t memory_size = std::size_t{1} << 30;
  /// For table versions and partition map pages, in addition to `memory_size`.
  std::size_t catalog_memory_size = std::size_t{768} << 20;
  /// 0 for no disk tier.
  std::uint64_t disk_size = 0;
  std::filesystem::path directory;
  SliceReads slice_reads = SliceReads::kAuto;
  DiskAdmission disk_admission = DiskAdmission::kSecondMiss;
  PeerTimeouts peer_timeouts;
  /// The bytes per second that scans and the fill may receive from peers, and send to them.
  std::uint64_t background_rate = kDefaultBackgroundRate;
};

}  // namespace fenceline

#pragma once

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

}  // namespace fenceline

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/object_reference.h"

/// The form in which a DiskCache keeps a value that is derived from an extent and a parameter. No
/// checksum of the bucket covers that value, so the entry has its own. It also repeats the extent's
/// checksum and the whole parameter, because users choose parameters, and hashes of them can
/// collide.
namespace fenceline {

inline constexpr std::uint32_t kDerivedEntryHeaderSize = sizeof(std::uint16_t);

/// Returns an empty string if `parameter` and `value` exceed 32 KiB together.
std::string encode_derived_entry(const Extent& source, std::string_view parameter,
                                 std::string_view value);
/// `header` is the first `kDerivedEntryHeaderSize` bytes of an entry.
std::uint32_t get_derived_entry_size(std::string_view header);
/// Returns nothing if `entry` is corrupt, or of another `source` or `parameter`.
std::optional<std::string> decode_derived_entry(const Extent& source, std::string_view parameter,
                                                std::string_view entry);

}  // namespace fenceline

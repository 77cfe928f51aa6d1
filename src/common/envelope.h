#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace google::protobuf {
class MessageLite;
}

namespace fenceline {

/// The storage format that this release writes.
inline constexpr std::uint16_t kFormatVersion = 4;

/// The identity of one stored format.
struct StoredFormat {
  /// Four characters that begin each object of this format.
  std::string_view magic;
  /// Appears in error messages, such as "partition manifest".
  std::string_view name;
  /// The version that is written. Each earlier one is read with the same message.
  std::uint16_t version = 1;
};

/// Returns magic, format version, `message` and a checksum of those. Deterministic.
std::string encode_envelope(const StoredFormat& format,
                            const google::protobuf::MessageLite& message);

/// Errors: kUnsupportedFormatVersion if `bytes` has an unknown version of `format`;
/// kCorruptData for any other mismatch.
[[nodiscard]] Status decode_envelope(const StoredFormat& format, std::string_view bytes,
                                     google::protobuf::MessageLite& message);

/// Returns the format version of `bytes`, which `decode_envelope` has accepted.
std::uint16_t get_format_version(std::string_view bytes);

}  // namespace fenceline

#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "common/result.h"

namespace fenceline {

/// A value of PostgreSQL's `inet`: a host address, and the length of its network's prefix.
struct InetAddress {
  static constexpr std::size_t kVersion4Size = 4;
  static constexpr std::size_t kVersion6Size = 16;

  bool is_version_4() const { return bytes.size() == kVersion4Size; }
  std::string format_host() const;
  /// Omits a prefix that covers the whole address.
  std::string format_text() const;
  /// One character, '0' or '1', for each bit of the prefix.
  std::string format_prefix_bits() const;
  std::string encode_binary() const;

  /// In network order.
  std::string bytes;
  std::size_t prefix_length = 0;
};

/// Errors: kInvalidTextRepresentation.
[[nodiscard]] Result<InetAddress> parse_inet_text(std::string_view text);
/// Errors: kInvalidBinaryRepresentation.
[[nodiscard]] Result<InetAddress> parse_inet_binary(std::string_view bytes);

}  // namespace fenceline

#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/byte_order.h"

/// A record is a sequence of untagged fields. Unlike a protocol buffer it is read in place, so its
/// stored form can be its only form in memory.
namespace fenceline {

/// Appends `value` as unsigned LEB128.
inline void append_varint(std::string& record, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) record.push_back(static_cast<char>(value | 0x80));
  record.push_back(static_cast<char>(value));
}

inline void append_sized_bytes(std::string& record, std::string_view bytes) {
  append_varint(record, bytes.size());
  record.append(bytes);
}

/// Never reads beyond its record: a field that is cut off yields zero or fewer bytes.
class RecordReader {
 public:
  explicit RecordReader(std::string_view record) : remainder_(record) {}

  bool is_at_end() const { return remainder_.empty(); }
  std::string_view get_remainder() const { return remainder_; }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64 && !remainder_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(remainder_.front());
      remainder_.remove_prefix(1);
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) break;
    }
    return value;
  }

  std::uint64_t read_big_endian() {
    const std::string_view bytes = read_bytes(sizeof(std::uint64_t));
    return bytes.size() == sizeof(std::uint64_t) ? load_big_endian<std::uint64_t>(bytes.data()) : 0;
  }

  std::string_view read_sized_bytes() { return read_bytes(read_varint()); }

 private:
  std::string_view read_bytes(std::size_t size) {
    const std::string_view bytes(remainder_.data(), std::min(size, remainder_.size()));
    remainder_.remove_prefix(bytes.size());
    return bytes;
  }

  std::string_view remainder_;
};

}  // namespace fenceline

#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <utility>

#include "common/record_codec.h"

/// Writes Parquet's metadata in Thrift's compact protocol. The numbers are those of parquet.thrift.
namespace fenceline {

enum ParquetEncoding : std::uint8_t {
  kPlain = 0,
  kRle = 3,
  kDeltaBinaryPacked = 5,
  kDeltaLengthByteArray = 6,
};

inline constexpr std::uint64_t kDataPageType = 0;

enum ThriftType : std::uint8_t { kInt32 = 5, kInt64 = 6, kBinary = 8, kList = 9, kStruct = 12 };

inline void append_zigzag(std::string& output, std::int64_t value) {
  append_varint(output, static_cast<std::uint64_t>(value) << 1 ^ (value < 0 ? ~0ULL : 0ULL));
}

/// Writes one Thrift struct, whose field IDs must ascend in steps of at most 15.
class StructWriter {
 public:
  explicit StructWriter(std::string& output, int previous_id = 0)
      : output_(output), previous_id_(previous_id) {}

  void begin_field(int id, ThriftType type) {
    output_.push_back(static_cast<char>((id - std::exchange(previous_id_, id)) << 4 | type));
  }

  void write_integer(int id, ThriftType type, std::uint64_t value) {
    begin_field(id, type);
    append_zigzag(output_, static_cast<std::int64_t>(value));
  }

  /// The caller appends the `size` elements.
  void begin_list(int id, ThriftType element_type, std::size_t size) {
    constexpr std::size_t kLongListMarker = 15;
    begin_field(id, kList);
    output_.push_back(static_cast<char>(std::min(size, kLongListMarker) << 4 | element_type));
    if (size >= kLongListMarker) append_varint(output_, size);
  }

  void end_struct() { output_.push_back(0); }

 private:
  std::string& output_;
  int previous_id_;
};

}  // namespace fenceline

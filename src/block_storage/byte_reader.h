#pragma once

#include <cstdint>
#include <cstring>
#include <stdexcept>
#include <string_view>

namespace fenceline {

/// Thrown inside a decoder, whose public function converts it to kCorruptData.
class MalformedInput : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Consumes untrusted bytes from the front. Throws MalformedInput instead of reading past the end.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : bytes_(bytes) {}

  std::size_t get_remaining_size() const { return bytes_.size(); }

  std::string_view read_bytes(std::size_t size) {
    if (size > bytes_.size()) throw MalformedInput("the input ends early");
    const std::string_view result(bytes_.data(), size);
    bytes_.remove_prefix(size);
    return result;
  }

  /// Reads a little-endian value.
  template <typename T>
  T read_value() {
    T value;
    std::memcpy(&value, read_bytes(sizeof(T)).data(), sizeof(T));
    return value;
  }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = read_value<std::uint8_t>();
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    throw MalformedInput("a varint exceeds 64 bits");
  }

  /// Returns the two's complement, so that sums wrap around.
  std::uint64_t read_zigzag() {
    const std::uint64_t value = read_varint();
    return (value >> 1) ^ -(value & 1);
  }

 private:
  std::string_view bytes_;
};

}  // namespace fenceline

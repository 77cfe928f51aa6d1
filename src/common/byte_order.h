#pragma once

#include <bit>
#include <concepts>
#include <cstring>
#include <string>

namespace fenceline {

static_assert(std::endian::native == std::endian::little);

/// Reads sizeof(T) bytes at `source`, which needs no alignment.
template <std::integral T>
T load_big_endian(const char* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return std::byteswap(value);
}

template <std::integral T>
void store_big_endian(char* target, T value) {
  value = std::byteswap(value);
  std::memcpy(target, &value, sizeof(T));
}

template <std::integral T>
void append_big_endian(std::string& output, T value) {
  char bytes[sizeof(T)];
  store_big_endian(bytes, value);
  output.append(bytes, sizeof(T));
}

}  // namespace fenceline

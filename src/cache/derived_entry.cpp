#include "cache/derived_entry.h"

#include "common/checksum.h"
#include "common/compression.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxContentSize = 32 << 10;

std::uint64_t compute_body_checksum(const Extent& source, std::string_view body) {
  return compute_checksum(body).value ^ source.checksum.value;
}

}  // namespace

std::string encode_derived_entry(const Extent& source, std::string_view parameter,
                                 std::string_view value) {
  if (parameter.size() + value.size() > kMaxContentSize) return {};
  std::string body;
  append_sized_bytes(body, parameter);
  append_varint(body, value.size());
  body += compress_bytes(value);
  std::string entry;
  append_big_endian(entry, static_cast<std::uint16_t>(kDerivedEntryHeaderSize +
                                                      sizeof(std::uint64_t) + body.size()));
  append_big_endian(entry, compute_body_checksum(source, body));
  return entry + body;
}

std::uint32_t get_derived_entry_size(std::string_view header) {
  return load_big_endian<std::uint16_t>(header.data());
}

std::optional<std::string> decode_derived_entry(const Extent& source, std::string_view parameter,
                                                std::string_view entry) {
  if (entry.size() < kDerivedEntryHeaderSize) return std::nullopt;
  RecordReader reader(entry.substr(kDerivedEntryHeaderSize));
  const std::uint64_t checksum = reader.read_big_endian();
  if (checksum != compute_body_checksum(source, reader.get_remainder()) ||
      reader.read_sized_bytes() != parameter) {
    return std::nullopt;
  }
  const std::uint64_t size = reader.read_varint();
  if (size > kMaxContentSize) return std::nullopt;
  return decompress_bytes(reader.get_remainder(), size);
}

}  // namespace fenceline

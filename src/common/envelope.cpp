#include "common/envelope.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/message_lite.h>

#include <utility>

#include "common/assertion.h"
#include "common/byte_order.h"
#include "common/checksum.h"

namespace fenceline {
namespace {

constexpr std::size_t kMagicSize = 4;
constexpr std::size_t kHeaderSize = kMagicSize + sizeof(std::uint16_t);
constexpr std::size_t kTrailerSize = sizeof(std::uint64_t);
/// Release 3 did not limit the nesting of domains, each of which takes two levels.
constexpr int kMaxMessageDepth = 1000;

bool parse_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  if (!std::in_range<int>(bytes.size())) return false;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  input.SetRecursionLimit(kMaxMessageDepth);
  return message.ParseFromCodedStream(&input) && input.ConsumedEntireMessage();
}

}  // namespace

std::string encode_envelope(const StoredFormat& format,
                            const google::protobuf::MessageLite& message) {
  FENCELINE_ASSERT(format.magic.size() == kMagicSize);
  std::string bytes(format.magic);
  append_big_endian(bytes, format.version);
  FENCELINE_ASSERT(message.AppendToString(&bytes));
  append_big_endian(bytes, compute_checksum(bytes).value);
  return bytes;
}

Status decode_envelope(const StoredFormat& format, std::string_view bytes,
                       google::protobuf::MessageLite& message) {
  if (bytes.size() < kHeaderSize + kTrailerSize || !bytes.starts_with(format.magic)) {
    return make_error(ErrorCode::kCorruptData, "{} of size={} lacks the header \"{}\"", format.name,
                      bytes.size(), format.magic);
  }
  const std::string_view content = bytes.substr(0, bytes.size() - kTrailerSize);
  if (compute_checksum(content).value != load_big_endian<std::uint64_t>(&bytes[content.size()])) {
    return make_error(ErrorCode::kCorruptData, "{} of size={} does not match its checksum",
                      format.name, bytes.size());
  }
  const std::uint16_t version = get_format_version(bytes);
  if (version < 1 || version > format.version) {
    return make_error(ErrorCode::kUnsupportedFormatVersion,
                      "{} has format_version={}, but this release reads format_version={}; upgrade "
                      "the server",
                      format.name, version, format.version);
  }
  if (!parse_message(content.substr(kHeaderSize), message)) {
    return make_error(ErrorCode::kCorruptData, "{} of size={} has a malformed body", format.name,
                      bytes.size());
  }
  return {};
}

std::uint16_t get_format_version(std::string_view bytes) {
  FENCELINE_ASSERT(bytes.size() >= kHeaderSize);
  return load_big_endian<std::uint16_t>(&bytes[kMagicSize]);
}

}  // namespace fenceline

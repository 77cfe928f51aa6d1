#include "catalog/probe_request.h"

#include "block_storage/partition_content.h"

namespace fenceline {
namespace {

/// Ends each record. A field that is cut off consumes it, which reveals the truncation.
constexpr char kEndMarker = ';';

bool read_end_marker(RecordReader& input) { return input.read_varint() == kEndMarker; }

std::unexpected<Error> make_malformed_probe_error(std::string_view part) {
  return make_error(ErrorCode::kCorruptData, "the {} of an index probe is malformed", part);
}

}  // namespace

std::string encode_index_probe(const IndexProbe& probe) {
  std::string output;
  append_big_endian(output, probe.hash);
  append_varint(output, probe.shards.size());
  for (const auto& [directory, shard_bit_count, hash_bit_count] : probe.shards) {
    append_reference(output, {directory.object, directory.size, directory.checksum});
    append_varint(output, directory.offset);
    append_varint(output, shard_bit_count);
    append_varint(output, hash_bit_count);
  }
  return output += kEndMarker;
}

Result<IndexProbe> decode_index_probe(std::string_view bytes) {
  RecordReader input(bytes);
  IndexProbe probe{input.read_big_endian()};
  for (std::uint64_t count = input.read_varint(); count > 0 && !input.is_at_end(); --count) {
    Extent directory = read_reference(input, ObjectKind::kIndex).get_extent();
    directory.offset = input.read_varint();
    probe.shards.push_back({directory, input.read_varint(), input.read_varint()});
  }
  if (probe.shards.empty() || !read_end_marker(input) || !input.is_at_end())
    return make_malformed_probe_error("list of shards");
  return probe;
}

std::string encode_probe_request(const ProbeRequest& request) {
  std::string output;
  append_sized_bytes(output, request.probe);
  append_varint(output, request.reads_filters ? 1 : 0);
  append_big_endian(output, request.placement.hash);
  append_varint(output, request.placement.owners.size());
  for (const MemberId owner : request.placement.owners) append_big_endian(output, owner.value);
  return output += kEndMarker;
}

Result<ProbeRequest> decode_probe_request(std::string_view bytes) {
  RecordReader input(bytes);
  ProbeRequest request{input.read_sized_bytes(), input.read_varint() != 0,
                       Placement{input.read_big_endian()}};
  for (std::uint64_t count = input.read_varint(); count > 0 && !input.is_at_end(); --count)
    request.placement.owners.push_back({input.read_big_endian()});
  if (!read_end_marker(input) || !input.is_at_end()) return make_malformed_probe_error("request");
  return request;
}

void append_probe_locator(std::string& result, const ProbeLocator& locator) {
  append_varint(result, locator.shard_ordinal);
  append_varint(result, locator.source);
  append_sized_bytes(result, locator.first);
  append_sized_bytes(result, locator.last);
  result += kEndMarker;
}

Result<ProbeLocator> read_probe_locator(RecordReader& result) {
  const ProbeLocator locator{result.read_varint(), result.read_varint(), result.read_sized_bytes(),
                             result.read_sized_bytes()};
  if (!read_end_marker(result)) return make_malformed_probe_error("reply");
  return locator;
}

}  // namespace fenceline

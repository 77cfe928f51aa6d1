#include "catalog/fragment_request.h"

#include <algorithm>

#include "common/record_codec.h"

namespace fenceline {
namespace {

/// Ends each message. A field that is cut off consumes it, which reveals the truncation.
constexpr std::string_view kTerminator = ";";
/// Holds a usual fragment, or the usual other fields of a request.
constexpr std::size_t kInitialCapacity = 240;

std::unexpected<Error> make_malformed_error() {
  return make_error(ErrorCode::kCorruptData, "the fragment request is malformed");
}

void append_range(std::string& output, const KeyRange& range) {
  append_sized_bytes(output, range.lower);
  append_varint(output, range.upper ? 1 : 0);
  if (range.upper) append_sized_bytes(output, *range.upper);
}

void append_ranges(std::string& output, std::span<const KeyRange> ranges) {
  append_varint(output, ranges.size());
  for (const KeyRange& range : ranges) append_range(output, range);
}

KeyRange read_range(RecordReader& input) {
  KeyRange range{EncodedKey(input.read_sized_bytes())};
  if (input.read_varint() != 0) range.upper.emplace(input.read_sized_bytes());
  return range;
}

/// Reads a count, and then appends that many results of `read_element` to `elements`.
void read_list(RecordReader& input, auto& elements, auto read_element) {
  constexpr std::uint64_t kMaxReservedCount = 64;
  const std::uint64_t count = input.read_varint();
  elements.reserve(std::min(count, kMaxReservedCount));
  while (elements.size() < count && !input.is_at_end())
    elements.push_back(std::invoke(read_element, input));
}

void append_input(std::string& output, const ManifestEntry& entry) {
  const auto& [id, size, checksum] = entry.object;
  append_varint(output, id.transaction.epoch.value);
  append_varint(output, id.transaction.sequence);
  append_varint(output, id.counter);
  append_varint(output, std::to_underlying(id.kind));
  append_varint(output, size);
  append_big_endian(output, checksum.value);
  append_sized_bytes(output, entry.inline_bytes);
}

ManifestEntry read_input(RecordReader& input) {
  ObjectId id;
  id.transaction.epoch.value = static_cast<std::uint32_t>(input.read_varint());
  id.transaction.sequence = input.read_varint();
  id.counter = static_cast<std::uint32_t>(input.read_varint());
  id.kind = static_cast<ObjectKind>(input.read_varint());
  return {{id, input.read_varint(), Checksum{input.read_big_endian()}}, input.read_sized_bytes()};
}

}  // namespace

std::string encode_fragment(const RowQuery& query, std::span<const ChunkType> types,
                            std::span<const KeyRange> search_ranges, const KeyRange& bounds) {
  FENCELINE_ASSERT(types.size() == query.columns.size());
  std::string output;
  output.reserve(kInitialCapacity);
  append_varint(output, query.columns.size());
  for (const ColumnId column : query.columns) append_varint(output, column.value);
  for (const ChunkType type : types) append_varint(output, std::to_underlying(type));
  append_varint(output, query.key_positions.size());
  for (const std::size_t position : query.key_positions) append_varint(output, position);
  append_ranges(output, query.key_ranges);
  if (std::ranges::equal(search_ranges, query.key_ranges)) search_ranges = {};
  append_ranges(output, search_ranges);
  append_range(output, bounds);
  append_varint(output, query.filter_position);
  append_varint(output, query.filter_values.size());
  for (const std::string_view value : query.filter_values) append_sized_bytes(output, value);
  append_varint(output, query.total_roles.size());
  for (const TotalRole role : query.total_roles) append_varint(output, std::to_underlying(role));
  append_varint(output, query.limit.is_limited() ? 1 : 0);
  if (query.limit.is_limited()) {
    append_varint(output, query.limit.count);
    append_varint(output, query.limit.is_backward ? 1 : 0);
  }
  output += kTerminator;
  return output;
}

Result<RowRequest> decode_fragment(std::string_view bytes) {
  RecordReader input(bytes);
  RowRequest rows;
  RowQuery& query = rows.query;
  read_list(input, query.columns, [](RecordReader& fields) {
    return ColumnId{static_cast<std::uint32_t>(fields.read_varint())};
  });
  while (rows.types.size() < query.columns.size()) {
    const std::uint64_t type = input.read_varint();
    if (type > std::to_underlying(ChunkType::kWideDecimal)) return make_malformed_error();
    rows.types.push_back(static_cast<ChunkType>(type));
  }
  read_list(input, query.key_positions, &RecordReader::read_varint);
  read_list(input, query.key_ranges, read_range);
  read_list(input, rows.search_ranges, read_range);
  rows.bounds = read_range(input);
  query.filter_position = input.read_varint();
  read_list(input, query.filter_values, &RecordReader::read_sized_bytes);
  read_list(input, query.total_roles,
            [](RecordReader& fields) { return static_cast<TotalRole>(fields.read_varint()); });
  if (input.read_varint() != 0) query.limit = {input.read_varint(), input.read_varint() != 0};
  const auto is_column = [&](std::size_t position) { return position < query.columns.size(); };
  if (input.get_remainder() != kTerminator ||
      !std::ranges::all_of(query.key_positions, is_column) ||
      (!query.total_roles.empty() && (query.total_roles.size() != query.columns.size() ||
                                      std::ranges::max(query.total_roles) > TotalRole::kSum)) ||
      (!query.filter_values.empty() && !is_column(query.filter_position))) {
    return make_malformed_error();
  }
  return rows;
}

std::string encode_fragment_request(const FragmentRequest& request) {
  std::string output;
  output.reserve(kInitialCapacity + request.fragment.size());
  append_sized_bytes(output, request.fragment);
  append_varint(output, request.inputs.size());
  for (const ManifestEntry& entry : request.inputs) append_input(output, entry);
  append_big_endian(output, request.placement.hash);
  append_varint(output, request.placement.table.value);
  append_varint(output, request.placement.owners.size());
  for (const MemberId owner : request.placement.owners) append_big_endian(output, owner.value);
  append_varint(output, request.shared_limit);
  output += kTerminator;
  return output;
}

Result<FragmentRequest> decode_fragment_request(std::string_view bytes) {
  RecordReader input(bytes);
  FragmentRequest request{input.read_sized_bytes()};
  read_list(input, request.inputs, read_input);
  request.placement.hash = input.read_big_endian();
  request.placement.table = TableId{input.read_varint()};
  read_list(input, request.placement.owners,
            [](RecordReader& fields) { return MemberId{fields.read_big_endian()}; });
  request.shared_limit = input.read_varint();
  const auto is_manifest = [](const ManifestEntry& entry) {
    return entry.object.id.kind == ObjectKind::kManifest;
  };
  if (input.get_remainder() != kTerminator || !std::ranges::all_of(request.inputs, is_manifest))
    return make_malformed_error();
  return request;
}

}  // namespace fenceline

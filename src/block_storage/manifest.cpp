#include "block_storage/manifest.h"

#include <algorithm>
#include <numeric>

#include "block_storage/manifest.pb.h"
#include "common/checksum.h"
#include "common/envelope.h"
#include "schema/table_definition.h"

namespace fenceline {
namespace {

constexpr StoredFormat kManifestFormat{"FLMA", "partition manifest"};
/// The decoded size of a manifest, relative to its stored size.
constexpr std::size_t kDecodedSizeFactor = 3;

using SummaryList = google::protobuf::RepeatedPtrField<proto::ColumnSummary>;

void encode_summaries(std::span<const ColumnSummary> summaries, SummaryList& list) {
  for (const ColumnSummary& summary : summaries) {
    proto::ColumnSummary& message = *list.Add();
    message.set_column_id(summary.column.value);
    message.set_minimum(summary.minimum);
    message.set_maximum(summary.maximum);
    message.set_has_null(summary.has_null);
  }
}

std::vector<ColumnSummary> decode_summaries(const SummaryList& list) {
  std::vector<ColumnSummary> summaries;
  summaries.reserve(static_cast<std::size_t>(list.size()));
  for (const proto::ColumnSummary& message : list) {
    summaries.push_back(
        {ColumnId{message.column_id()}, message.minimum(), message.maximum(), message.has_null()});
  }
  return summaries;
}

void encode_block(const Block& block, proto::Block& message) {
  encode_reference(block.object, *message.mutable_object());
  message.set_decoded_size(block.decoded_size);
  for (const ColumnId id : block.column_ids) message.add_column_ids(id.value);
  for (const auto& [id, value] : block.constants) {
    proto::ConstantColumn& constant = *message.add_constants();
    constant.set_column_id(id.value);
    encode_value(value, *constant.mutable_value());
  }
  encode_summaries(block.summaries, *message.mutable_summaries());
  for (const RowGroup& row_group : block.row_groups) {
    proto::RowGroup& group = *message.add_row_groups();
    group.set_offset(row_group.extent.offset);
    group.set_checksum(row_group.extent.checksum.value);
    group.set_row_count(row_group.row_count);
    group.mutable_chunk_sizes()->Add(row_group.chunk_sizes.begin(), row_group.chunk_sizes.end());
    group.set_first_key(row_group.first_key);
    group.set_last_key(row_group.last_key);
  }
  if (block.index_object) encode_reference(*block.index_object, *message.mutable_index_object());
  for (const auto& [id, pages] : block.indexes) {
    proto::BlockIndex& index = *message.add_indexes();
    index.set_column_id(id.value);
    for (const Extent& page : pages) encode_page_location(page, *index.add_pages());
  }
}

Result<Block> decode_block(const proto::Block& message, std::uint64_t& next_row) {
  Block block{.decoded_size = message.decoded_size()};
  ASSIGN_OR_RETURN(block.object, decode_reference(message.object()));
  for (const std::uint32_t id : message.column_ids()) block.column_ids.push_back({id});
  for (const proto::ConstantColumn& constant : message.constants()) {
    block.constants[ColumnId{constant.column_id()}] = decode_value(constant.value());
  }
  block.summaries = decode_summaries(message.summaries());
  bool is_consistent = message.row_groups_size() > 0;
  block.row_groups.reserve(static_cast<std::size_t>(message.row_groups_size()));
  for (const proto::RowGroup& group : message.row_groups()) {
    const auto& sizes = group.chunk_sizes();
    const std::uint64_t size = std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0});
    is_consistent &= sizes.size() == message.column_ids_size();
    block.row_groups.push_back({{block.object.id, group.offset(), size, Checksum{group.checksum()}},
                                group.row_count(),
                                {sizes.begin(), sizes.end()},
                                group.first_key(),
                                group.last_key(),
                                next_row});
    next_row += group.row_count();
  }
  if (message.has_index_object()) {
    ASSIGN_OR_RETURN(block.index_object, decode_reference(message.index_object()));
    for (const proto::BlockIndex& index : message.indexes()) {
      for (const proto::IndexPageLocation& page : index.pages()) {
        block.indexes[ColumnId{index.column_id()}].push_back(
            decode_page_location(block.index_object->id, page));
      }
    }
  }
  if (is_consistent) return block;
  return make_error(ErrorCode::kCorruptData, "partition manifest has malformed row groups for {}",
                    format_object_key(block.object.id));
}

}  // namespace

void ColumnSummary::include(const ColumnSummary& other) {
  has_null |= other.has_null;
  if (other.minimum.empty()) return;
  if (minimum.empty() || other.minimum < minimum) minimum = other.minimum;
  maximum = std::max(maximum, other.maximum);
}

const ColumnSummary* find_summary(std::span<const ColumnSummary> summaries, ColumnId column) {
  const auto summary = std::ranges::find(summaries, column, &ColumnSummary::column);
  return summary == summaries.end() ? nullptr : &*summary;
}

std::uint64_t Block::get_row_count() const {
  std::uint64_t row_count = 0;
  for (const RowGroup& row_group : row_groups) row_count += row_group.row_count;
  return row_count;
}

std::string encode_manifest(std::span<const Block> blocks) {
  proto::Manifest message;
  for (const Block& block : blocks) encode_block(block, *message.add_blocks());
  return encode_envelope(kManifestFormat, message);
}

Result<Manifest> decode_manifest(std::string_view bytes) {
  proto::Manifest message;
  RETURN_IF_ERROR(decode_envelope(kManifestFormat, bytes, message));
  Manifest manifest{.memory_size = kDecodedSizeFactor * bytes.size() + sizeof(Block)};
  std::uint64_t next_row = 0;
  for (const proto::Block& block : message.blocks()) {
    ASSIGN_OR_RETURN(manifest.blocks.emplace_back(), decode_block(block, next_row));
  }
  return manifest;
}

std::vector<ObjectReference> list_block_objects(const Manifest& manifest) {
  std::vector<ObjectReference> objects;
  for (const Block& block : manifest.blocks) {
    objects.push_back(block.object);
    if (block.index_object) objects.push_back(*block.index_object);
  }
  return objects;
}

std::shared_ptr<const Manifest> find_manifest(ObjectCache& cache, const PartitionContent& content) {
  if (content.manifest) return cache.find_decoded<Manifest>(content.manifest->get_extent());
  const std::string& bytes = content.inline_manifest;
  // The bytes name a block, whose ID is never reused, so their checksum identifies them.
  const Extent extent{{.kind = ObjectKind::kManifest}, 0, bytes.size(), compute_checksum(bytes)};
  if (auto cached = cache.find_decoded<Manifest>(extent)) return cached;
  Result<Manifest> manifest = decode_manifest(bytes);
  return manifest ? cache.insert_decoded(extent, *std::move(manifest)) : nullptr;
}

Task<Result<std::shared_ptr<const Manifest>>> load_manifest(ObjectCache& cache,
                                                            const PartitionContent& content) {
  if (auto manifest = find_manifest(cache, content)) co_return manifest;
  if (!content.manifest)
    co_return std::unexpected(decode_manifest(content.inline_manifest).error());
  const RequestOptions options{RequestClass::kMetadata};
  co_return co_await cache.load_decoded<Manifest>(content.manifest->get_extent(), options,
                                                  decode_manifest);
}

Result<std::vector<ObjectReference>> list_content_objects(const PartitionContent& content) {
  if (content.is_empty()) return std::vector<ObjectReference>();
  if (content.manifest) return std::vector{*content.manifest};
  return decode_manifest(content.inline_manifest).transform(list_block_objects);
}

void encode_page_location(const Extent& page, proto::IndexPageLocation& message) {
  message.set_offset(page.offset);
  message.set_size(page.size);
  message.set_checksum(page.checksum.value);
}

Extent decode_page_location(const ObjectId& object, const proto::IndexPageLocation& message) {
  return {object, message.offset(), message.size(), Checksum{message.checksum()}};
}

void encode_content(const PartitionContent& content, proto::PartitionContent& message) {
  if (content.manifest) encode_reference(*content.manifest, *message.mutable_manifest());
  message.set_inline_manifest(content.inline_manifest);
  message.set_row_count(content.row_count);
  message.set_byte_count(content.byte_count);
  encode_summaries(content.summaries, *message.mutable_summaries());
}

Result<PartitionContent> decode_content(const proto::PartitionContent& message) {
  PartitionContent content{{},
                           message.row_count(),
                           message.byte_count(),
                           decode_summaries(message.summaries()),
                           message.inline_manifest()};
  if (message.has_manifest()) {
    ASSIGN_OR_RETURN(content.manifest, decode_reference(message.manifest()));
  }
  return content;
}

}  // namespace fenceline

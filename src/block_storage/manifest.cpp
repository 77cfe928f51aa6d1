#include "block_storage/manifest.h"

#include <algorithm>
#include <numeric>

#include "block_storage/block_index.h"
#include "block_storage/manifest.pb.h"
#include "common/compression.h"
#include "common/concurrency.h"
#include "common/envelope.h"
#include "schema/table_definition.h"

namespace fenceline {
namespace {

constexpr StoredFormat kManifestFormat{"FLMA", "partition manifest", kFormatVersion};
/// The decoded size of a message, relative to its stored size.
constexpr std::size_t kDecodedSizeFactor = 3;
constexpr std::size_t kMaxUncompressedRowGroupCount = 16;
constexpr std::size_t kMaxRowGroupListSize = 64 << 20;

struct DecompressedBlock {
  std::size_t get_memory_size() const { return memory_size; }

  Block block;
  std::size_t memory_size = 0;
};

std::unexpected<Error> make_malformed_error(const Block& block) {
  return make_error(ErrorCode::kCorruptData, "partition manifest has malformed row groups for {}",
                    format_object_key(block.object.id));
}

std::uint64_t sum_file_sizes(const Block& block, std::size_t file_count) {
  std::uint64_t size = 0;
  for (std::size_t index = 0; index < file_count; ++index) size += block.get_file(index).size;
  return size;
}

void encode_relative_reference(ObjectReference object, const TransactionId& writer,
                               proto::ObjectReference& message) {
  if (object.id.transaction == writer) object.id.transaction = {};
  encode_reference(object, message);
}

Result<ObjectReference> decode_relative_reference(const proto::ObjectReference& message,
                                                  const TransactionId& writer) {
  Result<ObjectReference> object = decode_reference(message);
  if (object && object->id.transaction.epoch == Epoch()) object->id.transaction = writer;
  return object;
}

void encode_row_groups(const Block& block, proto::RowGroupList& list) {
  for (const RowGroup& row_group : block.row_groups) {
    proto::RowGroup& group = *list.add_row_groups();
    group.set_offset(row_group.extent.offset);
    group.set_checksum(row_group.extent.checksum.value);
    group.set_row_count(row_group.row_count);
    group.mutable_chunk_sizes()->Add(row_group.chunk_sizes.begin(), row_group.chunk_sizes.end());
    group.set_first_key(row_group.first_key);
    group.set_last_key(row_group.last_key);
    group.set_summaries(row_group.summaries);
    group.set_key_counts(row_group.key_counts);
    group.set_file_index(static_cast<std::uint32_t>(block.get_file_index(row_group.extent)));
  }
}

Status decode_row_groups(const proto::RowGroupList& list, std::uint64_t next_row, Block& block) {
  if (list.row_groups().empty()) return make_malformed_error(block);
  block.row_groups.reserve(static_cast<std::size_t>(list.row_groups_size()));
  for (const proto::RowGroup& group : list.row_groups()) {
    const auto& sizes = group.chunk_sizes();
    if (sizes.size() != std::ssize(block.column_ids) ||
        group.file_index() >= block.get_file_count())
      return make_malformed_error(block);
    const ObjectId& file = block.get_file(group.file_index()).id;
    const std::uint64_t size = std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0});
    block.row_groups.push_back({{file, group.offset(), size, Checksum{group.checksum()}},
                                group.row_count(),
                                {sizes.begin(), sizes.end()},
                                group.first_key(),
                                group.last_key(),
                                next_row,
                                group.summaries(),
                                group.key_counts()});
    next_row += group.row_count();
  }
  return {};
}

void encode_block(const ManifestBlock& stored, const TransactionId& writer, proto::Block& message) {
  const Block& block = stored.block;
  encode_relative_reference(block.object, writer, *message.mutable_object());
  for (const ObjectReference& file : block.sliced_files)
    encode_relative_reference(file, writer, *message.add_sliced_files());
  message.set_slices_size(block.slices_size);
  message.set_decoded_size(block.decoded_size);
  for (const ColumnId id : block.column_ids) message.add_column_ids(id.value);
  for (const auto& [id, value] : block.constants) {
    proto::ConstantColumn& constant = *message.add_constants();
    constant.set_column_id(id.value);
    encode_value(value, *constant.mutable_value());
  }
  message.set_summaries(pack_summaries(block.summaries));
  if (stored.compressed_row_groups.empty()) {
    encode_row_groups(block, *message.mutable_row_groups());
  } else {
    proto::CompressedRowGroups& compressed = *message.mutable_compressed_row_groups();
    compressed.set_frame(stored.compressed_row_groups);
    compressed.set_size(stored.row_groups_size);
    compressed.set_row_count(stored.row_count);
    compressed.set_first_key(stored.first_key);
    compressed.set_last_key(stored.last_key);
  }
  if (block.index_object)
    encode_relative_reference(*block.index_object, writer, *message.mutable_index_object());
  for (const BlockIndex& index : block.indexes) {
    const ColumnId column = block.column_ids[index.column_position];
    if (column == ColumnId()) continue;
    proto::BlockIndex& stored_index = *message.add_indexes();
    stored_index.set_column_id(column.value);
    for (const Extent& page : index.pages) encode_page_location(page, *stored_index.add_pages());
  }
}

/// Omits the index of a column that the file lacks, whose bounds are exact.
void decode_block_indexes(const proto::Block& message, const ObjectId& object, Block& block) {
  for (const proto::BlockIndex& stored : message.indexes()) {
    const auto position = block.find_column_position(ColumnId{stored.column_id()});
    if (!position || stored.pages().empty()) continue;
    BlockIndex& index = block.indexes.emplace_back(*position);
    for (const proto::IndexPageLocation& page : stored.pages())
      index.pages.push_back(decode_page_location(object, page));
  }
}

/// Moves the compressed row groups out of `message`.
Result<ManifestBlock> decode_block(proto::Block& message, const TransactionId& writer,
                                   std::uint64_t first_row) {
  ManifestBlock stored{
      {.decoded_size = message.decoded_size(), .slices_size = message.slices_size()}};
  Block& block = stored.block;
  ASSIGN_OR_RETURN(block.object, decode_relative_reference(message.object(), writer));
  for (const proto::ObjectReference& file : message.sliced_files()) {
    ASSIGN_OR_RETURN(block.sliced_files.emplace_back(), decode_relative_reference(file, writer));
  }
  block.column_ids.reserve(static_cast<std::size_t>(message.column_ids_size()));
  for (const std::uint32_t id : message.column_ids()) block.column_ids.push_back({id});
  for (const proto::ConstantColumn& constant : message.constants()) {
    block.constants[ColumnId{constant.column_id()}] = decode_value(constant.value());
  }
  block.summaries = unpack_summaries(message.summaries());
  if (message.has_index_object()) {
    ASSIGN_OR_RETURN(block.index_object, decode_relative_reference(message.index_object(), writer));
    decode_block_indexes(message, block.index_object->id, block);
  }
  stored.first_row = first_row;
  if (message.compressed_row_groups().frame().empty()) {
    RETURN_IF_ERROR(decode_row_groups(message.row_groups(), first_row, block));
    stored.first_key = block.row_groups.front().first_key;
    stored.last_key = block.row_groups.back().last_key;
    stored.row_count = block.get_row_count();
    return stored;
  }
  proto::CompressedRowGroups& compressed = *message.mutable_compressed_row_groups();
  stored.first_key = compressed.first_key();
  stored.last_key = compressed.last_key();
  stored.compressed_row_groups = std::move(*compressed.mutable_frame());
  stored.row_groups_size = compressed.size();
  stored.row_count = compressed.row_count();
  return stored;
}

}  // namespace

std::uint64_t Block::get_row_count() const {
  std::uint64_t row_count = 0;
  for (const RowGroup& row_group : row_groups) row_count += row_group.row_count;
  return row_count;
}

std::size_t Block::get_file_index(const Extent& extent) const {
  // The row groups of a new file do not have its ID yet.
  const auto file = std::ranges::find(sliced_files, extent.object, &ObjectReference::id);
  return file == sliced_files.end() ? 0 : static_cast<std::size_t>(file - sliced_files.begin()) + 1;
}

std::uint64_t Block::get_stored_size() const { return sum_file_sizes(*this, get_file_count()); }

std::string_view Block::get_row_group_bytes(const RowGroup& group, std::string_view bytes) const {
  FENCELINE_ASSERT(sliced_files.empty() || bytes.size() == get_stored_size());
  const std::uint64_t file_offset = sum_file_sizes(*this, get_file_index(group.extent));
  return bytes.substr(file_offset + group.extent.offset, group.extent.size);
}

std::optional<std::size_t> Block::find_column_position(ColumnId column) const {
  const auto position = std::ranges::find(column_ids, column);
  if (position == column_ids.end()) return std::nullopt;
  return static_cast<std::size_t>(position - column_ids.begin());
}

std::string encode_manifest(std::span<const ManifestBlock> blocks, const TransactionId& writer) {
  proto::Manifest message;
  for (const ManifestBlock& stored : blocks) encode_block(stored, writer, *message.add_blocks());
  return encode_envelope(kManifestFormat, message);
}

Result<Manifest> decode_manifest(const ObjectReference& object, std::string_view bytes) {
  proto::Manifest message;
  RETURN_IF_ERROR(decode_envelope(kManifestFormat, bytes, message));
  Manifest manifest{object.get_extent()};
  manifest.blocks.reserve(static_cast<std::size_t>(message.blocks_size()));
  std::uint64_t next_row = 0;
  std::size_t compressed_size = 0;
  for (proto::Block& block : *message.mutable_blocks()) {
    ASSIGN_OR_RETURN(manifest.blocks.emplace_back(),
                     decode_block(block, object.id.transaction, next_row));
    next_row += manifest.blocks.back().row_count;
    compressed_size += manifest.blocks.back().compressed_row_groups.size();
  }
  manifest.memory_size = compressed_size + kDecodedSizeFactor * (bytes.size() - compressed_size) +
                         manifest.blocks.size() * sizeof(ManifestBlock);
  return manifest;
}

ManifestBlock compress_block(Block block) {
  ManifestBlock stored{.first_key = block.row_groups.front().first_key,
                       .last_key = block.row_groups.back().last_key,
                       .row_count = block.get_row_count()};
  if (block.row_groups.size() > kMaxUncompressedRowGroupCount) {
    google::protobuf::Arena arena;
    proto::RowGroupList& list = *google::protobuf::Arena::Create<proto::RowGroupList>(&arena);
    encode_row_groups(block, list);
    const std::string bytes = list.SerializeAsString();
    stored.compressed_row_groups = compress_bytes(bytes);
    stored.row_groups_size = static_cast<std::uint32_t>(bytes.size());
    block.row_groups = std::vector<RowGroup>();
  }
  stored.block = std::move(block);
  return stored;
}

Result<Block> decompress_block(const ManifestBlock& stored) {
  Block block = stored.block;
  if (stored.compressed_row_groups.empty()) {
    std::uint64_t next_row = stored.first_row;
    for (RowGroup& group : block.row_groups)
      group.first_row = std::exchange(next_row, next_row + group.row_count);
    return block;
  }
  if (stored.row_groups_size > kMaxRowGroupListSize) return make_malformed_error(block);
  const auto bytes = decompress_bytes(stored.compressed_row_groups, stored.row_groups_size);
  google::protobuf::Arena arena;
  proto::RowGroupList& list = *google::protobuf::Arena::Create<proto::RowGroupList>(&arena);
  if (!bytes || !list.ParseFromString(*bytes)) return make_malformed_error(block);
  RETURN_IF_ERROR(decode_row_groups(list, stored.first_row, block));
  return block;
}

Result<std::shared_ptr<const Block>> open_block(ObjectCache& cache,
                                                const std::shared_ptr<const Manifest>& manifest,
                                                std::size_t index) {
  const ManifestBlock& stored = manifest->blocks[index];
  if (stored.compressed_row_groups.empty())
    return std::shared_ptr<const Block>(manifest, &stored.block);
  // No stored extent is empty, so this key belongs to no other entry.
  const Extent key{manifest->extent.object, index, 0, {manifest->extent.checksum.value + index}};
  auto cached = cache.get_memory().find_decoded<DecompressedBlock>(key);
  if (!cached) {
    ASSIGN_OR_RETURN(Block block, decompress_block(stored));
    const std::size_t size = kDecodedSizeFactor * stored.row_groups_size;
    cached = cache.get_memory().insert_decoded(key, DecompressedBlock{std::move(block), size});
  }
  const Block* block = &cached->block;
  return std::shared_ptr<const Block>(std::move(cached), block);
}

std::span<const RowGroup> find_row_groups(const Block& block, std::span<const KeyRange> ranges) {
  const auto first =
      std::ranges::lower_bound(block.row_groups, ranges.front().lower, {}, &RowGroup::last_key);
  const std::optional<EncodedKey>& upper = ranges.back().upper;
  const auto starts_above = [&](const RowGroup& group) {
    return upper && group.first_key >= *upper;
  };
  return {first, std::find_if(first, block.row_groups.end(), starts_above)};
}

std::optional<SharedBytes> find_in_written_block(ObjectCache& cache, const Block& block,
                                                 const Extent& part) {
  const Extent whole = block.get_file(block.get_file_index(part)).get_extent();
  const std::optional<SharedBytes> file = cache.get_memory().find_bytes(whole);
  if (!file || part.offset + part.size > file->size()) return std::nullopt;
  return file->slice(part.offset, part.size);
}

Task<Result<SharedBytes>> read_block_files(CacheReader cache, const Block& block,
                                           RequestOptions options) {
  std::vector<Task<Result<SharedBytes>>> reads;
  reads.reserve(block.get_file_count());
  for (std::size_t index = 0; index < block.get_file_count(); ++index)
    reads.push_back(cache.read_uncached(block.get_file(index), options));
  if (reads.size() == 1) co_return co_await std::move(reads.front());
  CO_ASSIGN_OR_RETURN(const auto files,
                      co_await await_all(std::move(reads), block.get_file_count()));
  std::string bytes;
  bytes.reserve(block.get_stored_size());
  for (const SharedBytes& file : files) bytes += file.get_view();
  co_return SharedBytes(std::move(bytes));
}

std::vector<ObjectReference> list_block_objects(const Manifest& manifest) {
  std::vector<ObjectReference> objects;
  for (const ManifestBlock& stored : manifest.blocks) {
    objects.push_back(stored.block.object);
    std::ranges::copy(stored.block.sliced_files, std::back_inserter(objects));
    if (stored.block.index_object) objects.push_back(*stored.block.index_object);
  }
  return objects;
}

}  // namespace fenceline

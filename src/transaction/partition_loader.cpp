#include "transaction/partition_loader.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <ranges>

#include "block_storage/manifest_writer.h"
#include "common/exceptions.h"

namespace fenceline {
namespace {

/// This many threads encode faster than one connection delivers rows.
constexpr std::size_t kMaxPendingChunkCount = 6;

}  // namespace

struct PartitionLoader::EncodedChunk {
  /// Holds the row with the lowest key, and the memory reservation of all rows.
  RowBuffer first_row;
  std::vector<EncodedBlock> blocks;
  /// For each block and each indexed column. Empty without a primary key, because the entries then
  /// contain the block's ID.
  std::vector<std::vector<EntryList>> entries;
};

PartitionLoader::PartitionLoader(WriterServices services,
                                 std::shared_ptr<const TableDefinition> definition)
    : services_(services),
      definition_(std::move(definition)),
      reader_(services.cache, *definition_),
      indexes_(services, reader_, empty_content_.get_view()) {
  indexes_.start_build();
}

std::size_t PartitionLoader::choose_chunk_size(const TableDefinition& definition,
                                               const RowBuffer& sample) {
  const std::size_t block_size = estimate_full_block_size(definition, sample.columns);
  return (kMinChunkSize + block_size - 1) / block_size * block_size;
}

Result<std::shared_ptr<PartitionLoader::EncodedChunk>> PartitionLoader::encode_chunk(
    const TableDefinition& definition, RowBuffer rows) {
  ASSIGN_OR_RETURN(const SortedRows sorted, sort_rows(definition, std::move(rows.columns)));
  rows.columns = gather_rows(sorted.columns, RowList(sorted.order).first(1));
  auto chunk = std::make_shared<EncodedChunk>(std::move(rows));
  for (const RowList block_rows : divide_into_blocks(definition, sorted)) {
    const Block& block =
        chunk->blocks.emplace_back(encode_block(definition, sorted, block_rows)).block;
    if (definition.primary_key.empty()) continue;
    std::vector<EntryList>& lists = chunk->entries.emplace_back();
    for (const ColumnId column : definition.get_indexed_columns())
      lists.push_back(list_row_entries(block, sorted, definition.get_column_index(column)));
  }
  return chunk;
}

Task<Status> PartitionLoader::add_chunk(RowBuffer rows) {
  if (rows.partitions.empty()) co_return Status();
  asio::post(services_.runtime.get_compute_executor(),
             [definition = definition_, rows = std::move(rows),
              result = pending_chunks_.emplace_back()]() mutable {
               result.set(call_without_exceptions(
                   [&] { return encode_chunk(*definition, std::move(rows)); }));
             });
  const std::size_t max_pending_count =
      std::min(kMaxPendingChunkCount, services_.runtime.get_compute_thread_count());
  while (pending_chunks_.size() > max_pending_count ||
         (!pending_chunks_.empty() && pending_chunks_.front().is_set())) {
    CO_RETURN_IF_ERROR(co_await store_oldest_chunk());
  }
  co_return Status();
}

Task<Status> PartitionLoader::store_oldest_chunk() {
  CO_ASSIGN_OR_RETURN(const auto chunk, co_await pending_chunks_.front().wait());
  pending_chunks_.pop_front();
  const bool has_key = !definition_->primary_key.empty();
  if (has_key && !blocks_.empty()) {
    const EncodedKey& first_key = chunk->blocks.front().block.row_groups.front().first_key;
    FENCELINE_ASSERT(first_key >= last_key_);
    if (first_key == last_key_)
      co_return make_duplicate_error(*definition_, chunk->first_row.columns, 0);
  }
  for (std::size_t index = 0; index < chunk->blocks.size(); ++index) {
    Block& block = chunk->blocks[index].block;
    std::string& file = chunk->blocks[index].parquet_bytes;
    const std::string bytes = !has_key && indexes_.needs_block_bytes() ? file : std::string();
    CO_ASSIGN_OR_RETURN(block.object,
                        co_await services_.sink.add_object(ObjectKind::kBlock, std::move(file)));
    Task<Status> indexing = has_key ? indexes_.add_entries(block, std::move(chunk->entries[index]))
                                    : indexes_.add_block(block, bytes);
    CO_RETURN_IF_ERROR(co_await std::move(indexing));
    last_key_ = blocks_.emplace_back(compress_block(std::move(block))).last_key;
  }
  co_return Status();
}

Task<Status> PartitionLoader::store_pending_chunks() {
  while (!pending_chunks_.empty()) CO_RETURN_IF_ERROR(co_await store_oldest_chunk());
  co_return Status();
}

Task<Result<PartitionContent>> PartitionLoader::finish() {
  CO_RETURN_IF_ERROR(co_await store_pending_chunks());
  indexes_.check_block_order(blocks_);
  const ManifestWriter manifests(services_.cache, services_.sink, *definition_,
                                 empty_content_.get_view());
  CO_ASSIGN_OR_RETURN(PartitionContent content,
                      co_await manifests.replace_blocks(std::move(blocks_)));
  co_return co_await indexes_.finish(std::move(content));
}

}  // namespace fenceline

#include "block_storage/partition_writer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "block_storage/block_patch.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentRewrites = 4;
/// A change of up to this many rows mostly patches blocks, and waits for the store rather than the
/// CPU.
constexpr std::size_t kMaxSmallChangeCount = 8192;
constexpr std::size_t kMaxConcurrentPatches = 64;
/// The old rows, the new rows, and their keys or their file.
constexpr std::size_t kRewriteCopyCount = 3;

std::vector<ColumnSummary> rebind_summaries(std::span<const ColumnSummary> summaries,
                                            const TableDefinition& source,
                                            const TableDefinition& target) {
  std::vector<ColumnSummary> rebound;
  for (const auto& [from, to] : std::views::zip(source.columns, target.columns)) {
    if (const auto summary = find_summary(summaries, from.id))
      rebound.emplace_back(to.id).include(*summary);
  }
  return rebound;
}

void rebind_columns(Block& block, const TableDefinition& source, const TableDefinition& target) {
  const Block old_block = block;
  std::ranges::fill(block.column_ids, ColumnId());
  block.constants.clear();
  block.summaries = rebind_summaries(block.summaries, source, target);
  for (RowGroup& group : block.row_groups) {
    group.summaries =
        pack_summaries(rebind_summaries(unpack_summaries(group.summaries), source, target));
  }
  for (const auto& [from, to] : std::views::zip(source.columns, target.columns)) {
    const auto position = std::ranges::find(old_block.column_ids, from.id);
    if (position != old_block.column_ids.end()) {
      block.column_ids[static_cast<std::size_t>(position - old_block.column_ids.begin())] = to.id;
    } else {
      const auto constant = old_block.constants.find(from.id);
      block.constants[to.id] =
          constant == old_block.constants.end() ? from.initial_value : constant->second;
    }
  }
}

/// The index of a column that `source` has dropped gets the ID 0, which no definition indexes.
/// `backfill_id` invalidates the backfill steps in progress.
std::string rebind_indexes(std::string_view packed, const TableDefinition& source,
                           const TableDefinition& target, TransactionId backfill_id) {
  std::vector<PartitionIndex> indexes = unpack_indexes(packed);
  for (PartitionIndex& index : indexes) {
    const auto column = std::ranges::find(source.columns, index.column, &ColumnDefinition::id);
    const auto position = static_cast<std::size_t>(column - source.columns.begin());
    index.column = column == source.columns.end() ? ColumnId() : target.columns[position].id;
    if (index.backfill) index.backfill->id = backfill_id;
  }
  return pack_indexes(indexes);
}

bool have_same_column_history(const TableDefinition& left, const TableDefinition& right) {
  const auto is_same = [](const ColumnDefinition& a, const ColumnDefinition& b) {
    return a.id == b.id && are_identical(a.initial_value, b.initial_value);
  };
  return left.next_column_id == right.next_column_id &&
         std::ranges::equal(left.columns, right.columns, is_same);
}

/// Like `read_block_files`, for a block whose newest file is not stored yet.
Task<Result<SharedBytes>> read_new_block(WriterServices services, const EncodedBlock& encoded) {
  const std::vector<ObjectReference>& files = encoded.block.sliced_files;
  std::string bytes = encoded.parquet_bytes;
  if (!files.empty()) {
    const Block earlier{.object = files.front(), .sliced_files = {files.begin() + 1, files.end()}};
    const RequestOptions options{services.read_class};
    CO_ASSIGN_OR_RETURN(const SharedBytes stored,
                        co_await read_block_files(services.cache, earlier, options));
    bytes += stored.get_view();
  }
  co_return SharedBytes(std::move(bytes));
}

}  // namespace

Task<Result<SharedBytes>> PartitionWriter::read_block(const Block& block) const {
  return read_block_files(services_.cache, block, {services_.read_class});
}

void PartitionWriter::discard_replaced_objects(std::span<const ManifestBlock> old_blocks,
                                               std::span<const ManifestBlock> new_blocks) const {
  absl::flat_hash_set<ObjectId> live_objects;
  for (const Block& block : new_blocks | std::views::transform(&ManifestBlock::block)) {
    live_objects.insert(block.object.id);
    for (const ObjectReference& file : block.sliced_files) live_objects.insert(file.id);
    if (block.index_object) live_objects.insert(block.index_object->id);
  }
  for (const Block& block : old_blocks | std::views::transform(&ManifestBlock::block)) {
    for (std::size_t index = 0; index < block.get_file_count(); ++index) {
      const ObjectReference& file = block.get_file(index);
      if (!live_objects.contains(file.id)) services_.sink.discard_object({file});
    }
    if (block.index_object && !live_objects.contains(block.index_object->id))
      services_.sink.discard_object({*block.index_object});
  }
}

Task<Result<PartitionContent>> PartitionWriter::change_rows(
    PartitionContent content, std::vector<ColumnVector> inserted,
    std::span<const std::uint64_t> deleted_rows) const {
  const auto sort = [&] { return sort_rows(definition_, std::move(inserted)); };
  CO_ASSIGN_OR_RETURN(const SortedRows rows,
                      co_await services_.compute(get_decoded_size(inserted), sort));
  const RowDelta delta{&rows, rows.order, deleted_rows};
  ManifestWriter manifests = edit_manifests(content);
  const auto runs = manifests.narrow_selection(delta);
  CO_ASSIGN_OR_RETURN(const std::vector<ManifestBlock> old_blocks,
                      co_await manifests.load_blocks());
  std::vector<BlockRewrite> rewrites;
  auto first_block = old_blocks.begin();
  for (const auto& [run_delta, end_row] : runs) {
    const auto end = std::ranges::lower_bound(old_blocks, end_row, {}, &ManifestBlock::first_row);
    std::ranges::move(plan_rewrites({std::exchange(first_block, end), end}, run_delta),
                      std::back_inserter(rewrites));
  }
  IndexWriter indexes(services_, reader_, content.get_view());
  indexes.start_change(delta, old_blocks, rewrites);
  std::vector<Task<Result<std::vector<ManifestBlock>>>> tasks;
  tasks.reserve(rewrites.size());
  const bool is_small = delta.inserted.size() + delta.deleted.size() <= kMaxSmallChangeCount;
  for (const BlockRewrite& rewrite : rewrites) tasks.push_back(rewrite_blocks(rewrite, indexes));
  CO_ASSIGN_OR_RETURN(
      auto results, co_await await_all(std::move(tasks),
                                       is_small ? kMaxConcurrentPatches : kMaxConcurrentRewrites));
  std::vector<ManifestBlock> blocks;
  std::ranges::move(results | std::views::join, std::back_inserter(blocks));
  discard_replaced_objects(old_blocks, blocks);
  // The new rows can be those of an UPDATE, which keep values of the source tables.
  const bool is_replaced = deleted_rows.size() == content.row_count &&
                           !indexes.keeps_deleted_entries() &&
                           (rows.order.empty() || content.source_tables.empty());
  CO_ASSIGN_OR_RETURN(PartitionContent changed,
                      co_await finish_content(manifests, std::move(blocks), indexes));
  if (is_replaced) changed.source_tables.clear();
  if (!deleted_rows.empty()) changed.is_append_only = is_replaced && !changed.is_empty();
  co_return changed;
}

Task<Result<PartitionContent>> PartitionWriter::finish_content(const ManifestWriter& manifests,
                                                               std::vector<ManifestBlock> blocks,
                                                               IndexWriter& indexes) {
  indexes.check_block_order(blocks);
  indexes.discard_block_indexes(blocks);
  CO_ASSIGN_OR_RETURN(PartitionContent content,
                      co_await manifests.replace_blocks(std::move(blocks)));
  co_return co_await indexes.finish(std::move(content));
}

Task<Result<std::vector<ManifestBlock>>> PartitionWriter::rewrite_blocks(
    const BlockRewrite& rewrite, IndexWriter& indexes) const {
  const RowDelta& delta = rewrite.delta;
  if (rewrite.keeps_block()) co_return std::vector(1, *rewrite.blocks.front());
  if (rewrite.blocks.empty() && delta.inserted.size() == delta.new_rows->order.size())
    co_return co_await write_blocks(*delta.new_rows, indexes);
  std::vector<Block> old_blocks;
  for (const ManifestBlock* stored : rewrite.blocks) {
    CO_ASSIGN_OR_RETURN(old_blocks.emplace_back(), decompress_block(*stored));
  }
  const bool is_patch = old_blocks.size() == 1 &&
                        !indexes.needs_new_summaries(old_blocks.front()) &&
                        can_patch_block(definition_, old_blocks.front(), delta);
  std::vector<MergeStep> steps;
  std::size_t size = 0;
  if (is_patch) {
    size = old_blocks.front().get_stored_size();
  } else {
    CO_ASSIGN_OR_RETURN(steps, plan_merge_steps(reader_, old_blocks, delta));
    size = std::ranges::max(steps | std::views::transform(&MergeStep::decoded_size));
  }
  size *= kRewriteCopyCount;
  CO_RETURN_IF_ERROR(
      co_await services_.throttle.acquire_size(size, services_.cache.find_interruption()));
  Task<Result<std::vector<ManifestBlock>>> writing =
      is_patch ? write_patched_block(old_blocks.front(), delta, indexes)
               : write_merged_blocks(steps, indexes);
  Result<std::vector<ManifestBlock>> blocks = co_await std::move(writing);
  services_.throttle.release_size(size);
  co_return blocks;
}

Task<Result<std::vector<ManifestBlock>>> PartitionWriter::write_merged_blocks(
    std::span<const MergeStep> steps, IndexWriter& indexes) const {
  std::vector<ManifestBlock> blocks;
  const Block* block = nullptr;
  SharedBytes bytes;
  for (const MergeStep& step : steps) {
    const RowDelta& delta = step.delta;
    std::vector<ColumnVector> columns = make_empty_columns(definition_);
    for (const MergeStep::Input& input : step.inputs) {
      if (std::exchange(block, input.block) != input.block) {
        CO_ASSIGN_OR_RETURN(bytes, co_await read_block(*block));
      }
      const auto append_rows = [&]() -> Status {
        ASSIGN_OR_RETURN(const auto stored,
                         reader_.decode_row_groups(*block, input.row_groups, bytes.get_view()));
        delta.append_surviving_rows(columns, stored, input.row_groups.front().first_row);
        return {};
      };
      CO_RETURN_IF_ERROR(co_await services_.compute(step.decoded_size, append_rows));
    }
    const auto merge = [&] {
      delta.append_inserted_rows(columns);
      return sort_rows(definition_, std::move(columns));
    };
    const std::size_t size = get_decoded_size(columns) + get_decoded_size(delta.new_rows->columns);
    CO_ASSIGN_OR_RETURN(const SortedRows rows, co_await services_.compute(size, merge));
    if (rows.order.empty()) continue;
    CO_ASSIGN_OR_RETURN(auto written, co_await write_blocks(rows, indexes));
    std::ranges::move(written, std::back_inserter(blocks));
  }
  co_return blocks;
}

Task<Result<std::vector<ManifestBlock>>> PartitionWriter::write_patched_block(
    const Block& block, RowDelta delta, IndexWriter& indexes) const {
  services_.sink.record_block_patch();
  CO_ASSIGN_OR_RETURN(
      const PatchInput input,
      co_await read_patch_input(services_.cache, block, delta, services_.read_class));
  const auto patch = [&] { return patch_block(reader_, block, input, delta); };
  CO_ASSIGN_OR_RETURN(EncodedBlock encoded,
                      co_await run_on(services_.runtime.get_compute_executor(), patch));
  std::vector<ManifestBlock> blocks(1);
  CO_ASSIGN_OR_RETURN(blocks.front(), co_await store_block(std::move(encoded), indexes));
  co_return blocks;
}

Task<Result<std::vector<ManifestBlock>>> PartitionWriter::write_blocks(const SortedRows& rows,
                                                                       IndexWriter& indexes) const {
  const auto divide = [&] { return divide_into_blocks(definition_, rows); };
  const std::vector<RowList> block_rows =
      co_await services_.compute(get_decoded_size(rows.columns), divide);
  std::vector<ManifestBlock> blocks(block_rows.size());
  const auto start_write = [&](std::size_t index) {
    return write_block(rows, block_rows[index], blocks[index], indexes);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      blocks.size(), services_.runtime.get_compute_thread_count(), start_write));
  co_return blocks;
}

Task<Status> PartitionWriter::write_block(const SortedRows& rows, RowList block_rows,
                                          ManifestBlock& stored, IndexWriter& indexes) const {
  const auto encode = [&] { return encode_block(definition_, rows, block_rows); };
  EncodedBlock encoded = co_await run_on(services_.runtime.get_compute_executor(), encode);
  CO_ASSIGN_OR_RETURN(stored, co_await store_block(std::move(encoded), indexes));
  co_return Status();
}

Task<Result<ManifestBlock>> PartitionWriter::store_block(EncodedBlock encoded,
                                                         IndexWriter& indexes) const {
  SharedBytes bytes;
  if (indexes.needs_block_bytes()) {
    CO_ASSIGN_OR_RETURN(bytes, co_await read_new_block(services_, encoded));
  }
  CO_ASSIGN_OR_RETURN(
      encoded.block.object,
      co_await services_.sink.add_object(ObjectKind::kBlock, std::move(encoded.parquet_bytes)));
  CO_RETURN_IF_ERROR(co_await indexes.add_block(encoded.block, bytes.get_view()));
  co_return compress_block(std::move(encoded.block));
}

Task<Result<PartitionContent>> PartitionWriter::build_indexes(PartitionContent content) const {
  if (!lacks_indexes(definition_, content.get_view())) co_return content;
  const ManifestWriter manifests = edit_manifests(content);
  CO_ASSIGN_OR_RETURN(std::vector<ManifestBlock> blocks, co_await manifests.load_blocks());
  IndexWriter indexes(services_, reader_, content.get_view());
  indexes.start_build();
  const auto start_block = [&](std::size_t index) {
    return indexes.run_throttled(blocks[index], reindex_block(blocks[index], indexes));
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(blocks.size(), kMaxConcurrentRewrites, start_block));
  co_return co_await finish_content(manifests, std::move(blocks), indexes);
}

Task<Status> PartitionWriter::reindex_block(ManifestBlock& stored, IndexWriter& indexes) const {
  CO_ASSIGN_OR_RETURN(Block block, decompress_block(stored));
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await read_block(block));
  const auto summarize = [&] {
    return summarize_indexed_columns(reader_, bytes.get_view(), block);
  };
  CO_RETURN_IF_ERROR(co_await run_on(services_.runtime.get_compute_executor(), summarize));
  CO_RETURN_IF_ERROR(co_await indexes.add_block(block, bytes.get_view()));
  stored = compress_block(std::move(block));
  co_return Status();
}

Task<Result<PartitionContent>> PartitionWriter::adopt_content(PartitionContent content,
                                                              const TableDefinition& source) const {
  content.indexes =
      rebind_indexes(content.indexes, source, definition_, services_.sink.get_transaction_id());
  IndexWriter indexes(services_, reader_, content.get_view());
  if (have_same_column_history(source, definition_)) co_return co_await indexes.finish(content);
  const ManifestWriter manifests = edit_manifests(content);
  CO_ASSIGN_OR_RETURN(std::vector<ManifestBlock> blocks, co_await manifests.load_blocks());
  for (ManifestBlock& stored : blocks) {
    CO_ASSIGN_OR_RETURN(Block block, decompress_block(stored));
    rebind_columns(block, source, definition_);
    stored = compress_block(std::move(block));
  }
  co_return co_await finish_content(manifests, std::move(blocks), indexes);
}

}  // namespace fenceline

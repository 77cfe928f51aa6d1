#include "block_storage/partition_writer.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "block_storage/block_reader.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentRewrites = 4;

template <typename T>
std::span<const T> take_prefix(std::span<const T>& values, auto predicate) {
  const auto prefix = std::span(values.begin(), std::ranges::partition_point(values, predicate));
  values = values.subspan(prefix.size());
  return prefix;
}

void rebind_columns(Block& block, const TableDefinition& source, const TableDefinition& target) {
  const Block old_block = block;
  std::ranges::fill(block.column_ids, ColumnId());
  block.constants.clear();
  block.summaries.clear();
  block.indexes.clear();
  for (const auto& [from, to] : std::views::zip(source.columns, target.columns)) {
    const auto position = std::ranges::find(old_block.column_ids, from.id);
    if (position != old_block.column_ids.end()) {
      block.column_ids[static_cast<std::size_t>(position - old_block.column_ids.begin())] = to.id;
    } else {
      const auto constant = old_block.constants.find(from.id);
      block.constants[to.id] =
          constant == old_block.constants.end() ? from.initial_value : constant->second;
    }
    if (const ColumnSummary* summary = find_summary(old_block.summaries, from.id)) {
      block.summaries.emplace_back(*summary).column = to.id;
    }
    if (old_block.indexes.contains(from.id)) block.indexes[to.id] = old_block.indexes.at(from.id);
  }
}

bool have_same_column_history(const TableDefinition& left, const TableDefinition& right) {
  const auto is_same = [](const ColumnDefinition& a, const ColumnDefinition& b) {
    return a.id == b.id && a.initial_value == b.initial_value;
  };
  return left.next_column_id == right.next_column_id &&
         std::ranges::equal(left.columns, right.columns, is_same);
}

}  // namespace

Task<Result<std::vector<Block>>> PartitionWriter::load_blocks(
    const PartitionContent& content) const {
  if (content.is_empty()) co_return std::vector<Block>();
  CO_ASSIGN_OR_RETURN(const auto manifest, co_await load_manifest(services_.cache, content));
  co_return manifest->blocks;
}

Task<Result<std::vector<ColumnVector>>> PartitionWriter::read_block(const Block& block) const {
  const RequestOptions options{RequestClass::kUpload};
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                      co_await services_.cache.read_uncached(block.object, options));
  const auto decode = [&] {
    return BlockReader(services_.cache, definition_).decode_block(block, bytes.get_view());
  };
  co_return co_await run_on(services_.runtime.get_compute_executor(), decode);
}

Task<Result<PartitionContent>> PartitionWriter::change_rows(
    PartitionContent content, std::vector<ColumnVector> inserted,
    std::span<const std::uint64_t> deleted_rows) const {
  const auto sort = [&] { return sort_rows(definition_, std::move(inserted)); };
  CO_ASSIGN_OR_RETURN(const SortedRows rows,
                      co_await run_on(services_.runtime.get_compute_executor(), sort));
  CO_ASSIGN_OR_RETURN(const std::vector<Block> old_blocks, co_await load_blocks(content));
  std::vector<Block> blocks;
  if (old_blocks.empty()) CO_RETURN_IF_ERROR(co_await write_blocks(rows, blocks));

  std::vector<BlockChange> changes;
  RowList remaining_rows = rows.order;
  for (const Block& block : old_blocks) {
    const RowGroup* next = &block == &old_blocks.back() ? nullptr : &(&block)[1].row_groups.front();
    const auto is_inserted_here = [&](std::uint32_t row) {
      return next == nullptr || rows.keys.get_bytes(row) < next->first_key;
    };
    const auto is_deleted_here = [&](std::uint64_t row) {
      return next == nullptr || row < next->first_row;
    };
    changes.push_back({&block, take_prefix(remaining_rows, is_inserted_here),
                       take_prefix(deleted_rows, is_deleted_here)});
  }
  const auto start_change = [&](std::size_t index) { return change_block(changes[index], rows); };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(changes.size(), kMaxConcurrentRewrites, start_change));
  for (BlockChange& change : changes) std::ranges::move(change.result, std::back_inserter(blocks));
  co_return co_await replace_manifest(content, std::move(blocks));
}

Task<Status> PartitionWriter::change_block(BlockChange& change, const SortedRows& inserted) const {
  const Block& block = *change.block;
  // Rows that follow a large block begin a new one. A small block absorbs them, so that a series of
  // small inserts leaves no series of small blocks.
  const bool keeps_block =
      change.deleted_rows.empty() &&
      (change.inserted.empty() ||
       (block.object.size >= kTargetBlockSize / 2 &&
        (definition_.primary_key.empty() ||
         inserted.keys.get_bytes(change.inserted.front()) > block.row_groups.back().last_key)));
  std::vector<ColumnVector> stored;
  if (keeps_block) {
    change.result.push_back(block);
    if (change.inserted.empty()) co_return Status();
  } else {
    if (change.deleted_rows.size() < block.get_row_count()) {
      CO_ASSIGN_OR_RETURN(stored, co_await read_block(block));
    }
    services_.sink.discard_object({block.object});
    if (block.index_object) services_.sink.discard_object({*block.index_object});
  }

  const auto merge = [&] {
    std::vector<ColumnVector> columns = make_empty_columns(definition_);
    std::vector<std::uint32_t> kept_rows;
    for (std::uint32_t row = 0; !stored.empty() && row < stored.front().size(); ++row) {
      const std::uint64_t ordinal = block.row_groups.front().first_row + row;
      if (!std::ranges::binary_search(change.deleted_rows, ordinal)) kept_rows.push_back(row);
    }
    for (std::size_t index = 0; index < columns.size(); ++index) {
      if (!stored.empty()) columns[index].append_rows(stored[index], kept_rows);
      columns[index].append_rows(inserted.columns[index], change.inserted);
    }
    return sort_rows(definition_, std::move(columns));
  };
  CO_ASSIGN_OR_RETURN(const SortedRows rows,
                      co_await run_on(services_.runtime.get_compute_executor(), merge));
  co_return co_await write_blocks(rows, change.result);
}

Task<Status> PartitionWriter::write_blocks(const SortedRows& rows,
                                           std::vector<Block>& blocks) const {
  const std::vector<RowList> block_rows = divide_into_blocks(definition_, rows);
  const std::size_t first = blocks.size();
  blocks.resize(first + block_rows.size());
  const auto start_write = [&](std::size_t index) {
    return write_block(rows, block_rows[index], blocks[first + index]);
  };
  co_return co_await run_concurrently(block_rows.size(),
                                      services_.runtime.get_compute_thread_count(), start_write);
}

Task<Status> PartitionWriter::write_block(const SortedRows& rows, RowList block_rows,
                                          Block& block) const {
  const auto encode = [&] { return encode_block(definition_, rows, block_rows); };
  EncodedBlock encoded = co_await run_on(services_.runtime.get_compute_executor(), encode);
  CO_ASSIGN_OR_RETURN(block, co_await store_block(std::move(encoded)));
  co_return Status();
}

Task<Result<Block>> PartitionWriter::store_block(EncodedBlock encoded) const {
  ObjectSink& sink = services_.sink;
  if (!encoded.parquet_bytes.empty()) {
    CO_ASSIGN_OR_RETURN(
        encoded.block.object,
        co_await sink.add_object(ObjectKind::kBlock, std::move(encoded.parquet_bytes)));
  }
  if (!encoded.index_bytes.empty()) {
    CO_ASSIGN_OR_RETURN(
        encoded.block.index_object,
        co_await sink.add_object(ObjectKind::kIndex, std::move(encoded.index_bytes)));
  }
  co_return std::move(encoded.block);
}

Task<Result<PartitionContent>> PartitionWriter::build_indexes(PartitionContent content) const {
  CO_ASSIGN_OR_RETURN(std::vector<Block> blocks, co_await load_blocks(content));
  const auto start_block = [&](std::size_t index) { return reindex_block(blocks[index]); };
  CO_RETURN_IF_ERROR(co_await run_concurrently(blocks.size(), kMaxConcurrentRewrites, start_block));
  co_return co_await replace_manifest(content, std::move(blocks));
}

Task<Status> PartitionWriter::reindex_block(Block& block) const {
  CO_ASSIGN_OR_RETURN(const std::vector<ColumnVector> columns, co_await read_block(block));
  if (block.index_object) services_.sink.discard_object({*block.index_object});
  const auto build = [&] {
    std::vector<std::uint32_t> rows(block.get_row_count());
    std::iota(rows.begin(), rows.end(), 0);
    std::vector<RowList> row_groups;
    for (const RowGroup& group : block.row_groups) {
      row_groups.push_back(RowList(rows).subspan(
          group.first_row - block.row_groups.front().first_row, group.row_count));
    }
    EncodedBlock encoded{block};
    index_block(definition_, columns, row_groups, encoded);
    return encoded;
  };
  EncodedBlock encoded = co_await run_on(services_.runtime.get_compute_executor(), build);
  CO_ASSIGN_OR_RETURN(block, co_await store_block(std::move(encoded)));
  co_return Status();
}

Task<Result<PartitionContent>> PartitionWriter::adopt_content(PartitionContent content,
                                                              const TableDefinition& source) const {
  if (have_same_column_history(source, definition_)) co_return content;
  CO_ASSIGN_OR_RETURN(std::vector<Block> blocks, co_await load_blocks(content));
  for (Block& block : blocks) rebind_columns(block, source, definition_);
  co_return co_await replace_manifest(content, std::move(blocks));
}

Task<Result<PartitionContent>> PartitionWriter::replace_manifest(const PartitionContent& content,
                                                                 std::vector<Block> blocks) const {
  if (content.manifest) services_.sink.discard_object({*content.manifest});
  PartitionContent result;
  if (blocks.empty()) co_return result;
  for (const Block& block : blocks) {
    result.row_count += block.get_row_count();
    result.byte_count += block.object.size;
  }
  for (const ColumnId column : definition_.get_indexed_columns()) {
    if (auto summary = merge_summaries(blocks | std::views::transform(&Block::summaries), column))
      result.summaries.push_back(*std::move(summary));
  }
  std::string manifest = encode_manifest(blocks);
  if (manifest.size() <= kMaxInlineManifestSize) {
    result.inline_manifest = std::move(manifest);
  } else {
    CO_ASSIGN_OR_RETURN(result.manifest, co_await services_.sink.add_object(ObjectKind::kManifest,
                                                                            std::move(manifest)));
  }
  co_return result;
}

}  // namespace fenceline

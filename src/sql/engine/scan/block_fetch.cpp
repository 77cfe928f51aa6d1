#include "sql/engine/scan/block_fetch.h"

#include <algorithm>
#include <ranges>

#include "block_storage/page_decoder.h"
#include "common/allocation_guard.h"
#include "common/exceptions.h"

namespace fenceline {
namespace {

std::vector<ColumnId> list_stored_columns(const Block& block, std::span<const ColumnId> columns) {
  std::vector<ColumnId> stored;
  for (const ColumnId column : columns) {
    if (std::ranges::contains(block.column_ids, column)) stored.push_back(column);
  }
  return stored;
}

ChunkType get_column_type(const TableScan& scan, ColumnId column) {
  return get_chunk_type(scan.get_reader().get_definition().get_column(column).type);
}

}  // namespace

BlockFetch::BlockFetch(const TableScan& scan, std::vector<RowGroupLocation> locations)
    : scan_(scan), locations_(std::move(locations)), reads_(locations_.size()) {
  const Block* block = nullptr;
  std::vector<ColumnId> columns;
  for (auto&& [location, read] : std::views::zip(locations_, reads_)) {
    if (std::exchange(block, location.block.get()) != location.block.get())
      columns = list_stored_columns(*block, scan.get_columns());
    const RowGroup& group = *location.row_group;
    if (cached_batches_.emplace_back(scan.get_reader().find_row_group(*block, group, columns))) {
      read.result.emplace();
      continue;
    }
    read.extent = group.extent;
    read.row_count = group.row_count;
    for (const ColumnId column : columns)
      add_chunk(read, locate_chunk(*block, group, column, get_column_type(scan, column)));
  }
  if (std::ranges::all_of(reads_, [](const ChunkRead& read) { return read.result.has_value(); })) {
    has_asked_owners_.set();
    completion_.set({});
  }
}

Task<> BlockFetch::fetch_chunks(std::shared_ptr<BlockFetch> previous) {
  Status status = co_await await_without_exceptions(read_chunks(std::move(previous)));
  has_asked_owners_.set();
  completion_.set(std::move(status));
}

Task<Status> BlockFetch::read_chunks(std::shared_ptr<BlockFetch> previous) {
  ObjectCache& cache = scan_.get_cache();
  const ReadContext context = scan_.make_context(RequestClass::kScan);
  std::uint64_t size = 0;
  for (const ChunkRead& read : reads_) size += read.result ? 0 : read.get_chunks_size();
  CO_RETURN_IF_ERROR(memory_.resize(size));
  for (auto&& [location, read] : std::views::zip(locations_, reads_)) {
    if (read.result) continue;
    if (const auto bytes = find_in_written_block(cache, *location.block, read.extent))
      read.extract_chunks(*bytes);
  }
  read_local_chunks(cache.get_local_reader(), reads_);

  if (previous) co_await previous->has_asked_owners_.wait();
  previous.reset();
  // An owner that gives no answer is bypassed, so the second attempt asks for another copy.
  for (int attempt = 0; attempt < 2 && cache.get_pool().has_peers(); ++attempt) {
    choose_owners();
    const bool has_all_answers = co_await read_peer_chunks(cache.get_pool(), reads_, context);
    if (has_all_answers) break;
  }
  has_asked_owners_.set();

  Status status = co_await read_stored_chunks(cache.get_local_reader(), reads_, context);
  if (!status && status.error().code != ErrorCode::kOutOfMemory)
    status = std::unexpected(make_retryable_error(status.error()));
  co_return status;
}

void BlockFetch::choose_owners() {
  std::optional<Placement> last_placement;
  std::optional<MemberId> owner;
  for (auto&& [location, read] : std::views::zip(locations_, reads_)) {
    if (read.result) continue;
    Placement placement = scan_.compute_placement(location);
    if (placement != last_placement) owner = scan_.get_cache().get_pool().find_owner(placement);
    read.table = placement.table;
    last_placement = std::move(placement);
    read.owner = owner;
  }
}

Task<Result<std::vector<RowBatch>>> BlockFetch::decode_row_groups(
    std::size_t first, std::size_t count, std::uint64_t table_row_count) const {
  CO_RETURN_IF_ERROR(co_await completion_.wait());
  const auto decode = [&]() -> Result<std::vector<RowBatch>> {
    std::vector<RowBatch> batches;
    batches.reserve(count);
    for (std::size_t index = first; index < first + count; ++index) {
      ASSIGN_OR_RETURN(batches.emplace_back(), decode_row_group(index, table_row_count));
      scan_.narrow_to_keys(*locations_[index].row_group, batches.back());
    }
    return batches;
  };
  co_return call_guarded("decoded rows", nullptr, decode);
}

Result<RowBatch> BlockFetch::decode_row_group(std::size_t index,
                                              std::optional<std::uint64_t> table_row_count) const {
  const Block& block = *locations_[index].block;
  const RowGroup& group = *locations_[index].row_group;
  const std::optional<RowBatch>& cached = cached_batches_[index];
  const std::span<const ColumnId> columns = scan_.get_columns();
  if (cached && cached->columns.size() == columns.size()) return *cached;

  const BlockReader& reader = scan_.get_reader();
  const std::optional<RowGroupPages> pages =
      parse_pages(*reads_[index].result, reads_[index].chunks.size());
  FENCELINE_ASSERT(cached || pages);
  RowBatch batch{.row_count = group.row_count};
  std::size_t stored_index = 0;
  for (const ColumnId column : columns) {
    RETURN_IF_ERROR(check_allocation());
    if (!std::ranges::contains(block.column_ids, column)) {
      batch.columns.push_back(std::make_shared<ColumnVector>(
          reader.make_constant_column(block, column, group.row_count)));
    } else if (cached) {
      batch.columns.push_back(cached->columns[stored_index++]);
    } else {
      ASSIGN_OR_RETURN(ColumnVector values,
                       decode_page_column(*pages, stored_index++, get_column_type(scan_, column),
                                          group.row_count));
      batch.columns.push_back(std::make_shared<ColumnVector>(std::move(values)));
    }
  }
  const std::uint64_t row_size = 1 + batch.get_memory_size() / std::max(group.row_count, 1U);
  if (!cached && table_row_count &&
      scan_.get_cache().get_memory().admits_scan(row_size * *table_row_count))
    reader.cache_columns(block, group, columns, batch);
  return batch;
}

}  // namespace fenceline

#include "sql/copy/export_source.h"

#include <algorithm>
#include <deque>

#include "catalog/table_scan.h"
#include "common/exceptions.h"
#include "common/interruptible_wait.h"
#include "common/memory_budget.h"

namespace fenceline {
namespace {

constexpr std::size_t kDecodedChunkSize = std::size_t{512} << 10;
constexpr std::size_t kEncodedChunkSize = std::size_t{128} << 10;
constexpr std::size_t kMaxRowGroupsPerChunk = 8;
constexpr std::size_t kPartitionsPerSelection = 16;
/// The reads ahead hide the store's latency.
constexpr std::size_t kMaxBlockReadCount = 8;

class QuerySource final : public ExportSource {
 public:
  explicit QuerySource(std::function<Task<Result<std::optional<RowBatch>>>()> fetch_batch)
      : fetch_batch_(std::move(fetch_batch)) {}

  Task<Result<std::optional<ChunkLoader>>> take_chunk() override {
    std::vector<RowBatch> batches;
    for (std::size_t memory_size = 0; memory_size < kDecodedChunkSize;) {
      CO_ASSIGN_OR_RETURN(std::optional<RowBatch> batch, co_await fetch_batch_());
      if (!batch) break;
      for (const auto& column : batch->columns) memory_size += column->get_memory_size();
      batches.push_back(*std::move(batch));
    }
    if (batches.empty()) co_return std::nullopt;
    co_return [batches = std::move(batches)] { return batches; };
  }

 private:
  std::function<Task<Result<std::optional<RowBatch>>>()> fetch_batch_;
};

Task<> read_block(CacheReader cache, std::shared_ptr<const Block> block,
                  AsyncValue<Result<SharedBytes>> bytes) {
  const RequestOptions options{RequestClass::kScan};
  Result<SharedBytes> result =
      co_await await_without_exceptions(read_block_files(cache, *block, options));
  bytes.set(std::move(result));
}

Result<std::vector<RowBatch>> decode_row_groups(const BlockReader& reader, const Block& block,
                                                std::string_view bytes,
                                                std::span<const RowGroup> row_groups,
                                                std::span<const ColumnId> columns) {
  std::vector<RowBatch> batches;
  for (const RowGroup& row_group : row_groups) {
    const std::string_view group_bytes = block.get_row_group_bytes(row_group, bytes);
    std::vector<ColumnVector> values;
    for (const ColumnId column : columns) {
      ASSIGN_OR_RETURN(ColumnVector decoded,
                       reader.decode_column(block, row_group, column, group_bytes));
      values.push_back(std::move(decoded));
    }
    batches.push_back(make_row_batch(std::move(values)));
  }
  return batches;
}

class TableSource final : public ExportSource {
 public:
  TableSource(ObjectCache& cache, const Interruption& interruption,
              std::shared_ptr<const TableVersion> table, std::vector<ColumnId> columns)
      : cache_(cache),
        interruption_(interruption),
        definition_(table->definition),
        columns_(std::move(columns)),
        scan_({cache, &interruption}, std::move(table), columns_, {}),
        partitions_(scan_.get_partitions()) {}

  Task<Result<std::optional<ChunkLoader>>> take_chunk() override {
    CO_RETURN_IF_ERROR(co_await start_reads());
    if (reads_.empty()) co_return std::nullopt;
    BlockRead& read = reads_.front();
    CO_ASSIGN_OR_RETURN(Result<SharedBytes> result,
                        co_await wait_interruptibly(read.bytes, interruption_));
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes, std::move(result));
    ChunkLoader loader = [&cache = cache_, definition = definition_, columns = columns_,
                          block = read.block, bytes,
                          row_groups = take_row_groups(read.remaining_row_groups)] {
      return decode_row_groups(BlockReader(cache, *definition), *block, bytes.get_view(),
                               row_groups, columns);
    };
    if (read.remaining_row_groups.empty()) reads_.pop_front();
    co_return loader;
  }

 private:
  struct BlockRead {
    std::shared_ptr<const Block> block;
    std::span<const RowGroup> remaining_row_groups;
    MemoryReservation memory;
    AsyncValue<Result<SharedBytes>> bytes;
  };

  static std::span<const RowGroup> take_row_groups(std::span<const RowGroup>& row_groups) {
    const std::size_t max_count = std::min(row_groups.size(), kMaxRowGroupsPerChunk);
    std::size_t count = 0;
    for (std::size_t size = 0; count < max_count && size < kEncodedChunkSize; ++count)
      size += row_groups[count].extent.size;
    return std::exchange(row_groups, row_groups.subspan(count)).first(count);
  }

  Task<Status> start_reads() {
    const Executor executor = co_await asio::this_coro::executor;
    while (reads_.size() < kMaxBlockReadCount && !(unread_blocks_.empty() && partitions_.empty())) {
      if (unread_blocks_.empty()) {
        CO_RETURN_IF_ERROR(co_await select_blocks());
        continue;
      }
      MemoryReservation memory(
          "COPY output", reads_.empty() ? MemoryPriority::kNormal : MemoryPriority::kOptional);
      if (Status status = memory.resize(unread_blocks_.front()->get_stored_size()); !status)
        co_return reads_.empty() ? status : Status();
      const BlockRead& read = reads_.emplace_back(
          unread_blocks_.front(), unread_blocks_.front()->row_groups, std::move(memory));
      unread_blocks_.pop_front();
      spawn_task(executor, read_block({cache_, scan_.make_context(RequestClass::kScan)}, read.block,
                                      read.bytes));
    }
    co_return Status();
  }

  Task<Status> select_blocks() {
    const std::size_t count = std::min(partitions_.size(), kPartitionsPerSelection);
    CO_ASSIGN_OR_RETURN(const auto locations,
                        co_await scan_.select_row_groups(partitions_.first(count)));
    partitions_ = partitions_.subspan(count);
    for (const RowGroupLocation& location : locations) {
      if (location.row_group == location.block->row_groups.data())
        unread_blocks_.push_back(location.block);
    }
    co_return Status();
  }

  ObjectCache& cache_;
  const Interruption& interruption_;
  std::shared_ptr<const TableDefinition> definition_;
  std::vector<ColumnId> columns_;
  TableScan scan_;
  /// Those whose blocks are not yet selected.
  std::span<const std::size_t> partitions_;
  std::deque<std::shared_ptr<const Block>> unread_blocks_;
  std::deque<BlockRead> reads_;
};

}  // namespace

std::unique_ptr<ExportSource> make_query_source(
    std::function<Task<Result<std::optional<RowBatch>>>()> fetch_batch) {
  return std::make_unique<QuerySource>(std::move(fetch_batch));
}

std::unique_ptr<ExportSource> make_table_source(ObjectCache& cache,
                                                const Interruption& interruption,
                                                std::shared_ptr<const TableVersion> table,
                                                std::vector<ColumnId> columns) {
  return std::make_unique<TableSource>(cache, interruption, std::move(table), std::move(columns));
}

}  // namespace fenceline

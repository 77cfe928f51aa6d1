#include "transaction/external_sorter.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <ranges>

#include "block_storage/block_builder.h"
#include "common/concurrency.h"
#include "common/exceptions.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxChunkSize = 256 << 10;
constexpr std::size_t kMaxMergeWidth = 128;
/// A small run is sorted within the processor's cache. Spilled runs are larger, to avoid merge
/// passes.
constexpr std::size_t kMaxResidentRunSize = 16 << 20;
constexpr std::size_t kMaxPendingRunCount = 5;
/// Another run is being filled, and sorting doubles the memory of each.
constexpr std::size_t kRunsInMemory = 2 * (kMaxPendingRunCount + 1);

std::size_t get_max_chunk_size(const SortedRun& run) {
  return std::ranges::max(run | std::views::transform(&RunChunk::spilled) |
                          std::views::transform(&SpilledChunk::size));
}

/// Sorts `columns` by the last one, and divides them into chunks of about `chunk_size`. These stay
/// in memory if `file` is null.
Status append_to_run(SpillFile* file, std::span<const ColumnVector> columns, std::size_t chunk_size,
                     SortedRun& run) {
  const std::vector<std::uint32_t> order = sort_keys(columns.back());
  for (RowList remaining = order; !remaining.empty();) {
    std::size_t row_count = 0;
    for (std::size_t size = 0; row_count < remaining.size() && size < chunk_size;)
      size += get_decoded_size(columns, remaining.subspan(row_count++, 1));
    RunChunk& chunk = run.emplace_back(gather_rows(columns, remaining.first(row_count)));
    if (file != nullptr) {
      ASSIGN_OR_RETURN(chunk.spilled, file->write_chunk(std::exchange(chunk.columns, {})));
    }
    remaining = remaining.subspan(row_count);
  }
  return {};
}

Result<SortedRun> write_run(SpillFile* file, const TableDefinition& definition, RowBuffer rows,
                            std::uint64_t first_row_number, std::size_t chunk_size) {
  ASSIGN_OR_RETURN(ColumnVector keys, rows.encode_sort_keys(definition, first_row_number));
  rows.columns.push_back(std::move(keys));
  SortedRun run;
  RETURN_IF_ERROR(append_to_run(file, rows.columns, chunk_size, run));
  return run;
}

}  // namespace

ExternalSorter::ExternalSorter(Transaction& transaction,
                               std::shared_ptr<const TableDefinition> definition)
    : transaction_(transaction),
      definition_(std::move(definition)),
      executor_(transaction.get_writer_services().runtime.get_compute_executor()),
      memory_size_(get_write_memory_size()),
      chunk_size_(std::min(kMaxChunkSize, memory_size_ / 8 / kMaxMergeWidth)) {}

std::size_t ExternalSorter::get_run_size() const {
  const std::size_t size = memory_size_ / kRunsInMemory;
  return file_ ? size : std::min(size, kMaxResidentRunSize);
}

Task<Status> ExternalSorter::add_run(RowBuffer rows) {
  if (rows.partitions.empty()) co_return Status();
  resident_size_ += file_ ? 0 : rows.get_size();
  if (!file_ && (resident_size_ > std::min(memory_size_ / 2, get_memory_budget() / 8) ||
                 !resident_memory_.resize(resident_size_))) {
    const auto create = [&] { return SpillFile::create(transaction_.get_spill_directory()); };
    CO_ASSIGN_OR_RETURN(file_, co_await run_on(executor_, create));
  }
  const std::uint64_t first_row_number = row_count_;
  row_count_ += rows.partitions.size();
  const std::size_t max_pending_count = rows.make_memory_optional() ? kMaxPendingRunCount : 1;
  const PendingRun& pending = pending_runs_.emplace_back(rows.get_size());
  pending_size_ += pending.size;
  asio::post(executor_, [file = file_, definition = definition_, rows = std::move(rows),
                         first_row_number, chunk_size = chunk_size_, run = pending.run]() mutable {
    run.set(call_without_exceptions([&] {
      return write_run(file.get(), *definition, std::move(rows), first_row_number, chunk_size);
    }));
  });
  while (pending_runs_.size() > max_pending_count ||
         pending_size_ > kMaxPendingRunCount * get_run_size()) {
    CO_RETURN_IF_ERROR(co_await collect_oldest_run());
  }
  co_return Status();
}

Task<Status> ExternalSorter::collect_oldest_run() {
  CO_ASSIGN_OR_RETURN(SortedRun run, co_await pending_runs_.front().run.wait());
  runs_.push_back(std::move(run));
  pending_size_ -= pending_runs_.front().size;
  pending_runs_.pop_front();
  co_return Status();
}

Status ExternalSorter::open_merger(std::size_t run_count) {
  std::vector<SortedRun> runs;
  std::size_t size = 0;
  for (; runs.size() < run_count; runs_.pop_front()) {
    size += get_max_chunk_size(runs_.front());
    runs.push_back(std::move(runs_.front()));
  }
  merger_.emplace(file_.get(), std::move(runs));
  return merge_memory_.resize(size);
}

Result<bool> ExternalSorter::extend_merged_run(SortedRun& run) {
  ASSIGN_OR_RETURN(const std::vector<ColumnVector> columns, merger_->read_key_range());
  if (!columns.empty()) RETURN_IF_ERROR(append_to_run(file_.get(), columns, chunk_size_, run));
  return !columns.empty();
}

Task<Status> ExternalSorter::start_merge() {
  while (!pending_runs_.empty()) CO_RETURN_IF_ERROR(co_await collect_oldest_run());
  // Long rows make large chunks.
  const std::size_t max_chunk_size =
      std::ranges::max(runs_ | std::views::transform(get_max_chunk_size));
  const std::size_t width =
      std::clamp<std::size_t>(memory_size_ / 4 / (max_chunk_size + 1), 2, kMaxMergeWidth);
  while (file_ && runs_.size() > width) {
    CO_RETURN_IF_ERROR(open_merger(std::min(width, runs_.size() - width + 1)));
    const auto extend = [&, &run = runs_.emplace_back()] { return extend_merged_run(run); };
    for (bool has_more = true; has_more;) {
      CO_RETURN_IF_ERROR(transaction_.check_interrupts());
      CO_ASSIGN_OR_RETURN(has_more, co_await run_on(executor_, extend));
    }
  }
  co_return open_merger(runs_.size());
}

Task<Status> ExternalSorter::read_sorted_rows(RowBuffer& rows, std::size_t max_size) {
  const auto fill_buffer = [&]() -> Status {
    for (bool has_space = true; has_space && get_decoded_size(rows.columns) < max_size;) {
      ASSIGN_OR_RETURN(const std::vector<ColumnVector> columns, merger_->read_key_range());
      is_merge_finished_ = columns.empty();
      if (is_merge_finished_) break;
      const std::vector<std::uint32_t> order = sort_keys(columns.back());
      for (const auto& [column, source] : std::views::zip(rows.columns, columns))
        column.append_rows(source, order);
      for (const std::uint32_t row : order)
        rows.partitions.push_back(RowBuffer::decode_partition(columns.back().get_bytes(row)));
      // One buffer is filled while the previous one is written.
      ASSIGN_OR_RETURN(has_space, rows.reserve_memory(memory_size_ / 6));
    }
    return {};
  };
  co_return co_await run_on(executor_, fill_buffer);
}

}  // namespace fenceline

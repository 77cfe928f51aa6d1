#include "sql/engine/scan/morsel_reader.h"

#include <algorithm>

#include "common/exceptions.h"
#include "sql/engine/scan/eager_task.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxReadAheadCount = 8;
/// Under a small memory budget, morsels have fewer row groups, so that a write can hold its share
/// too.
constexpr std::size_t kBudgetPerRowGroup = 16 << 20;

Morsel::Batches make_batches(std::span<const RowGroupLocation> locations,
                             std::vector<RowBatch> row_groups) {
  Morsel::Batches batches;
  for (RowBatch& rows : row_groups)
    batches.push_back({std::move(rows), locations[batches.size()].get_row_id(0)});
  return batches;
}

}  // namespace

void Morsel::complete_read(Result<Batches> batches) {
  if (batches) {
    std::size_t size = 0;
    for (const ScannedBatch& batch : *batches) size += batch.rows.get_memory_size();
    if (Status status = memory_.resize(size); !status) batches = std::unexpected(status.error());
  }
  std::unique_lock lock(mutex_);
  batches_ = std::move(batches);
  const std::function<void()> callback = std::exchange(callback_, nullptr);
  lock.unlock();
  if (callback) callback();
}

std::optional<Result<Morsel::Batches>> Morsel::take_batches() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(batches_, std::nullopt);
}

bool Morsel::add_callback(std::function<void()> callback) {
  const std::scoped_lock lock(mutex_);
  if (batches_) return false;
  callback_ = std::move(callback);
  return true;
}

struct MorselReader::Read {
  std::shared_ptr<Event> previous_claim;
  std::shared_ptr<Event> claim = std::make_shared<Event>();
  std::shared_ptr<Morsel> morsel = std::make_shared<Morsel>();
};

MorselReader::MorselReader(TableScan scan, const ScanBinding& binding, const ExecutionState& state)
    : scan_(std::move(scan)),
      table_(binding.source.table),
      pool_(state.read_executor),
      queue_(scan_, binding),
      pipeline_(scan_, queue_, pool_, state.scan_slots,
                absl::ToUnixMicros(state.context.statement_start_time)) {}

MorselReader::Read MorselReader::create_read() {
  Read read;
  read.previous_claim = std::exchange(last_claim_, read.claim);
  return read;
}

std::shared_ptr<Morsel> MorselReader::take_morsel() {
  std::unique_lock lock(mutex_);
  const Read read = create_read();
  read_ahead_morsels_.push_back(read.morsel);
  std::shared_ptr<Morsel> morsel = std::move(read_ahead_morsels_.front());
  read_ahead_morsels_.pop_front();
  lock.unlock();
  start_eagerly(pool_, run_read(shared_from_this(), read));
  return morsel;
}

void MorselReader::extend_read_ahead() {
  if (!allows_read_ahead_ || get_reserved_memory() > get_memory_budget() / 2) return;
  std::vector<Read> reads;
  {
    const std::scoped_lock lock(mutex_);
    while (read_ahead_morsels_.size() < read_ahead_count_) {
      read_ahead_morsels_.push_back(reads.emplace_back(create_read()).morsel);
    }
    read_ahead_count_ = std::clamp<std::size_t>(2 * read_ahead_count_, 1, kMaxReadAheadCount);
  }
  for (const Read& read : reads) start_eagerly(pool_, run_read(shared_from_this(), read));
}

Task<> MorselReader::run_read(std::shared_ptr<MorselReader> reader, Read read) {
  if (read.previous_claim) co_await read.previous_claim->wait();
  const std::size_t max_count =
      std::clamp<std::size_t>(get_memory_budget() / kBudgetPerRowGroup, 1, kRowGroupsPerMorsel);
  if (!reader->table_row_count_) {
    if (Status status = co_await await_without_exceptions(reader->queue_.prepare_next()); !status) {
      reader->release_claim(read);
      co_return read.morsel->complete_read(std::unexpected(std::move(status).error()));
    }
    if (reader->queue_.is_large()) reader->table_row_count_ = count_table_rows(*reader->table_);
  }
  Task<Result<Morsel::Batches>> task = reader->table_row_count_
                                           ? reader->read_from_pipeline(read, max_count)
                                           : reader->read_separately(read, max_count);
  Result<Morsel::Batches> batches = co_await await_without_exceptions(std::move(task));
  if (!read.claim->is_set()) reader->release_claim(read);
  read.morsel->complete_read(std::move(batches));
}

Task<Result<Morsel::Batches>> MorselReader::read_separately(const Read& read,
                                                            std::size_t max_count) {
  const std::vector<RowGroupLocation> locations = queue_.take_row_groups(max_count);
  const RequestClass request_class = queue_.get_request_class();
  if (!read.previous_claim) remaining_count_ = queue_.estimate_remaining_count();
  release_claim(read);
  if (locations.empty()) co_return Morsel::Batches();
  CO_ASSIGN_OR_RETURN(auto row_groups, co_await scan_.read_row_groups(locations, request_class));
  co_return make_batches(locations, std::move(row_groups));
}

Task<Result<Morsel::Batches>> MorselReader::read_from_pipeline(const Read& read,
                                                               std::size_t max_count) {
  if (!read.previous_claim) remaining_count_ = queue_.estimate_remaining_count();
  const std::uint64_t table_row_count = *table_row_count_;
  const Result<FetchPipeline::Share> share =
      co_await pipeline_.take_share(max_count, shared_from_this());
  release_claim(read);
  if (!share) co_return std::unexpected(share.error());
  if (!share->fetch) co_return Morsel::Batches();
  CO_ASSIGN_OR_RETURN(auto row_groups, co_await share->fetch->decode_row_groups(
                                           share->first, share->count, table_row_count));
  co_return make_batches(share->fetch->get_locations().subspan(share->first),
                         std::move(row_groups));
}

void MorselReader::release_claim(const Read& read) {
  allows_read_ahead_ = queue_.allows_read_ahead();
  read.claim->set();
}

}  // namespace fenceline

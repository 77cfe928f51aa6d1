#include "sql/engine/scan/morsel_reader.h"

#include <algorithm>

#include "sql/engine/scan/eager_task.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxReadAheadCount = 8;
/// Under a small memory budget, morsels have fewer row groups, so that a write can hold its share
/// too.
constexpr std::size_t kBudgetPerRowGroup = 16 << 20;

Task<Result<Morsel::Batches>> read_batches(const TableScan& scan,
                                           Result<std::vector<RowGroupLocation>> locations,
                                           RequestClass request_class) {
  if (!locations) co_return std::unexpected(std::move(locations).error());
  Morsel::Batches batches;
  if (locations->empty()) co_return batches;
  CO_ASSIGN_OR_RETURN(auto row_groups, co_await scan.read_row_groups(*locations, request_class));
  for (RowBatch& rows : row_groups) {
    batches.push_back({std::move(rows), (*locations)[batches.size()].get_row_id(0)});
  }
  co_return batches;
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
  Result<std::vector<RowGroupLocation>> locations =
      co_await reader->queue_.take_row_groups(max_count);
  const RequestClass request_class = reader->queue_.get_request_class();
  if (!read.previous_claim) reader->remaining_count_ = reader->queue_.estimate_remaining_count();
  reader->allows_read_ahead_ = reader->queue_.allows_read_ahead();
  read.claim->set();
  Result<Morsel::Batches> batches =
      co_await read_batches(reader->scan_, std::move(locations), request_class);
  read.morsel->complete_read(std::move(batches));
}

}  // namespace fenceline

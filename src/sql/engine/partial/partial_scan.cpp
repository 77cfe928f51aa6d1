#include "sql/engine/partial/partial_scan.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/strand.hpp>
#include <map>
#include <numeric>
#include <ranges>

#include "common/byte_order.h"
#include "common/concurrency.h"
#include "common/cryptography.h"
#include "common/exceptions.h"
#include "common/metrics.h"
#include "schema/table_definition.pb.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/partial/partial_requests.h"
#include "sql/engine/scan/eager_task.h"

namespace fenceline {
namespace {

/// Bounds the blocks that are in progress or ready, and so this scan's share of the owners' queues.
constexpr std::size_t kMaxWorkCount = 64;
constexpr std::size_t kMaxFetchCount = 8;
constexpr std::size_t kRowGroupsPerSmallRead = 16;
constexpr std::size_t kMaxSmallReadCount = 8;
constexpr std::uint64_t kEstimatedValueSize = 12;

prometheus::Counter& get_row_group_counter(const std::string& source) {
  return get_counter("fenceline_partial_row_groups_total",
                     "Row groups of reports, by the source of their partial aggregates",
                     {{"source", source}});
}

void record_cached_result(std::size_t row_group_count) {
  static auto& result_count = get_counter("fenceline_partial_cached_results_total",
                                          "Results that reports took from the memory cache");
  static auto& hit_count = get_row_group_counter("memory");
  result_count.Increment();
  hit_count.Increment(static_cast<double>(row_group_count));
}

}  // namespace

bool prefers_owners(ObjectCache& cache, const TableVersion& table, std::size_t column_count) {
  return cache.get_pool().has_peers() &&
         cache.get_memory().prefers_slices(count_table_rows(table) * column_count *
                                           kEstimatedValueSize);
}

PartialScan::PartialScan(const ScanBinding& binding, const ExecutionState& state,
                         std::span<const ColumnId> columns, std::string encoded_plan)
    : scan_(binding.create_scan(columns)),
      columns_(columns.begin(), columns.end()),
      pool_(state.read_executor),
      encoded_plan_(std::move(encoded_plan)),
      plan_digest_(compute_sha256(encoded_plan_)),
      asks_owners_(prefers_owners(binding.cache, *binding.source.table, columns_.size())),
      table_row_count_(asks_owners_ ? std::nullopt
                                    : std::optional(count_table_rows(*binding.source.table))),
      queue_(scan_, binding),
      registration_(std::make_shared<ScanRegistration>(
          state.scan_slots, absl::ToUnixMicros(state.context.statement_start_time))),
      merged_results_(scan_, binding, plan_digest_) {}

void PartialScan::start_reads() { start_eagerly(pool_, run_scan(shared_from_this())); }

bool PartialScan::has_uncached_work() {
  const std::scoped_lock lock(mutex_);
  return running_count_ > 0 || std::ranges::any_of(ready_work_, [](const auto& work) {
           return work->fetch || !work->rows.empty();
         });
}

void PartialScan::cancel_reads() {
  is_canceled_ = true;
  changes_.notify_driver();
}

Task<> PartialScan::run_scan(std::shared_ptr<PartialScan> scan) {
  Status status = co_await await_without_exceptions(scan->start_all_work());
  scan->registration_.reset();
  scan->finish_task(std::move(status), nullptr);
}

Task<> PartialScan::run_work(std::shared_ptr<PartialScan> scan, std::unique_ptr<PartialWork> work,
                             Task<Status> preparation) {
  Status status = co_await await_without_exceptions(std::move(preparation));
  scan->finish_task(std::move(status), std::move(work));
}

Task<Status> PartialScan::start_all_work() {
  CO_RETURN_IF_ERROR(co_await start_cached_results());
  while (true) {
    CO_RETURN_IF_ERROR(co_await queue_.prepare_next());
    const bool is_large = queue_.is_large();
    Locations locations;
    if (is_large) {
      CO_ASSIGN_OR_RETURN(locations, co_await queue_.take_blocks(get_max_fetch_size()));
    } else {
      locations = queue_.take_row_groups(kRowGroupsPerSmallRead);
    }
    if (locations.empty()) co_return Status();
    const auto shares_work = [&](const RowGroupLocation& left, const RowGroupLocation& right) {
      return is_large
                 ? left.block == right.block
                 : MergedResults::get_manifest_id(left) == MergedResults::get_manifest_id(right);
    };
    for (const auto part : std::views::chunk_by(locations, shares_work)) {
      Locations own(part.begin(), part.end());
      Task<Status> start =
          is_large ? start_block(std::move(own)) : start_small_read(std::move(own));
      CO_RETURN_IF_ERROR(co_await std::move(start));
    }
  }
}

Task<Status> PartialScan::start_cached_results() {
  const auto results = merged_results_.load_cached_results(queue_);
  for (const auto& cached : results) {
    CO_RETURN_IF_ERROR(co_await reserve_work(kMaxWorkCount));
    record_cached_result(cached->row_group_count);
    auto work = std::make_unique<PartialWork>();
    work->result = {cached, &cached->result};
    finish_task({}, std::move(work));
  }
  co_return Status();
}

std::unique_ptr<PartialWork> PartialScan::make_work(std::span<const RowGroupLocation> locations) {
  ++unmerged_count_;
  auto work = std::make_unique<PartialWork>();
  work->manifest_id = MergedResults::get_manifest_id(locations.front());
  work->row_group_count = locations.size();
  return work;
}

Task<Status> PartialScan::start_small_read(Locations locations) {
  CO_RETURN_IF_ERROR(co_await reserve_work(kMaxSmallReadCount));
  auto work = make_work(locations);
  Task<Status> read = read_rows(*work, std::move(locations), queue_.get_request_class());
  start_eagerly(pool_, run_work(shared_from_this(), std::move(work), std::move(read)));
  co_return Status();
}

Task<Status> PartialScan::start_block(Locations locations) {
  CO_RETURN_IF_ERROR(co_await reserve_work(kMaxWorkCount));
  auto work = make_work(locations);
  work->block = locations.front().block->object.get_extent();
  std::string cache_key = make_cache_key(locations);
  MemoryTier& memory = scan_.get_cache().get_memory();
  if (auto cached = memory.find_derived<PartialResult>(work->block, cache_key)) {
    record_cached_result(locations.size());
    work->result = std::move(cached);
    finish_task({}, std::move(work));
    co_return Status();
  }
  work->cache_key = std::move(cache_key);
  work->fetched_indexes.resize(locations.size());
  std::ranges::iota(work->fetched_indexes, 0);
  work->fetch = std::make_shared<BlockFetch>(scan_, std::move(locations));
  if (work->fetch->is_complete()) {
    finish_task({}, std::move(work));
    co_return Status();
  }
  // After an error, the scan ends without waiting for the reserved work.
  CO_RETURN_IF_ERROR(co_await registration_->begin_fetch(is_canceled_));
  Task<Status> fetch = fetch_block(*work, registration_);
  spawn_task(asio::make_strand(pool_),
             run_work(shared_from_this(), std::move(work), std::move(fetch)));
  co_return Status();
}

Task<Status> PartialScan::reserve_work(std::size_t max_count) {
  return wait_until([this, max_count] {
    if (running_count_ + ready_work_.size() > max_count) return false;
    ++running_count_;
    return true;
  });
}

Task<Status> PartialScan::wait_until(std::function<bool()> condition) {
  while (true) {
    const std::shared_ptr<Event> change = changes_.get_next_event();
    if (is_canceled_)
      co_return make_error(ErrorCode::kQueryCanceled, "the statement of the scan has ended");
    {
      const std::scoped_lock lock(mutex_);
      if (!status_ || condition()) co_return status_;
    }
    co_await change->wait();
  }
}

Task<Status> PartialScan::read_rows(PartialWork& work, Locations locations,
                                    RequestClass request_class) {
  CO_ASSIGN_OR_RETURN(work.rows, co_await scan_.read_row_groups(locations, request_class));
  std::size_t size = 0;
  for (const RowBatch& batch : work.rows) size += batch.get_memory_size();
  co_return work.memory.resize(size);
}

Task<Status> PartialScan::fetch_block(PartialWork& work,
                                      std::shared_ptr<ScanRegistration> registration) {
  const absl::Cleanup end_fetch = [&] { registration->end_fetch(); };
  // An owner that gives no answer is bypassed, so the second attempt asks for another copy.
  for (int attempt = 0; attempt < 2 && asks_owners_ && !is_canceled_; ++attempt) {
    const bool has_all_answers = co_await ask_owners(work);
    if (has_all_answers) break;
  }
  CO_RETURN_IF_ERROR(work.memory.resize(work.result->get_memory_size()));
  if (work.fetched_indexes.empty()) co_return Status();
  const auto reserve_fetch = [&] {
    work.holds_chunks = fetch_count_ == 0 || (fetch_count_ < kMaxFetchCount &&
                                              get_reserved_memory() <= get_memory_budget() / 2);
    fetch_count_ += work.holds_chunks ? 1 : 0;
    return work.holds_chunks;
  };
  CO_RETURN_IF_ERROR(co_await wait_until(reserve_fetch));
  co_await work.fetch->fetch_chunks(nullptr);
  co_return co_await work.fetch->wait_for_chunks();
}

Task<bool> PartialScan::ask_owners(PartialWork& work) {
  BlockFetch& fetch = *work.fetch;
  fetch.choose_owners();
  std::map<MemberId, std::vector<std::size_t>> indexes_by_owner;
  for (const std::size_t index : work.fetched_indexes) {
    const ChunkRead& read = fetch.get_reads()[index];
    if (!read.result && read.owner) indexes_by_owner[*read.owner].push_back(index);
  }
  const Constants constants = list_constants(*fetch.get_locations().front().block);
  std::vector<Task<Result<std::optional<PartialAnswer>>>> requests;
  for (const auto& [owner, indexes] : indexes_by_owner) {
    std::vector<const ChunkRead*> inputs;
    inputs.reserve(indexes.size());
    for (const std::size_t index : indexes) inputs.push_back(&fetch.get_reads()[index]);
    requests.push_back(ask_for_partial_result(scan_.get_cache().get_pool(), owner, encoded_plan_,
                                              constants, std::move(inputs),
                                              scan_.make_context(RequestClass::kScan)));
  }
  const auto answers = co_await await_all(std::move(requests), kMaxWorkCount);
  if (!answers) co_return false;

  PartialResult result = *work.result;
  for (const auto& [answer, indexes] :
       std::views::zip(*answers, std::views::values(indexes_by_owner))) {
    if (!answer) continue;
    if (answer->is_declined) asks_owners_ = false;
    result.bytes += answer->result.bytes;
    for (const auto [index, is_included] : std::views::zip(indexes, answer->is_included)) {
      if (!is_included) continue;
      fetch.skip_row_group(index);
      std::erase(work.fetched_indexes, index);
    }
  }
  work.result = std::make_shared<PartialResult>(std::move(result));
  co_return std::ranges::all_of(*answers, &std::optional<PartialAnswer>::has_value);
}

auto PartialScan::list_constants(const Block& block) const -> Constants {
  Constants constants;
  for (const ColumnId column : columns_) {
    constants.emplace_back();
    if (!std::ranges::contains(block.column_ids, column))
      constants.back() = scan_.get_reader().make_constant_column(block, column, 1).get_value(0);
  }
  return constants;
}

/// Together with the block, it determines the plan and each value of its input.
std::string PartialScan::make_cache_key(std::span<const RowGroupLocation> locations) const {
  const Block& block = *locations.front().block;
  std::string key = plan_digest_;
  const Constants constants = list_constants(block);
  for (const auto& [column, constant] : std::views::zip(columns_, constants)) {
    proto::Value value;
    if (constant) encode_value(*constant, value);
    const std::string bytes = value.SerializeAsString();
    const auto position = std::ranges::find(block.column_ids, column) - block.column_ids.begin();
    key += fmt::format("{} {}:{}", constant ? -1 : position, bytes.size(), bytes);
  }
  for (const RowGroupLocation& location : locations) {
    const Extent& extent = location.row_group->extent;
    append_big_endian(key, std::uint64_t{block.get_file_index(extent)});
    append_big_endian(key, extent.offset);
  }
  return compute_sha256(key);
}

void PartialScan::finish_task(Status status, std::unique_ptr<PartialWork> work) {
  std::unique_lock lock(mutex_);
  --running_count_;
  if (status_) status_ = std::move(status);
  if (work) ready_work_.push_back(std::move(work));
  const auto callbacks = std::exchange(callbacks_, {});
  lock.unlock();
  for (const auto& callback : callbacks) callback();
}

auto PartialScan::take_work(std::function<void()> callback)
    -> std::optional<Result<std::unique_ptr<PartialWork>>> {
  std::unique_lock lock(mutex_);
  if (!status_) return std::unexpected(status_.error());
  if (ready_work_.empty()) {
    if (running_count_ == 0) return nullptr;
    callbacks_.push_back(std::move(callback));
    return std::nullopt;
  }
  std::unique_ptr<PartialWork> work = std::move(ready_work_.front());
  ready_work_.pop_front();
  fetch_count_ -= work->holds_chunks ? 1 : 0;
  lock.unlock();
  changes_.notify_driver();
  return work;
}

std::shared_ptr<const PartialResult> PartialScan::complete_work(
    const PartialWork& work, const PartialPlan& plan, duckdb::ClientContext& context) const {
  static auto& local_count = get_row_group_counter("local");
  static auto& owner_count = get_row_group_counter("owners");
  if (!work.fetch && work.rows.empty()) return work.result;
  PartialResult result = *work.result;
  if (!work.rows.empty() || !work.fetched_indexes.empty()) {
    PartialAggregator aggregator(plan, context);
    for (const RowBatch& batch : work.rows) aggregator.add_rows(batch);
    for (const std::size_t index : work.fetched_indexes) {
      if (context.interrupted) throw duckdb::InterruptException();
      aggregator.add_rows(get_or_throw(work.fetch->decode_row_group(index, table_row_count_)));
    }
    aggregator.append_result(result);
  }
  const std::size_t fetched_count = work.fetched_indexes.size();
  local_count.Increment(static_cast<double>(work.rows.size() + fetched_count));
  if (work.fetch)
    owner_count.Increment(static_cast<double>(work.fetch->get_locations().size() - fetched_count));
  MemoryTier& memory = scan_.get_cache().get_memory();
  if (!work.fetch || !should_cache_result(memory, result.bytes.size()))
    return std::make_shared<PartialResult>(std::move(result));
  result.bytes.shrink_to_fit();
  return memory.insert_derived(work.block, work.cache_key, std::move(result));
}

void PartialScan::merge_result(const PartialWork& work, const PartialResult& result,
                               const PartialPlan& merging_plan, duckdb::ClientContext& context) {
  if (!work.manifest_id) return;
  merged_results_.add_result(*work.manifest_id, result, work.row_group_count, merging_plan,
                             context);
  --unmerged_count_;
}

void PartialScan::cache_merged_results(const PartialPlan& merging_plan,
                                       duckdb::ClientContext& context) {
  // Work that another thread still completes, or that has failed, leaves the results incomplete.
  if (unmerged_count_ == 0) merged_results_.cache_results(merging_plan, context);
}

}  // namespace fenceline

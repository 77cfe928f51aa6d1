#include "sql/engine/scan/fetch_pipeline.h"

#include <algorithm>
#include <boost/asio/strand.hpp>

#include "common/exceptions.h"

namespace fenceline {
namespace {

/// Includes the fetch whose row groups are being decoded.
constexpr std::size_t kMaxFetchCount = 4;
/// Exceeds the size of a usual block, which therefore takes one request.
constexpr std::size_t kMaxFetchSize = 16 << 20;
/// A fetch takes at most this fraction of the memory budget, and its store request as much again.
constexpr std::size_t kBudgetDivisor = 32;
/// A queued scan checks this often whether it is canceled, and whether a running scan is idle.
constexpr Duration kSlotCheckInterval = std::chrono::milliseconds(200);

}  // namespace

std::size_t get_max_fetch_size() {
  return std::min(kMaxFetchSize, get_memory_budget() / kBudgetDivisor);
}

Task<Status> ScanRegistration::begin_fetch(const std::atomic<bool>& is_canceled) {
  while (!is_canceled) {
    const std::shared_ptr<Event> admission = slots_->begin_fetch(id_, Clock::now());
    if (!admission) co_return Status();
    co_await admission->wait(make_deadline(kSlotCheckInterval));
  }
  co_return make_error(ErrorCode::kQueryCanceled, "the statement of the scan has ended");
}

auto FetchPipeline::take_share(std::size_t max_count, std::shared_ptr<const void> owner)
    -> Task<Result<Share>> {
  if (status_) status_ = co_await await_without_exceptions(fill_pipeline(owner));
  if (!status_) registration_.reset();
  CO_RETURN_IF_ERROR(Status(status_));
  if (fetches_.empty()) co_return Share();
  const std::size_t row_group_count = fetches_.front()->get_locations().size();
  Share share{fetches_.front(), taken_count_, std::min(max_count, row_group_count - taken_count_)};
  taken_count_ += share.count;
  if (taken_count_ == row_group_count) {
    fetches_.pop_front();
    taken_count_ = 0;
  }
  co_return share;
}

Task<Status> FetchPipeline::fill_pipeline(const std::shared_ptr<const void>& owner) {
  const std::size_t budget = get_memory_budget();
  while (fetches_.empty() || (fetches_.size() < kMaxFetchCount && !queue_.has_limit() &&
                              get_reserved_memory() <= budget / 2)) {
    CO_ASSIGN_OR_RETURN(std::vector<RowGroupLocation> locations,
                        co_await queue_.take_blocks(get_max_fetch_size()));
    if (locations.empty()) {
      registration_.reset();
      break;
    }
    const auto fetch = std::make_shared<BlockFetch>(scan_, std::move(locations));
    if (!fetch->is_complete()) {
      CO_RETURN_IF_ERROR(co_await wait_for_slot());
      spawn_task(asio::make_strand(pool_), run_fetch(owner, registration_, fetch,
                                                     fetches_.empty() ? nullptr : fetches_.back()));
    }
    fetches_.push_back(fetch);
  }
  co_return Status();
}

Task<Status> FetchPipeline::wait_for_slot() {
  if (!registration_)
    registration_ = std::make_shared<ScanRegistration>(slots_, statement_start_time_);
  return registration_->begin_fetch(is_canceled_);
}

Task<> FetchPipeline::run_fetch(std::shared_ptr<const void> /*owner*/,
                                std::shared_ptr<ScanRegistration> registration,
                                std::shared_ptr<BlockFetch> fetch,
                                std::shared_ptr<BlockFetch> previous) {
  co_await fetch->fetch_chunks(std::move(previous));
  registration->end_fetch();
}

}  // namespace fenceline

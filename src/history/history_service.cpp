#include "history/history_service.h"

#include <boost/asio/co_spawn.hpp>

#include "common/assertion.h"
#include "common/interruptible_wait.h"
#include "history/history_keeper.h"
#include "history/history_reader.h"

namespace fenceline {
namespace {

/// A snapshot of 9,000 tables takes about 5 MB.
constexpr std::size_t kMaxCachedSnapshotCount = 4;

HistoryReader make_cached_history_reader(const Catalog& catalog, const Interruption* interruption) {
  const auto load_object = [cache = catalog.make_reader(interruption)](ObjectReference object) {
    return cache.read_extent(object.get_extent(), {RequestClass::kScan});
  };
  return {load_object, catalog};
}

Task<> run_keeper(HistoryKeeper& keeper) {
  while (true) co_await keeper.run_round();
}

template <typename T>
Task<Result<T>> await_on(const Executor& executor, Task<Result<T>> task,
                         const Interruption& interruption) {
  return run_interruptibly<T>(asio::co_spawn(executor, std::move(task), asio::use_awaitable),
                              interruption);
}

std::string format_time(absl::Time time) {
  return absl::FormatTime("'%E4Y-%m-%d %H:%M:%E6S+00'", time, absl::UTCTimeZone());
}

std::unexpected<Error> make_range_error(const HistoryReader& reader, HistoryPosition position,
                                        bool is_future) {
  const HistoryState& state = reader.get_state();
  const Lsn last_lsn = reader.get_snapshot().get_lsn();
  const Lsn* lsn = std::get_if<Lsn>(&position);
  const std::string times = state.horizon_time == absl::UnixEpoch()
                                ? ""
                                : fmt::format(", or {} to {}", format_time(state.horizon_time),
                                              format_time(read_wall_clock()));
  return make_error(ErrorCode::kInvalidParameterValue,
                    "{} {}; the available history is lsn={} to lsn={}{}",
                    lsn != nullptr ? fmt::format("lsn={}", *lsn)
                                   : "time " + format_time(std::get<absl::Time>(position)),
                    is_future ? "is in the future" : "is before the retained history",
                    std::min(std::max(state.horizon_lsn, Lsn{1}), last_lsn), last_lsn, times);
}

}  // namespace

absl::Time read_wall_clock() { return absl::FromChrono(std::chrono::system_clock::now()); }

HistoryService::HistoryService(Catalog& catalog, ReplicationStatus& replication,
                               HistoryKeeper* keeper, Executor executor)
    : catalog_(catalog),
      replication_(replication),
      keeper_(keeper),
      executor_(std::move(executor)) {
  if (keeper != nullptr) spawn_task(executor_, run_keeper(*keeper));
}

Task<Result<std::shared_ptr<const CatalogSnapshot>>> HistoryService::load_snapshot(
    HistoryPosition position, Duration replay_timeout, const Interruption& interruption) {
  return await_on(executor_, resolve_position(position, make_deadline(replay_timeout)),
                  interruption);
}

Task<Status> HistoryService::scan_commits(const CommitScan& scan,
                                          const Interruption& interruption) {
  const HistoryReader reader = make_cached_history_reader(catalog_, &interruption);
  co_return co_await asio::co_spawn(executor_, reader.scan_commits(scan), asio::use_awaitable);
}

Task<Result<PurgeReport>> HistoryService::purge_history(PurgeRequest request,
                                                        const Interruption& interruption) {
  FENCELINE_ASSERT(keeper_ != nullptr && !request.names.empty());
  CO_RETURN_IF_ERROR(interruption.check());
  const std::shared_ptr<PurgeCancellation> cancellation = request.cancellation;
  const auto report = start_in_background(executor_, keeper_->purge_history(std::move(request)));
  const Result<Result<PurgeReport>> early_report =
      co_await wait_interruptibly(report, interruption);
  if (early_report) co_return *early_report;
  if (cancellation->try_cancel()) co_return std::unexpected(early_report.error());
  co_return co_await report.wait();
}

Task<Status> HistoryService::wait_for_replay(HistoryPosition position, Deadline deadline) {
  const absl::Time now = read_wall_clock();
  // The wall clock may have been set back.
  if (replayed_time_ > now) replayed_time_ = {};
  const auto* time = std::get_if<absl::Time>(&position);
  if (time != nullptr ? *time <= replayed_time_
                      : std::get<Lsn>(position) <= catalog_.get_snapshot()->get_lsn()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Lsn lsn, co_await replication_.fetch_latest_lsn(deadline));
  const bool has_replayed = co_await catalog_.wait_for_lsn(lsn, deadline);
  if (!has_replayed) {
    co_return make_error(ErrorCode::kSerializationFailure,
                         "AS OF requires lsn={}, but replay_lsn={}; retry the query", lsn,
                         catalog_.get_snapshot()->get_lsn());
  }
  replayed_time_ = std::max(replayed_time_, now);
  co_return Status();
}

Task<Result<std::shared_ptr<const CatalogSnapshot>>> HistoryService::resolve_position(
    HistoryPosition position, Deadline replay_deadline) {
  const auto* time = std::get_if<absl::Time>(&position);
  // now() comes from an interpolated clock, which can be slightly ahead.
  const bool is_future_time = time != nullptr && *time > read_wall_clock() + absl::Milliseconds(1);
  if (!is_future_time) CO_RETURN_IF_ERROR(co_await wait_for_replay(position, replay_deadline));
  const HistoryReader reader = make_cached_history_reader(catalog_, nullptr);
  if (is_future_time) co_return make_range_error(reader, position, true);
  std::optional<Lsn> lsn;
  if (time != nullptr) {
    CO_ASSIGN_OR_RETURN(lsn, co_await reader.find_position(*time));
  } else {
    lsn = std::get<Lsn>(position);
  }
  const Lsn last_lsn = reader.get_snapshot().get_lsn();
  if (lsn > last_lsn || lsn == Lsn() || lsn < std::min(reader.get_state().horizon_lsn, last_lsn))
    co_return make_range_error(reader, position, lsn > last_lsn);
  const auto cached = std::ranges::find(snapshots_, *lsn, &CatalogSnapshot::get_lsn);
  if (cached != snapshots_.end()) {
    std::rotate(snapshots_.begin(), cached, cached + 1);
  } else {
    CO_ASSIGN_OR_RETURN(CatalogSnapshot snapshot, co_await reader.load_snapshot(*lsn));
    snapshots_.push_front(std::make_shared<CatalogSnapshot>(std::move(snapshot)));
    if (snapshots_.size() > kMaxCachedSnapshotCount) snapshots_.pop_back();
  }
  co_return snapshots_.front();
}

}  // namespace fenceline

#include "history/history_service.h"

#include <boost/asio/co_spawn.hpp>

#include "common/assertion.h"
#include "common/interruptible_wait.h"
#include "common/memory_budget.h"
#include "common/server_time.h"
#include "history/history_keeper.h"
#include "history/history_reader.h"

namespace fenceline {
namespace {

/// A snapshot of 9,000 tables takes about 5 MB.
constexpr std::size_t kMaxCachedSnapshotCount = 4;
/// The result for a more recent time can still change.
constexpr absl::Duration kPresentDuration = absl::Seconds(1);
constexpr Duration kPendingPollInterval = std::chrono::milliseconds(10);

HistoryReader make_cached_history_reader(const Catalog& catalog, const Interruption* interruption) {
  const auto load_object = [cache = catalog.make_reader(interruption)](ObjectReference object) {
    return cache.read_extent(object.get_extent(), {RequestClass::kScan});
  };
  return {load_object, catalog};
}

std::size_t estimate_memory_size(const CatalogSnapshot& snapshot) {
  // With the slots of the hash tables, which are up to half empty.
  constexpr std::size_t kNameSize = 3 * sizeof(QualifiedName);
  std::size_t size = sizeof(snapshot);
  for (const TableEntry* entry : snapshot.list_tables()) {
    size += sizeof(*entry) + 2 * kNameSize + 2 * entry->name.name.size();
    for (const std::string& name : entry->index_names) size += kNameSize + 2 * name.size();
  }
  return size;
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
                                        bool is_future, bool is_backup) {
  const HistoryState& state = reader.get_state();
  const Lsn last_lsn = reader.get_snapshot().get_lsn();
  const Lsn* lsn = std::get_if<Lsn>(&position);
  const std::optional<absl::Time> end_time =
      is_backup ? state.find_last_commit_time(last_lsn) : get_server_time();
  const std::string times =
      state.horizon_time == absl::UnixEpoch() || !end_time
          ? ""
          : fmt::format(", or {} to {}", format_time(state.horizon_time), format_time(*end_time));
  const std::string_view future_cause =
      is_backup ? "is after the last commit of this backup" : "is in the future";
  return make_error(ErrorCode::kInvalidParameterValue,
                    "{} {}; the available history is lsn={} to lsn={}{}",
                    lsn != nullptr ? fmt::format("lsn={}", *lsn)
                                   : "time " + format_time(std::get<absl::Time>(position)),
                    is_future ? future_cause : "is before the retained history",
                    std::min(std::max(state.horizon_lsn, Lsn{1}), last_lsn), last_lsn, times);
}

/// Like `HistoryReader::find_position`. Of the ambiguous times, only a commit's own is accepted.
Task<Result<std::optional<Lsn>>> find_certain_position(const HistoryReader& reader,
                                                       absl::Time time) {
  CO_ASSIGN_OR_RETURN(const std::optional<Lsn> lsn, co_await reader.find_position(time));
  const std::optional<TimeRange> range = reader.get_state().find_ambiguous_range(time);
  if (!range) co_return lsn;
  CO_ASSIGN_OR_RETURN(const std::optional<Lsn> earlier_lsn,
                      co_await reader.find_position(time - absl::Microseconds(1)));
  if (earlier_lsn != lsn) co_return lsn;
  co_return make_error(ErrorCode::kInvalidParameterValue,
                       "time {} is ambiguous, because the clock of the primary moved back from {} "
                       "to {}; give the `lsn` or the `committed_at` of a row of fenceline.history",
                       format_time(time), format_time(range->end_time),
                       format_time(range->start_time));
}

}  // namespace

struct HistoryService::UsedSnapshot {
  std::shared_ptr<const CatalogSnapshot> snapshot;
  MemoryReservation memory{"the tables of an AS OF position"};
};

HistoryService::HistoryService(Catalog& catalog, ReplicationStatus& replication,
                               HistoryKeeper* keeper, Executor executor, bool is_backup)
    : catalog_(catalog),
      replication_(replication),
      keeper_(keeper),
      executor_(std::move(executor)),
      is_backup_(is_backup),
      start_time_(get_server_time()) {
  if (keeper != nullptr) spawn_task(executor_, run_keeper(*keeper));
}

Task<Result<std::shared_ptr<const CatalogSnapshot>>> HistoryService::load_snapshot(
    HistoryPosition position, Duration replay_timeout, const Interruption& interruption,
    std::shared_ptr<MemoryAccount> account) {
  return await_on(executor_,
                  resolve_position(position, make_deadline(replay_timeout), std::move(account)),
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

bool HistoryService::has_replayed(absl::Time time) const {
  const std::shared_ptr<const HistoryState> state = catalog_.get_history();
  // The history can be ahead of the snapshot.
  const Lsn lsn = catalog_.get_snapshot()->get_lsn();
  return time <= state->find_last_commit_time(lsn) && state->horizon_lsn <= lsn &&
         (state->recent_commits.empty() || state->recent_commits.back()->lsn() <= lsn.value);
}

Task<Status> HistoryService::wait_for_pending_commits(absl::Time time, Deadline deadline) {
  if (time > get_server_time() - kPresentDuration) co_return Status();
  const auto may_precede = [&](const PendingChange& change) {
    return change.time <= absl::ToUnixMicros(time);
  };
  while (std::ranges::any_of(replication_.get_pending_changes(), may_precede) &&
         !has_replayed(time)) {
    if (Clock::now() >= deadline) {
      co_return make_error(ErrorCode::kSerializationFailure,
                           "a commit that can precede time {} is still pending; retry the query",
                           format_time(time));
    }
    co_await sleep_for(kPendingPollInterval);
  }
  co_return Status();
}

Task<Status> HistoryService::wait_for_replay(HistoryPosition position, Deadline deadline) {
  const auto* time = std::get_if<absl::Time>(&position);
  if (time != nullptr ? has_replayed(*time)
                      : std::get<Lsn>(position) <= catalog_.get_snapshot()->get_lsn()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Lsn lsn, co_await replication_.fetch_latest_lsn(deadline));
  const bool has_lsn = co_await catalog_.wait_for_lsn(lsn, deadline);
  if (!has_lsn) {
    co_return make_error(ErrorCode::kSerializationFailure,
                         "AS OF requires lsn={}, but replay_lsn={}; retry the query", lsn,
                         catalog_.get_snapshot()->get_lsn());
  }
  if (time == nullptr) co_return Status();
  co_return co_await wait_for_pending_commits(*time, deadline);
}

Task<Result<std::shared_ptr<const CatalogSnapshot>>> HistoryService::resolve_position(
    HistoryPosition position, Deadline replay_deadline, std::shared_ptr<MemoryAccount> account) {
  const auto* time = std::get_if<absl::Time>(&position);
  // now() comes from an interpolated clock, which can be slightly ahead.
  const bool follows_clock = time != nullptr && *time > get_server_time() + absl::Milliseconds(1);
  CO_RETURN_IF_ERROR(co_await wait_for_replay(position, replay_deadline));
  std::shared_ptr<const Lsn> pin = catalog_.pin_history();
  const HistoryReader reader = make_cached_history_reader(catalog_, nullptr);
  // This server's clock can be behind the primary's.
  if (time != nullptr && (follows_clock || is_backup_) &&
      *time > reader.get_state().find_last_commit_time(reader.get_snapshot().get_lsn()))
    co_return make_range_error(reader, position, true, is_backup_);
  std::optional<Lsn> lsn;
  if (time != nullptr) {
    CO_ASSIGN_OR_RETURN(lsn, co_await find_certain_position(reader, *time));
    // After an upgrade from release 2, no commit has a time until the next one.
    if (reader.get_state().horizon_time == absl::UnixEpoch() && *time >= start_time_)
      lsn = reader.get_snapshot().get_lsn();
  } else {
    lsn = std::get<Lsn>(position);
  }
  const Lsn last_lsn = reader.get_snapshot().get_lsn();
  if (lsn > last_lsn || lsn == Lsn() || lsn < std::min(reader.get_state().horizon_lsn, last_lsn))
    co_return make_range_error(reader, position, lsn > last_lsn, is_backup_);
  CO_ASSIGN_OR_RETURN(auto used, co_await acquire_snapshot(reader, *lsn, std::move(account)));
  const CatalogSnapshot* snapshot = used->snapshot.get();
  auto holder =
      std::make_shared<std::pair<decltype(used), decltype(pin)>>(std::move(used), std::move(pin));
  co_return std::shared_ptr<const CatalogSnapshot>(std::move(holder), snapshot);
}

Task<Result<std::shared_ptr<const HistoryService::UsedSnapshot>>> HistoryService::acquire_snapshot(
    const HistoryReader& reader, Lsn lsn, std::shared_ptr<MemoryAccount> account) {
  std::erase_if(used_snapshots_, [](const auto& entry) { return entry.second.expired(); });
  if (auto used = used_snapshots_[lsn].lock()) co_return used;
  const auto cached = std::ranges::find(
      snapshots_, lsn, [](const CachedSnapshot& entry) { return entry.snapshot->get_lsn(); });
  if (cached != snapshots_.end()) {
    std::rotate(snapshots_.begin(), cached, cached + 1);
  } else {
    CO_ASSIGN_OR_RETURN(CatalogSnapshot snapshot, co_await reader.load_snapshot(lsn));
    const std::size_t memory_size = estimate_memory_size(snapshot);
    snapshots_.emplace_front(std::make_shared<CatalogSnapshot>(std::move(snapshot)), memory_size);
    if (snapshots_.size() > kMaxCachedSnapshotCount) snapshots_.pop_back();
  }
  const auto used = std::make_shared<UsedSnapshot>(snapshots_.front().snapshot);
  used->memory.set_account(std::move(account));
  CO_RETURN_IF_ERROR(used->memory.resize(snapshots_.front().memory_size));
  used_snapshots_[lsn] = used;
  co_return used;
}

}  // namespace fenceline

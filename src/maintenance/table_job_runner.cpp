#include "maintenance/table_job_runner.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "maintenance/step_locking.h"
#include "maintenance/step_sink.h"

namespace fenceline {
namespace {

constexpr Duration kLockTimeout = std::chrono::seconds(30);
constexpr std::size_t kMaxConcurrentTables = 4;
constexpr std::size_t kMaxConcurrentSteps = 8;
/// Each lock waiter holds the manifest entries of one commit. Further ones count as workers.
constexpr std::size_t kMaxLockWaiterCount = 64;
/// These bound the work of one commit. A partition counts with at most `kMaxStepByteCount`.
constexpr std::size_t kMaxCommitStepCount = 128;
constexpr std::uint64_t kMaxCommitByteCount = 1 << 30;
constexpr std::uint64_t kMaxStepByteCount = 256 << 20;
constexpr std::size_t kMaxStepMemorySize = 256 << 20;
constexpr Duration kMemoryPollInterval = std::chrono::milliseconds(20);
constexpr Duration kFirstRetryDelay = std::chrono::seconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::minutes(10);
/// A statement that waits for the job gets the error after about a minute.
constexpr int kReportedFailureCount = 7;
constexpr int kIdleIntervalCount = 3;

/// For the steps of all tables.
std::size_t get_job_memory_limit() { return get_memory_budget() / 4; }
std::size_t get_step_memory_limit() { return std::min(get_job_memory_limit(), kMaxStepMemorySize); }

WriterServices make_services(Transaction& transaction, StepSink& sink, RequestClass read_class) {
  const WriterServices own = transaction.get_writer_services();
  return {own.cache, sink, own.runtime, own.throttle, read_class};
}

/// Returns the indexes of the partitions for the next commit. The last ones, which are usually the
/// newest and the most read, come first.
std::vector<std::size_t> select_partitions(
    const TableJob& job, const TableVersion& table,
    absl::FunctionRef<bool(const PartitionView&)> is_eligible) {
  std::vector<std::size_t> indexes;
  std::uint64_t byte_count = 0;
  for (const std::size_t index :
       std::views::iota(0UZ, table.partitions.size()) | std::views::reverse) {
    const PartitionView partition = table.partitions.get_view(index);
    if (!job.needs_step(*table.definition, partition.content) || !is_eligible(partition)) continue;
    indexes.push_back(index);
    byte_count += std::min(partition.content.byte_count, kMaxStepByteCount);
    if (indexes.size() == kMaxCommitStepCount || byte_count >= kMaxCommitByteCount) break;
  }
  return indexes;
}

}  // namespace

struct TableJobRunner::PlannedStep {
  /// Returns the index of the changed partition in `table`, or nothing if the step was not applied.
  Task<Result<std::optional<std::size_t>>> install_result(Transaction& transaction,
                                                          TableVersion& table) {
    PartitionMap& partitions = table.partitions;
    std::optional<std::size_t> index = base_index;
    if (base_index >= partitions.size() || partitions.get_view(base_index).name != partition_name)
      index = partitions.find_by_name(partition_name);
    std::optional<PartitionContent> content;
    if (status && index) {
      // Writers wait for these reads, so they do not use the quota of background work.
      const WriterServices services = make_services(transaction, sink, RequestClass::kUpload);
      CO_ASSIGN_OR_RETURN(content, co_await step->install_result(services, *table.definition,
                                                                 partitions[*index].content));
    }
    if (!content) {
      sink.roll_back_changes();
      co_return std::nullopt;
    }
    FENCELINE_ASSERT(content->row_count == partitions.get_view(*index).content.row_count);
    sink.keep_changes();
    partitions.set_content(*index, *std::move(content));
    co_return index;
  }

  std::string partition_name;
  std::size_t base_index = 0;
  std::unique_ptr<PartitionStep> step;
  StepSink sink;
  Status status;
};

void TableJobRunner::Backoff::record_failure(Error cause, Duration min_delay) {
  ++failure_count;
  delay = std::clamp(2 * delay, min_delay, kMaxRetryDelay);
  retry_time = make_deadline(delay);
  error = std::move(cause);
}

Duration TableJobRunner::ChangeObserver::measure_idle_time(const TableState& table,
                                                           const ContentView& content) {
  const Checksum previous_identity = std::exchange(content_identity, content.compute_identity());
  const ObjectId previous_origin =
      std::exchange(origin, table.version->origin.value_or(table.entry.version).id);
  if (previous_identity != content_identity && previous_origin != origin)
    change_time = Clock::now();
  return Clock::now() - change_time;
}

TableJobRunner::TableJobRunner(Catalog& catalog, ObjectCache& cache,
                               TransactionManager& transactions,
                               const ReplicationStatus& replication,
                               std::vector<const TableJob*> jobs, Duration interval)
    : catalog_(catalog),
      cache_(cache),
      transactions_(transactions),
      replication_(replication),
      jobs_(std::move(jobs)),
      interval_(interval) {
  spawn_task(loop_.get_executor(), run_rounds());
}

Task<Status> TableJobRunner::request_work(TableId table) {
  const auto enqueue = [&]() -> Status {
    const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
    const TableEntry* entry = snapshot->find_table(table);
    if (entry == nullptr) return {};
    enqueue_table(*entry);
    const TableWork& work = tables_[table];
    if (work.table_backoff.failure_count >= kReportedFailureCount)
      return std::unexpected(work.table_backoff.error);
    for (const auto& [name, backoff] : work.backoffs | std::views::values | std::views::join) {
      if (backoff.failure_count >= kReportedFailureCount) return std::unexpected(backoff.error);
    }
    return {};
  };
  co_return co_await run_on(loop_.get_executor(), enqueue);
}

Task<> TableJobRunner::run_rounds() {
  while (true) {
    co_await sleep_for(interval_);
    if (replication_.get_role() != ServerRole::kPrimary) continue;
    const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
    std::erase_if(tables_, [&](const auto& entry) {
      return !entry.second.is_queued && snapshot->find_table(entry.first) == nullptr;
    });
    for (const TableEntry* entry : snapshot->list_tables()) enqueue_table(*entry);
  }
}

void TableJobRunner::enqueue_table(const TableEntry& entry) {
  if (std::ranges::none_of(jobs_, [&](const TableJob* job) { return job->may_have_work(entry); }))
    return;
  TableWork& work = tables_[entry.id];
  // An exchange may have repaired a partition, and a new index has not failed yet.
  if (std::exchange(work.definition_version, entry.definition_version) !=
      entry.definition_version) {
    for (auto& backoffs : work.backoffs | std::views::values) backoffs.clear();
    work.table_backoff = {};
  }
  if (work.is_queued || work.examined_version == entry.version.id ||
      Clock::now() < work.table_backoff.retry_time) {
    return;
  }
  work.is_queued = true;
  queue_.push_back(entry.id);
  start_worker();
}

std::size_t TableJobRunner::get_worker_limit() const {
  return kMaxConcurrentTables + std::min(lock_waiter_count_, kMaxLockWaiterCount);
}

void TableJobRunner::start_worker() {
  if (queue_.empty() || worker_count_ >= get_worker_limit()) return;
  ++worker_count_;
  spawn_task(loop_.get_executor(), process_queue());
}

Task<> TableJobRunner::process_queue() {
  while (!queue_.empty() && worker_count_ <= get_worker_limit()) {
    const TableId table = queue_.front();
    queue_.pop_front();
    TableWork& work = tables_.at(table);
    const Result<Outcome> outcome = co_await run_turn(table, work);
    work.is_queued = outcome == Outcome::kCommitted;
    if (work.is_queued) queue_.push_back(table);
    // A turn that has reached the lock has no persistent error, however long it waits there.
    if (outcome || outcome.error().code == ErrorCode::kLockNotAvailable) work.table_backoff = {};
    if (outcome) continue;
    work.table_backoff.record_failure(outcome.error(), std::min(interval_, kFirstRetryDelay));
    spdlog::warn("background work on table_id={} failed, will retry: {}", table,
                 outcome.error().message);
  }
  --worker_count_;
}

Task<Result<TableJobRunner::Outcome>> TableJobRunner::run_turn(TableId table, TableWork& work) {
  // Pinning the snapshot defers the collection of the objects that the steps read.
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* entry = snapshot->find_table(table);
  if (entry == nullptr || replication_.get_role() != ServerRole::kPrimary)
    co_return Outcome::kFinished;
  TableState base{*entry};
  CO_ASSIGN_OR_RETURN(
      base.version, co_await load_table_version(cache_, entry->version, RequestClass::kCollection));
  if (std::exchange(work.is_table_step_due, false)) {
    CO_ASSIGN_OR_RETURN(const Outcome outcome,
                        co_await run_table_step(base, /*is_interleaved=*/true));
    if (outcome != Outcome::kFinished) co_return outcome;
  }
  bool is_deferred = false;
  for (const TableJob* job : jobs_) {
    CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await run_steps(*job, base, work));
    work.is_table_step_due = outcome == Outcome::kCommitted;
    if (outcome == Outcome::kCommitted) co_return outcome;
    is_deferred |= outcome == Outcome::kDeferred;
  }
  CO_ASSIGN_OR_RETURN(const Outcome outcome,
                      co_await run_table_step(base, /*is_interleaved=*/false));
  if (outcome != Outcome::kFinished) co_return outcome;
  if (is_deferred) co_return Outcome::kDeferred;
  work.examined_version = entry->version.id;
  work.backoffs.clear();
  work.observers.clear();
  co_return Outcome::kFinished;
}

Task<Result<TableJobRunner::Outcome>> TableJobRunner::run_steps(const TableJob& job,
                                                                const TableState& base,
                                                                TableWork& work) {
  auto& backoffs = work.backoffs[&job];
  Outcome idle_outcome = Outcome::kFinished;
  const std::vector<std::size_t> indexes =
      select_partitions(job, *base.version, [&](const PartitionView& partition) {
        const auto backoff = backoffs.find(partition.name);
        if ((backoff == backoffs.end() || Clock::now() >= backoff->second.retry_time) &&
            (!job.needs_idle_partition() ||
             work.observers[std::string(partition.name)].measure_idle_time(
                 base, partition.content) >= kIdleIntervalCount * interval_)) {
          return true;
        }
        idle_outcome = Outcome::kDeferred;
        return false;
      });
  if (indexes.empty() && (idle_outcome == Outcome::kDeferred || !job.needs_commit(*base.version)))
    co_return idle_outcome;

  const Interruption interruption;
  CO_ASSIGN_OR_RETURN(const auto transaction,
                      Transaction::begin(transactions_, nullptr, interruption));
  transaction->set_lock_timeout(kLockTimeout);
  const std::size_t memory_size = get_step_memory_limit();
  std::vector<PlannedStep> steps;
  for (const std::size_t index : indexes) {
    Partition partition = base.version->partitions[index];
    steps.push_back(
        {partition.name, index,
         job.make_step(*base.version->definition, std::move(partition.content), memory_size),
         StepSink(transaction->get_writer_services().sink)});
  }
  const auto start_step = [&](std::size_t index) {
    return prepare_step(steps[index], *transaction);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(steps.size(), kMaxConcurrentSteps, start_step));
  for (const PlannedStep& planned : steps) {
    if (planned.status) {
      backoffs.erase(planned.partition_name);
      continue;
    }
    spdlog::warn("{} failed in partition={:?} of table_id={}, will retry: {}", job.get_name(),
                 planned.partition_name, base.entry.id, planned.status.error().message);
    backoffs[planned.partition_name].record_failure(planned.status.error(),
                                                    std::min(interval_, kFirstRetryDelay));
  }

  CO_RETURN_IF_ERROR(co_await transaction->wait_for_uploads());
  CO_ASSIGN_OR_RETURN(const bool has_committed,
                      co_await commit_steps(job, base.entry, steps, *transaction));
  co_return has_committed ? Outcome::kCommitted : Outcome::kDeferred;
}

Task<Result<TableJobRunner::Outcome>> TableJobRunner::run_table_step(const TableState& base,
                                                                     bool is_interleaved) {
  const auto lost_objects = catalog_.get_history()->lost_objects;
  std::unique_ptr<TableStep> step;
  for (const TableJob* job : jobs_) {
    CO_ASSIGN_OR_RETURN(step,
                        co_await job->make_table_step(cache_, *base.version, *lost_objects,
                                                      get_step_memory_limit(), is_interleaved));
    if (step) break;
  }
  if (!step) co_return Outcome::kFinished;
  const Interruption interruption;
  CO_ASSIGN_OR_RETURN(const auto transaction,
                      Transaction::begin(transactions_, nullptr, interruption));
  transaction->set_lock_timeout(kLockTimeout);
  StepSink sink(transaction->get_writer_services().sink);
  const WriterServices services = make_services(*transaction, sink, RequestClass::kCollection);
  CO_RETURN_IF_ERROR(
      co_await run_preparation(step->get_memory_size(), step->prepare_result(services)));
  CO_RETURN_IF_ERROR(co_await transaction->wait_for_uploads());
  CO_ASSIGN_OR_RETURN(const auto current, co_await lock_table(base.entry, *transaction));
  if (!current) co_return Outcome::kDeferred;
  // VACUUM FULL invalidates a merge in progress by dropping the merged segments. If there are none,
  // only its structure changes show that the result may hold erased keys.
  if (base.version->merged_segments.empty() &&
      current->entry.definition_version != base.entry.definition_version) {
    co_return Outcome::kDeferred;
  }
  TableVersion version = *current->version;
  if (!step->install_result(version)) co_return Outcome::kDeferred;
  sink.keep_changes();
  transaction->update_table(current->entry, std::move(version), ChangeKind::kStorageLayout);
  CO_RETURN_IF_ERROR(co_await transaction->commit());
  co_return Outcome::kCommitted;
}

Task<Status> TableJobRunner::run_preparation(std::size_t memory_size, Task<Status> preparation) {
  FENCELINE_ASSERT(memory_size <= get_job_memory_limit());
  MemoryReservation memory("background work on a table");
  while (reserved_memory_size_ + memory_size > get_job_memory_limit() ||
         !memory.resize(memory_size))
    co_await sleep_for(kMemoryPollInterval);
  reserved_memory_size_ += memory_size;
  const Status status = co_await std::move(preparation);
  reserved_memory_size_ -= memory_size;
  co_return status;
}

Task<Status> TableJobRunner::prepare_step(PlannedStep& planned, Transaction& transaction) {
  const WriterServices services =
      make_services(transaction, planned.sink, RequestClass::kCollection);
  planned.status = co_await run_preparation(planned.step->get_memory_size(),
                                            planned.step->prepare_result(services));
  co_return Status();
}

Task<Result<std::optional<TableState>>> TableJobRunner::lock_table(
    const TableEntry& entry, Transaction& transaction, std::vector<std::string> partition_names) {
  ++lock_waiter_count_;
  start_worker();
  Result<std::optional<TableState>> locked =
      co_await open_table_for_steps(transaction, entry, std::move(partition_names));
  --lock_waiter_count_;
  co_return locked;
}

Task<Result<bool>> TableJobRunner::commit_steps(const TableJob& job, const TableEntry& entry,
                                                std::span<PlannedStep> steps,
                                                Transaction& transaction) {
  auto names =
      steps | std::views::transform(&PlannedStep::partition_name) | std::ranges::to<std::vector>();
  CO_ASSIGN_OR_RETURN(const auto current,
                      co_await lock_table(entry, transaction, std::move(names)));
  if (!current) co_return false;
  TableVersion version = *current->version;
  bool needs_commit = steps.empty();
  std::size_t finished_count = 0;
  for (PlannedStep& planned : steps) {
    // A later turn repeats this step.
    if (!holds_partition_lock(transaction, entry, planned.partition_name)) {
      planned.sink.roll_back_changes();
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto index, co_await planned.install_result(transaction, version));
    if (!index) continue;
    needs_commit = true;
    if (!job.needs_step(*version.definition, version.partitions.get_view(*index).content))
      ++finished_count;
  }
  if (!needs_commit) co_return false;
  transaction.update_table(current->entry, std::move(version), ChangeKind::kStorageLayout);
  CO_RETURN_IF_ERROR(co_await transaction.commit());
  job.record_finished_partitions(finished_count);
  co_return true;
}

}  // namespace fenceline

#include "transfer/resumable_import.h"

#include <algorithm>
#include <array>
#include <thread>

#include "common/async_semaphore.h"
#include "common/concurrency.h"
#include "common/exceptions.h"
#include "transfer/file_loader.h"
#include "transfer/import_ledger.h"

namespace fenceline::transfer {
namespace {

/// An insertion of more entries could lock the whole ledger until its batch commits.
constexpr std::size_t kMaxBatchFileCount = 750;
/// A smaller batch takes about as long as its commit.
constexpr std::uint64_t kMinDividedSize = 32 << 20;
/// The delays between this many attempts add up to 51 s, which covers a takeover.
constexpr int kMaxAttemptCount = 9;
constexpr std::chrono::milliseconds kFirstRetryDelay{200};
/// Later attempts run alone, so that no deadlock or lack of memory recurs.
constexpr int kMaxConcurrentAttemptCount = 2;

std::uint64_t sum_object_sizes(std::span<const ObjectInput> objects) {
  std::uint64_t size = 0;
  for (const ObjectInput& object : objects) size += object.file.get_size();
  return size;
}

bool is_transient(const Error& error) {
  using enum ErrorCode;
  return std::ranges::contains(
      std::array{kConnectionFailure, kSerializationFailure, kThrottled, kTimeout, kUnavailable},
      error.code);
}

class BatchImport {
 public:
  /// The first `initial_count` of `objects` are one batch, which precedes all others.
  BatchImport(const ImportRequest& request, const ImportLedger& ledger,
              std::span<const ObjectInput> objects, std::size_t initial_count,
              std::size_t job_count)
      : request_(request),
        ledger_(ledger),
        job_count_(job_count),
        file_count_(objects.size()),
        initial_batch_(objects.first(initial_count)),
        batches_(
            divide_into_batches(objects.subspan(initial_count), request.max_batch_size, job_count)),
        progress_(sum_object_sizes(objects)),
        running_attempts_(job_count) {}

  Result<ImportSummary> run_jobs() {
    if (initial_batch_.size() > 1) {
      progress_.print_line(fmt::format(
          "notice: {} files were imported into another table, and no history of {} is available, "
          "so they load in one transaction; see docs/import-export.md",
          initial_batch_.size(), ledger_.get_target().quoted_name));
    }
    if (!initial_batch_.empty()) run_batch(initial_batch_);
    std::vector<std::jthread> jobs;
    while (jobs.size() < std::min(job_count_, batches_.size()))
      jobs.emplace_back([this] { run_job(); });
    jobs.clear();
    if (status_)
      return ImportSummary{.row_count = row_count_,
                           .skipped_file_count = file_count_ - loaded_file_count_};
    if (row_count_ > 0) {
      status_.error().message += fmt::format(
          "; {} files with {} rows are imported, and the same command continues with the others",
          loaded_file_count_, row_count_);
    }
    return std::unexpected(status_.error());
  }

 private:
  /// What the last attempt of a batch that reached its COMMIT has loaded.
  struct BatchOutcome {
    std::size_t file_count = 0;
    std::uint64_t row_count = 0;
  };

  /// Returns no objects at the end, and after an error.
  std::span<const ObjectInput> take_batch() {
    const std::scoped_lock lock(mutex_);
    if (!status_ || next_batch_index_ == batches_.size()) return {};
    return batches_[next_batch_index_++];
  }

  void run_job() {
    for (auto batch = take_batch(); !batch.empty(); batch = take_batch()) run_batch(batch);
  }

  void run_batch(std::span<const ObjectInput> batch) {
    BatchOutcome outcome;
    Status status = call_without_exceptions([&] { return load_with_retries(batch, outcome); });
    const std::scoped_lock lock(mutex_);
    if (!status) {
      if (status_) status_ = std::move(status);
      return;
    }
    loaded_file_count_ += outcome.file_count;
    row_count_ += outcome.row_count;
    if (batch.size() < file_count_) {
      progress_.print_line(fmt::format("progress: committed {} of {} files, with {} rows",
                                       loaded_file_count_, file_count_, row_count_));
    }
  }

  Status load_with_retries(std::span<const ObjectInput> batch, BatchOutcome& outcome) {
    int conflict_count = 0;
    for (int attempt_count = 1;; ++attempt_count) {
      Status status = load_batch(batch, conflict_count >= kMaxConcurrentAttemptCount, outcome);
      if (status || !is_transient(status.error())) return status;
      if (attempt_count == kMaxAttemptCount) {
        status.error().message += "; run the command again, which imports no file twice";
        return status;
      }
      conflict_count += status.error().code == ErrorCode::kSerializationFailure ? 1 : 0;
      progress_.print_line("retrying: " + status.error().message);
      std::this_thread::sleep_for(kFirstRetryDelay * (1 << (attempt_count - 1)));
    }
  }

  Status load_batch(std::span<const ObjectInput> batch, bool runs_alone, BatchOutcome& outcome) {
    const Interruption no_interruption;
    const auto permit =
        run_to_completion(acquire_permit(runs_alone ? job_count_ : 1, no_interruption));
    ASSIGN_OR_RETURN(SqlClient client, SqlClient::connect(request_.dsn));
    RETURN_IF_ERROR(client.execute("BEGIN ISOLATION LEVEL READ COMMITTED"));
    ASSIGN_OR_RETURN(const std::vector<ObjectInput> objects, ledger_.insert_entries(client, batch));
    if (!objects.empty()) {
      std::uint64_t row_count = 0;
      // The initial batch needs several statements, to bound the temporary disk of each.
      for (const auto part : divide_into_batches(objects, request_.max_batch_size, 1)) {
        ASSIGN_OR_RETURN(const std::uint64_t part_row_count,
                         load_files(client, quote_table_name(request_.table),
                                    list_object_files(part), request_.options, progress_));
        row_count += part_row_count;
      }
      RETURN_IF_ERROR(ledger_.finish_batch(client, objects));
      RETURN_IF_ERROR(ledger_.check_table_identity(client));
      RETURN_IF_ERROR(ledger_.check_moved_rows(client, objects, row_count));
      outcome = {objects.size(), row_count};
      // An entry implies that the table has had rows.
      if (row_count == 0 && objects.size() == batch.size()) return {};
    }
    return client.execute("COMMIT");
  }

  Task<std::unique_ptr<AsyncSemaphore::Permit>> acquire_permit(std::size_t size,
                                                               const Interruption& interruption) {
    auto permit = co_await running_attempts_.acquire_permit(size, interruption);
    co_return std::make_unique<AsyncSemaphore::Permit>(std::move(permit).value());
  }

  const ImportRequest& request_;
  const ImportLedger& ledger_;
  const std::size_t job_count_;
  const std::size_t file_count_;
  const std::span<const ObjectInput> initial_batch_;
  const std::vector<std::span<const ObjectInput>> batches_;
  ImportProgress progress_;
  AsyncSemaphore running_attempts_;
  /// Guards the remaining members.
  std::mutex mutex_;
  std::size_t next_batch_index_ = 0;
  std::size_t loaded_file_count_ = 0;
  std::uint64_t row_count_ = 0;
  Status status_;
};

}  // namespace

std::vector<std::span<const ObjectInput>> divide_into_batches(std::span<const ObjectInput> objects,
                                                              std::uint64_t max_batch_size,
                                                              std::size_t job_count) {
  const std::uint64_t job_size = std::max(sum_object_sizes(objects) / job_count, kMinDividedSize);
  std::vector<std::span<const ObjectInput>> batches;
  while (!objects.empty()) {
    const std::filesystem::path directory = objects.front().file.get_name().parent_path();
    // A directory such as `month=2026-01` is one partition, which has one writer at a time.
    const bool is_partition = directory.filename().native().contains('=');
    std::size_t count = 1;
    for (std::uint64_t size = objects.front().file.get_size();
         count < std::min(objects.size(), kMaxBatchFileCount); ++count) {
      const InputFile& file = objects[count].file;
      if (file.get_name().parent_path() != directory || (size >= job_size && !is_partition)) break;
      size += file.get_size();
      if (size > max_batch_size) break;
    }
    batches.push_back(objects.first(count));
    objects = objects.subspan(count);
  }
  return batches;
}

Result<ImportSummary> import_in_batches(const ImportRequest& request,
                                        std::vector<ObjectInput> objects) {
  const std::string table = quote_table_name(request.table);
  const std::size_t file_count = objects.size();
  ASSIGN_OR_RETURN(SqlClient client, SqlClient::connect(request.dsn));
  // On a replica, this fails at once.
  RETURN_IF_ERROR(client.execute("BEGIN READ WRITE; ROLLBACK"));
  RETURN_IF_ERROR(client.check_listed_table(table));
  ASSIGN_OR_RETURN(ImportLedger ledger, ImportLedger::open(client, table));
  RETURN_IF_ERROR(ledger.remove_imported_objects(client, objects));
  ASSIGN_OR_RETURN(const std::size_t initial_count, ledger.select_initial_objects(client, objects));
  BatchImport batches(request, ledger, objects, initial_count,
                      ledger.get_target().has_several_partitions ? request.job_count : 1);
  ASSIGN_OR_RETURN(ImportSummary summary, batches.run_jobs());
  summary.skipped_file_count += file_count - objects.size();
  return summary;
}

}  // namespace fenceline::transfer

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/asio/signal_set.hpp>

#include "backup/primary_link.h"
#include "cli/commands.h"
#include "cli/queued_sink.h"
#include "cli/store_options.h"
#include "common/concurrency.h"
#include "common/runtime.h"
#include "object_store/aws_profile.h"
#include "object_store/store_endpoint.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPassInterval = 250ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kProgressInterval = 2s;
constexpr Duration kConfirmationDeletionInterval = 5min;
/// Without --follow, the command fails after this many passes in a row without progress.
constexpr int kMaxFailureCount = 4;
constexpr std::size_t kTransferThreadCount = 8;
constexpr const char* kProgressLoggerName = "progress";

struct BackupCommandOptions {
  S3Options source;
  std::string target_url;
  std::optional<std::string> target_endpoint;
  std::optional<std::string> target_region;
  std::optional<std::string> target_kms_key;
  bool follows = false;
  double request_limit = 3500;
  BackupOptions backup;
};

Result<std::unique_ptr<ObjectStore>> open_target(const BackupCommandOptions& options,
                                                 StoreCredentials credentials,
                                                 std::shared_ptr<StoreClock> clock) {
  S3Options target = options.source;
  target.clock = std::move(clock);
  target.store_url = options.target_url;
  target.endpoint = options.target_endpoint.value_or(target.endpoint);
  target.kms_key_id = options.target_kms_key.value_or(target.kms_key_id);
  RETURN_IF_ERROR(validate_endpoint(target, "--to-endpoint"));
  credentials.region = options.target_region.value_or(credentials.region);
  const std::string access_key = read_variable("FENCELINE_TO_ACCESS_KEY_ID");
  const std::string secret_key = read_variable("FENCELINE_TO_SECRET_ACCESS_KEY");
  if (access_key.empty() != secret_key.empty()) {
    return make_error(
        ErrorCode::kInvalidParameterValue,
        "set both FENCELINE_TO_ACCESS_KEY_ID and FENCELINE_TO_SECRET_ACCESS_KEY, or neither");
  }
  if (!access_key.empty())
    credentials = {access_key, secret_key, "", credentials.region, credentials.ca_file};
  return create_s3_store(target, std::move(credentials), nullptr);
}

/// Warnings go to the standard output, and progress to the standard error. Neither blocks a pass.
void start_backup_log() {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", create_queued_sink(STDOUT_FILENO)));
  spdlog::set_level(spdlog::level::warn);
  const auto progress =
      std::make_shared<spdlog::logger>(kProgressLoggerName, create_queued_sink(STDERR_FILENO));
  progress->set_pattern("%v");
  spdlog::register_logger(progress);
}

/// The transfers and the link still use the stores, so no destructor may run.
[[noreturn]] void exit_with_report(const BackupStatus& status, const Status& result) {
  spdlog::apply_all([](const std::shared_ptr<spdlog::logger>& logger) { logger->flush(); });
  fmt::println("lsn={} copied_objects={} copied_bytes={}", status.lsn, status.counts.object_count,
               status.counts.byte_count);
  if (!result) fmt::println(stderr, "fenceline: {}", result.error().message);
  std::fflush(nullptr);
  std::_Exit(result ? EXIT_SUCCESS : EXIT_FAILURE);
}

Task<> exit_on_signal(const BackupStatus& status, bool follows) {
  const Executor executor = co_await asio::this_coro::executor;
  asio::signal_set signals(executor, SIGTERM, SIGINT);
  co_await signals.async_wait(asio::use_awaitable);
  exit_with_report(status, follows && status.confirmation_time
                               ? Status()
                               : make_error(ErrorCode::kQueryCanceled,
                                            "the backup was interrupted; run the command again"));
}

Task<> print_progress(const BackupStatus& status, const PrimaryLink& link) {
  for (std::string last_line;;) {
    co_await sleep_for(kProgressInterval);
    const std::string line = fmt::format(
        "progress: lsn={} source_lsn={} copied_objects={} copied_bytes={} found_objects={} "
        "reaches_primary={}",
        status.lsn, std::max(status.lsn, status.source_lsn), status.counts.object_count,
        status.counts.byte_count, status.counts.found_count, link.has_primary());
    if (std::exchange(last_line, line) != line) spdlog::get(kProgressLoggerName)->info("{}", line);
  }
}

void report_deletion(const Status& status) {
  if (!status) spdlog::warn("cannot delete garbage from the backup: {}", status.error().message);
}

Task<> follow_late_uploads(Backup& backup) {
  for (;; co_await sleep_for(kPassInterval)) report_deletion(co_await backup.delete_late_uploads());
}

Task<> follow_old_confirmations(const Backup& backup) {
  while (true) {
    co_await sleep_for(kConfirmationDeletionInterval);
    report_deletion(co_await backup.delete_old_confirmations());
  }
}

/// The commits do not depend on it, so a failure only causes a warning, unless `has_failed_before`.
Task<bool> confirm_pass(Backup& backup, int max_attempt_count, bool has_failed_before) {
  Status status;
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    status = co_await backup.record_confirmation();
    if (status) co_return true;
  }
  if (!has_failed_before) {
    spdlog::warn("cannot write to {}, so the backup's replicas will exceed --max-staleness: {}",
                 kConfirmationPrefix, status.error().message);
  }
  co_return false;
}

Task<> sweep_when_due(Backup& backup, bool waits) {
  const std::optional<TimePoint> time = backup.get_sweep_time();
  if (!time || (!waits && Clock::now() < *time)) co_return;
  co_await sleep_for(std::max<Duration>(*time - Clock::now(), 0s));
  report_deletion(co_await backup.run_sweep());
}

Task<Status> run_passes(Backup& backup, PrimaryLink& link, bool follows) {
  using enum ErrorCode;
  constexpr std::array kPermanentCodes{kObjectNotInPrerequisiteState, kUnsupportedFormatVersion};
  co_await link.wait_for_delivery();
  const BackupStatus& status = backup.get_status();
  bool is_confirmed = true;
  for (int failure_count = 0;;) {
    const std::uint64_t object_count = status.counts.object_count;
    const Status result = co_await backup.run_pass();
    const bool has_progress = status.counts.object_count > object_count && !status.is_blocked;
    failure_count = result || has_progress ? 0 : failure_count + 1;
    if (result) {
      is_confirmed = co_await confirm_pass(backup, follows ? 1 : kMaxFailureCount, !is_confirmed);
      if (!follows) report_deletion(co_await backup.delete_old_confirmations());
      // A failed sweep closes the log, which only another pass would open.
      if (!follows) report_deletion(co_await backup.delete_late_uploads());
      co_await sweep_when_due(backup, !follows);
      if (!follows) break;
    } else if (std::ranges::contains(kPermanentCodes, result.error().code) ||
               (!follows &&
                (result.error().code == kAccessDenied || failure_count == kMaxFailureCount))) {
      co_return result;
    } else {
      spdlog::warn("cannot advance the backup from lsn={}: {}", status.lsn, result.error().message);
    }
    co_await sleep_for(std::min(kPassInterval * (1 + failure_count), kMaxRetryDelay));
  }
  co_await link.wait_for_delivery();
  co_return Status();
}

Status run_backup(BackupCommandOptions options) {
  start_backup_log();
  const auto target_clock = std::make_shared<StoreClock>();
  options.backup.target_clock = target_clock;
  options.backup.source_clock = options.source.clock = std::make_shared<StoreClock>();
  options.source.thread_count = kTransferThreadCount / 2;
  ASSIGN_OR_RETURN(const StoreCredentials credentials, load_store_credentials());
  AdmissionController admission(options.request_limit);
  ASSIGN_OR_RETURN(const auto source, create_s3_store(options.source, credentials, &admission));
  ASSIGN_OR_RETURN(const auto target, open_target(options, credentials, target_clock));
  ASSIGN_OR_RETURN(const StoreHashes source_hashes,
                   compute_store_hashes(options.source.store_url, options.source.endpoint));
  const EventLoop loop("backup");
  EventLoopGroup transfer_loops("transfer", kTransferThreadCount);
  options.backup.get_executor = [&] { return transfer_loops.get_next_executor(); };
  Backup backup(*source, *target, options.backup);
  PrimaryLink link(*source, source_hashes, backup, admission, options.request_limit);
  const Executor executor = loop.get_executor();
  spawn_task(executor, exit_on_signal(backup.get_status(), options.follows));
  spawn_task(executor, link.send_reports());
  spawn_task(executor, link.follow_lease_holder());
  spawn_task(executor, print_progress(backup.get_status(), link));
  if (options.follows) {
    spawn_task(executor, follow_late_uploads(backup));
    spawn_task(executor, follow_old_confirmations(backup));
  }
  const Status result = block_on(executor, run_passes(backup, link, options.follows));
  exit_with_report(backup.get_status(), result);
}

}  // namespace

void add_backup_command(CLI::App& program) {
  CLI::App& backup = *program.add_subcommand(
      "backup", "Copy a running database to another bucket, or continue an earlier copy");
  const auto options = std::make_shared<BackupCommandOptions>();
  add_store_options(backup, options->source);
  backup.add_option("--to", options->target_url, "The backup: s3://BUCKET/PREFIX")->required();
  backup.add_option("--to-endpoint", options->target_endpoint,
                    "URL of the backup's store, if it is not that of --store");
  backup.add_option("--to-region", options->target_region,
                    "The backup's region, if it is not that of --store");
  backup.add_option("--to-kms-key", options->target_kms_key,
                    "The backup's KMS key, if it is not --store-kms-key");
  backup.add_flag("--follow", options->follows, "Keep copying new commits until SIGTERM");
  backup
      .add_option("--store-request-limit", options->request_limit,
                  "As for `serve`. Without a primary's grant, the backup takes a tenth")
      ->check(CLI::PositiveNumber);
  add_listing_delay_option(backup, options->backup.listing_delay);
  set_action(backup, [options] { return run_backup(*options); });
}

}  // namespace fenceline

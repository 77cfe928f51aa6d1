#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/store_options.h"
#include "common/concurrency.h"
#include "maintenance/recovery_points.h"

namespace fenceline {
namespace {

/// About 4 GB/s. Servers need the rest of the store's limit.
constexpr double kDefaultRequestRate = 1000;

struct VerifyOptions {
  S3Options store;
  VerificationOptions verification{.reading = {kDefaultRequestRate, print_progress}};
};

Status print_verification(ObjectStore& store, VerifyOptions options) {
  options.verification.store_name = options.store.store_url;
  if (!options.store.endpoint.empty())
    options.verification.store_name += " at " + options.store.endpoint;
  ASSIGN_OR_RETURN(const VerificationReport report,
                   run_to_completion(verify_database(store, store, options.verification)));
  for (const std::string& problem : report.problems) fmt::println("damaged: {}", problem);
  if (report.unrecorded_end) fmt::println("unconfirmed: {}", *report.unrecorded_end);
  for (const std::string& key : report.orphan_keys) fmt::println("orphan: {}", key);
  if (report.history_object_count > 0) {
    fmt::println("history: history_objects={} history_bytes={}", report.history_object_count,
                 report.history_byte_count);
  }
  std::string summary =
      fmt::format("lsn={} tables={} objects={} bytes={} damaged={}", report.lsn, report.table_count,
                  report.object_count, report.byte_count, report.problems.size());
  if (options.verification.table_names.empty()) {
    summary +=
        fmt::format(" uncommitted={} awaiting_collection={} orphans={}", report.uncommitted_count,
                    report.garbage_count, report.orphan_keys.size());
  }
  fmt::println("{}", summary);
  if (report.problems.empty()) return {};
  return make_error(ErrorCode::kCorruptData, "{} objects of the database are missing or damaged",
                    report.problems.size());
}

Task<Status> print_recovery_points(ObjectStore& store, RecoveryOptions options,
                                   TimePoint start_time) {
  CO_ASSIGN_OR_RETURN(const MutableObjects objects, co_await read_mutable_objects(store));
  CO_ASSIGN_OR_RETURN(const RecoveryPoints found,
                      co_await find_recovery_points(store, store, objects, options, start_time));
  if (found.has_running_primary || found.points.front().losses.problems.empty()) co_return Status();
  for (const std::string& line : format_recovery_points(found.points)) fmt::println("{}", line);
  co_return Status();
}

Status run_verification(const VerifyOptions& options) {
  const TimePoint start_time = Clock::now();
  ASSIGN_OR_RETURN(const auto store, open_store(options.store));
  const Status status = print_verification(*store, options);
  if (!status && options.verification.table_names.empty() &&
      (status.error().code == ErrorCode::kCorruptData ||
       status.error().code == ErrorCode::kObjectNotInPrerequisiteState)) {
    const Status search = run_to_completion(
        print_recovery_points(*store, {options.verification.listing_delay}, start_time));
    if (!search) fmt::println("no recovery point: {}", search.error().message);
  }
  return status;
}

}  // namespace

void add_verify_command(CLI::App& program) {
  CLI::App& verify =
      *program.add_subcommand("verify", "Check every referenced object, and list orphans");
  const auto options = std::make_shared<VerifyOptions>();
  add_store_options(verify, options->store);
  add_listing_delay_option(verify, options->verification.listing_delay);
  verify
      .add_option("--table", options->verification.table_names,
                  "Check only the current version of this table; may be repeated")
      ->type_name("[SCHEMA.]TABLE");
  verify
      .add_option("--request-rate", options->verification.reading.request_rate,
                  "The most store requests for each second")
      ->check(CLI::Range(1.0, 1e6))
      ->capture_default_str();
  verify.add_option("--state-file", options->verification.state_path,
                    "Record the progress in this file, and resume from it");
  set_action(verify, [options] { return run_verification(*options); });
}

}  // namespace fenceline

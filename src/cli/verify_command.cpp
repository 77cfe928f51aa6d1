#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/store_options.h"
#include "common/concurrency.h"
#include "maintenance/verification.h"

namespace fenceline {
namespace {

/// About 4 GB/s. Servers need the rest of the store's limit.
constexpr double kDefaultRequestRate = 1000;

struct VerifyOptions {
  S3Options store;
  VerificationOptions verification{.reading = {kDefaultRequestRate, print_progress}};
};

Status print_verification(VerifyOptions options) {
  options.verification.store_name = options.store.store_url;
  if (!options.store.endpoint.empty())
    options.verification.store_name += " at " + options.store.endpoint;
  ASSIGN_OR_RETURN(const auto store, open_store(options.store));
  ASSIGN_OR_RETURN(const VerificationReport report,
                   run_to_completion(verify_database(*store, *store, options.verification)));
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
  set_action(verify, [options] { return print_verification(*options); });
}

}  // namespace fenceline

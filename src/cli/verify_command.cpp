#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/store_options.h"
#include "common/concurrency.h"
#include "maintenance/verification.h"

namespace fenceline {
namespace {

struct VerifyOptions {
  S3Options store;
  Duration listing_delay = kDefaultListingDelay;
};

Status print_verification(const VerifyOptions& options) {
  ASSIGN_OR_RETURN(const auto store, open_store(options.store));
  ASSIGN_OR_RETURN(const VerificationReport report,
                   run_to_completion(verify_database(*store, *store, options.listing_delay)));
  for (const std::string& problem : report.problems) fmt::println("damaged: {}", problem);
  if (report.unrecorded_end) fmt::println("unconfirmed: {}", *report.unrecorded_end);
  for (const std::string& key : report.orphan_keys) fmt::println("orphan: {}", key);
  if (report.history_object_count > 0) {
    fmt::println("history: history_objects={} history_bytes={}", report.history_object_count,
                 report.history_byte_count);
  }
  fmt::println(
      "lsn={} tables={} objects={} bytes={} damaged={} uncommitted={} awaiting_collection={} "
      "orphans={}",
      report.lsn, report.table_count, report.object_count, report.byte_count,
      report.problems.size(), report.uncommitted_count, report.garbage_count,
      report.orphan_keys.size());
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
  add_listing_delay_option(verify, options->listing_delay);
  set_action(verify, [options] { return print_verification(*options); });
}

}  // namespace fenceline

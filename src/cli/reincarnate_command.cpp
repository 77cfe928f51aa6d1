#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/store_options.h"
#include "cli/unit_options.h"
#include "common/concurrency.h"
#include "maintenance/reincarnation.h"

namespace fenceline {
namespace {

struct ReincarnateOptions {
  S3Options store;
  ReincarnationOptions reincarnation;
};

Status run_reincarnation(const ReincarnateOptions& options) {
  S3Options store_options = options.store;
  store_options.clock = options.reincarnation.store_clock;
  ASSIGN_OR_RETURN(const auto store, open_store(store_options));
  ASSIGN_OR_RETURN(const ReincarnationReport report,
                   run_to_completion(reincarnate_database(*store, *store, options.reincarnation)));
  fmt::println("incarnation={:016x} lsn={} tables={}", report.incarnation, report.lsn,
               report.table_count);
  if (report.unverified_count > 0) {
    fmt::println(stderr,
                 "the database exceeds --max-verified-size, so object_count={} objects were "
                 "checked only by size; "
                 "keep the backup until `fenceline verify` has passed",
                 report.unverified_count);
  }
  return {};
}

}  // namespace

void add_reincarnate_command(CLI::App& program) {
  CLI::App& reincarnate = *program.add_subcommand(
      "reincarnate", "Give a restored or copied database a new identity, while no server runs");
  const auto options = std::make_shared<ReincarnateOptions>();
  add_store_options(reincarnate, options->store);
  add_listing_delay_option(reincarnate, options->reincarnation.recovery.listing_delay);
  reincarnate
      .add_option("--accept-loss-at-lsn", options->reincarnation.accepted_loss,
                  "Continue an incomplete database from a recovery point that `verify` lists")
      ->type_name("POINT");
  add_size_option(reincarnate, "--max-verified-size",
                  options->reincarnation.recovery.max_verified_size,
                  "In a larger database, most blocks and indexes are checked only by size");
  set_action(reincarnate, [options] { return run_reincarnation(*options); });
}

}  // namespace fenceline

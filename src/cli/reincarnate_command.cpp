#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/store_options.h"
#include "common/concurrency.h"
#include "maintenance/reincarnation.h"

namespace fenceline {
namespace {

struct ReincarnateOptions {
  S3Options store;
  std::string accepted_loss;
};

Status run_reincarnation(const ReincarnateOptions& options) {
  ASSIGN_OR_RETURN(const auto store, open_store(options.store));
  ASSIGN_OR_RETURN(const ReincarnationReport report,
                   run_to_completion(reincarnate_database(*store, *store, options.accepted_loss)));
  fmt::println("incarnation={:016x} lsn={} tables={}", report.incarnation, report.lsn,
               report.table_count);
  return {};
}

}  // namespace

void add_reincarnate_command(CLI::App& program) {
  CLI::App& reincarnate = *program.add_subcommand(
      "reincarnate", "Give a restored or copied database a new identity, while no server runs");
  const auto options = std::make_shared<ReincarnateOptions>();
  add_store_options(reincarnate, options->store);
  reincarnate
      .add_option("--accept-loss-at-lsn", options->accepted_loss,
                  "Continue an incomplete database with the loss that the refusal names")
      ->type_name("LSN[:CHECKSUM]");
  set_action(reincarnate, [options] { return run_reincarnation(*options); });
}

}  // namespace fenceline

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/store_options.h"
#include "common/concurrency.h"
#include "maintenance/reincarnation.h"

namespace fenceline {
namespace {

Status run_reincarnation(const S3Options& options) {
  ASSIGN_OR_RETURN(const auto store, open_store(options));
  ASSIGN_OR_RETURN(const ReincarnationReport report,
                   run_to_completion(reincarnate_database(*store, *store)));
  fmt::println("incarnation={:016x} lsn={} tables={}", report.incarnation, report.lsn,
               report.table_count);
  return {};
}

}  // namespace

void add_reincarnate_command(CLI::App& program) {
  CLI::App& reincarnate = *program.add_subcommand(
      "reincarnate", "Give a restored or copied database a new identity, while no server runs");
  const auto options = std::make_shared<S3Options>();
  add_store_options(reincarnate, *options);
  set_action(reincarnate, [options] { return run_reincarnation(*options); });
}

}  // namespace fenceline

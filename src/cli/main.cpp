#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <stdexcept>

#include "cli/commands.h"
#include "common/resource_limits.h"
#include "common/standard_streams.h"

int main(int argc, char** argv) {
  fenceline::reserve_standard_descriptors();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  fenceline::raise_file_descriptor_limit();
  // The disk cache, spill files, logs and a cluster's directory hold table data or secrets. Only an
  // exported file follows the user's umask.
  if (argc < 2 || std::string_view(argv[1]) != "export") umask(S_IRWXG | S_IRWXO);

  CLI::App program("A SQL database whose tables live in shared object storage", "fenceline");
  program.set_version_flag("--version", FENCELINE_VERSION);
  program.option_defaults()->always_capture_default();
  program.require_subcommand(1);
  // One line, because `cluster up` reports the last line of a server that fails to start.
  program.failure_message([](const CLI::App*, const CLI::Error& error) {
    return fmt::format("fenceline: {}; see --help\n", error.what());
  });
  fenceline::add_serve_command(program);
  fenceline::add_proxy_command(program);
  fenceline::add_cluster_commands(program);
  fenceline::add_transfer_commands(program);
  fenceline::add_backup_command(program);
  fenceline::add_verify_command(program);
  fenceline::add_reincarnate_command(program);
  try {
    program.parse(argc, argv);
  } catch (const CLI::Error& error) {
    return program.exit(error);
  } catch (const std::exception& error) {
    spdlog::default_logger()->flush();
    fmt::println(stderr, "fenceline: {}", error.what());
    // A server that failed to start still has threads, so no destructor may run.
    std::fflush(nullptr);
    std::_Exit(1);
  }
  return 0;
}

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/local_cluster.h"

namespace fenceline {
namespace {

struct ClusterArguments {
  std::filesystem::path directory;
  ClusterOptions options;
  bool is_detached = false;
  bool prints_json = false;
  std::string node_name;
  std::size_t added_replica_count = 1;
};

Result<LocalCluster> open_cluster(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(ClusterLayout layout, read_cluster_layout(directory));
  return LocalCluster(directory, std::move(layout));
}

void print_status(const nlohmann::json& status) {
  for (const nlohmann::json& node : status["nodes"]) {
    fmt::println("{:<13} {:<8} pid {:<8} {}", node["name"].get<std::string>(),
                 node["role"].get<std::string>(), node["pid"].is_null() ? "-" : node["pid"].dump(),
                 node["http_url"].get<std::string>());
  }
  fmt::println("\nWrite: psql \"{}\"", status["primary_dsn"].get<std::string>());
  fmt::println("Read:  psql \"{}\"", status["nodes"].back()["dsn"].get<std::string>());
  std::fflush(stdout);
}

/// Calls `run` while no other command starts processes or changes the layout in `directory`.
template <typename Function>
auto run_exclusively(const std::filesystem::path& directory, const Function& run) {
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const absl::Cleanup cleanup = [descriptor] { close(descriptor); };
  // `run` reports a directory that is absent or unreadable.
  flock(descriptor, LOCK_EX);
  return run();
}

/// Takes the store and the options of `serve` from `previous`, unless `up` has its own.
Status inherit_options(const CLI::App& up, const ClusterLayout& previous, ClusterOptions& options) {
  if (up.count("--store-endpoint") == 0 && !previous.store_endpoint.empty()) {
    if (up.count("--store-profile") > 0) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "--store-profile is an option of the emulator, but the cluster's data is "
                        "at --store-endpoint={}",
                        previous.store_endpoint);
    }
    options.store_endpoint = previous.store_endpoint;
    fmt::println(stderr, "Keeping --store-endpoint={}", options.store_endpoint);
  }
  if (up.count("--store-profile") == 0 && !previous.store_profile.empty()) {
    options.store_profile = previous.store_profile;
  }
  if (previous.server_arguments.empty() || previous.server_arguments == options.server_arguments) {
    return {};
  }
  fmt::println(stderr, "{} the server options {}",
               options.server_arguments.empty() ? "Keeping" : "Replacing",
               fmt::join(previous.server_arguments, " "));
  if (options.server_arguments.empty()) options.server_arguments = previous.server_arguments;
  return {};
}

/// Holds the process ID of the `up` that runs the cluster in the foreground.
constexpr std::string_view kForegroundFileName = "cluster.foreground.pid";

bool has_own_process_id(const std::filesystem::path& path) {
  pid_t process_id = 0;
  std::ifstream(path) >> process_id;
  return process_id == getpid();
}

/// Returns false once `marker_path` lacks this process's ID.
bool wait_for_signal(const sigset_t& signals, const std::filesystem::path& marker_path) {
  constexpr timespec kPollInterval{.tv_sec = 0, .tv_nsec = 200'000'000};
  for (bool has_signal = false; has_own_process_id(marker_path);) {
    if (has_signal) return true;
    has_signal = sigtimedwait(&signals, nullptr, &kPollInterval) > 0;
  }
  return false;
}

Result<LocalCluster> start_processes(const CLI::App& up, const ClusterArguments& arguments) {
  const ClusterLayout previous = read_cluster_layout(arguments.directory).value_or(ClusterLayout());
  if (LocalCluster(arguments.directory, previous).has_running_process()) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "the cluster in {} is running; use `cluster start-node` or `cluster down`",
                      arguments.directory.string());
  }
  std::filesystem::remove(arguments.directory / kForegroundFileName);
  ClusterOptions options = arguments.options;
  RETURN_IF_ERROR(inherit_options(up, previous, options));
  ASSIGN_OR_RETURN(ClusterLayout layout, write_cluster_layout(arguments.directory, options));
  LocalCluster cluster(arguments.directory, layout);
  const Status status = cluster.start_all();
  if (status) return cluster;
  // The next `up` must not inherit the options that may have caused the failure.
  layout.server_arguments = previous.server_arguments;
  layout.store_endpoint = previous.store_endpoint;
  RETURN_IF_ERROR(save_layout(arguments.directory, layout));
  return std::unexpected(status.error());
}

Status start_cluster(const CLI::App& up, const ClusterArguments& arguments) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  for (const int signal_number : kStopSignals) {
    // A blocked signal becomes pending even if it is ignored. That lets SIGINT stop a shell's
    // background job, but must not override nohup.
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_IGN && (arguments.is_detached || signal_number == SIGHUP))
      continue;
    sigaddset(&stop_signals, signal_number);
  }
  const auto start = [&] {
    sigprocmask(SIG_BLOCK, &stop_signals, nullptr);
    return start_processes(up, arguments);
  };
  std::filesystem::create_directories(arguments.directory);
  ASSIGN_OR_RETURN(const LocalCluster cluster, run_exclusively(arguments.directory, start));
  const std::filesystem::path marker_path = arguments.directory / kForegroundFileName;
  if (!arguments.is_detached) std::ofstream(marker_path) << getpid();
  print_status(cluster.fetch_status());
  if (arguments.is_detached) return {};

  fmt::println(stderr, "\nPress Ctrl-C to stop the cluster.");
  if (!wait_for_signal(stop_signals, marker_path)) return {};
  // `add-replica` may have extended the layout.
  open_cluster(arguments.directory).value_or(cluster).stop_all();
  return {};
}

/// A later command, which starts servers with `arguments`, may have another working directory.
std::vector<std::string> make_paths_absolute(std::vector<std::string> arguments) {
  constexpr auto kPathOptions = std::to_array<std::string_view>(
      {"--config", "--tls-certificate", "--tls-key", "--cache-dir", "--spill-dir"});
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::string name = arguments[index].substr(0, arguments[index].find('='));
    if (!std::ranges::contains(kPathOptions, name)) continue;
    const std::size_t offset = arguments[index] == name ? 0 : name.size() + 1;
    if (offset == 0 && ++index == arguments.size()) break;
    const std::string path = arguments[index].substr(offset);
    if (!path.empty())
      arguments[index].replace(offset, path.size(), std::filesystem::absolute(path).string());
  }
  return arguments;
}

void add_up_options(CLI::App& up, ClusterArguments& arguments) {
  ClusterOptions& options = arguments.options;
  up.add_option("--replicas", options.replica_count, "Number of replicas")
      ->check(CLI::Range(0, 1000));
  up.add_option("--standbys", options.standby_count, "Number of standbys")
      ->check(CLI::Range(0, 10));
  up.add_option("--zones", options.zone_count, "Number of zones to spread the servers over")
      ->check(CLI::Range(1, 1000))
      ->default_str("one for each server");
  up.add_option("--host", options.host, "Loopback address of every process");
  up.add_option("--base-port", options.base_port, "SQL port of the first server; the others follow")
      ->check(CLI::PositiveNumber);
  up.add_option("--store-profile", options.store_profile, "Latency and request limit of the store")
      ->check(CLI::IsMember({"fast", "s3", "s3-cold", "slow-map"}));
  up.add_option("--store-endpoint", options.store_endpoint,
                "URL of a store with the bucket fenceline, instead of the emulator")
      ->excludes("--store-profile");
  up.add_flag("--detach", arguments.is_detached, "Return once every server answers");
  for (const std::string name : {"--log-delay", "--memory-cache", "--disk-cache"}) {
    const auto forward = [&options, name](const std::string& value) {
      options.server_arguments.push_back(name + '=' + value);
    };
    up.add_option_function<std::string>(name, forward, "See `fenceline serve --help`");
  }
  const auto forward_all = [&options](const std::vector<std::string>& values) {
    std::ranges::move(make_paths_absolute(values), std::back_inserter(options.server_arguments));
  };
  up.add_option_function<std::vector<std::string>>("serve-options", forward_all,
                                                   "After --: more options of `fenceline serve`");
}

}  // namespace

void add_cluster_commands(CLI::App& program) {
  CLI::App& parent = *program.add_subcommand("cluster", "Run a cluster on this machine");
  parent.require_subcommand(1);
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto add_command = [&](const std::string& name,
                               const std::string& description) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("--dir", arguments->directory, "Directory of the cluster's data")
        ->required();
    return command;
  };
  const auto set_cluster_action = [&](CLI::App& command, auto run) {
    set_action(command, [=] { return open_cluster(arguments->directory).and_then(run); });
  };
  const auto set_exclusive_action = [&](CLI::App& command, auto run) {
    set_action(command, [=] {
      return run_exclusively(arguments->directory,
                             [&] { return open_cluster(arguments->directory).and_then(run); });
    });
  };

  CLI::App& up = add_command("up", "Start the store emulator and the servers");
  add_up_options(up, *arguments);
  set_action(up, [arguments, &up] { return start_cluster(up, *arguments); });

  CLI::App& status = add_command("status", "Show each server's role and how to connect");
  status.add_flag("--json", arguments->prints_json, "Print JSON");
  set_cluster_action(status, [=](const LocalCluster& cluster) -> Status {
    if (arguments->prints_json) {
      fmt::println("{}", cluster.fetch_status().dump(2));
    } else {
      print_status(cluster.fetch_status());
    }
    return {};
  });

  CLI::App& start_node = add_command("start-node", "Start a server that is down");
  start_node.add_option("name", arguments->node_name, "A server's name, or store")->required();
  set_exclusive_action(start_node, [=](const LocalCluster& cluster) {
    return cluster.start_node(arguments->node_name);
  });

  CLI::App& add_replica = add_command("add-replica", "Start further replicas with empty caches");
  add_replica.add_option("--count", arguments->added_replica_count, "Number of replicas")
      ->check(CLI::Range(1, 1000));
  set_exclusive_action(add_replica, [=](const LocalCluster& cluster) {
    return cluster.add_replicas(arguments->added_replica_count);
  });

  set_cluster_action(add_command("switchover", "Hand the primary role to a standby"),
                     [](const LocalCluster& cluster) {
                       return cluster.switch_primary().transform([](const std::string& name) {
                         fmt::println("{} is the primary", name);
                       });
                     });

  set_cluster_action(add_command("down", "Stop every process; the data stays"),
                     [=](const LocalCluster& cluster) -> Status {
                       cluster.stop_all();
                       std::filesystem::remove(arguments->directory / kForegroundFileName);
                       return {};
                     });
}

}  // namespace fenceline

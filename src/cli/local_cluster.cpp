#include "cli/local_cluster.h"

#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <functional>
#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "cli/http_client.h"
#include "cli/option_sources.h"
#include "common/database_name.h"
#include "common/resource_limits.h"
#include "server/server_options.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kStoreName = "store";
constexpr Duration kStartTimeout = 120s;
constexpr Duration kStopTimeout = 30s;
/// With less, most reports and writes would be refused.
constexpr std::size_t kMinQueryMemorySize = 64 << 20;

std::filesystem::path get_program_path(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

bool has_pending_stop_signal() {
  sigset_t signals;
  sigpending(&signals);
  return std::ranges::any_of(kStopSignals,
                             [&](int number) { return sigismember(&signals, number) == 1; });
}

bool wait_until(const std::function<bool()>& is_done, Duration timeout = kStartTimeout) {
  const Deadline deadline = make_deadline(timeout);
  while (!is_done()) {
    if (Clock::now() > deadline || has_pending_stop_signal()) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

/// Returns zero unless `server_arguments`, the environment or the `--config` file set
/// `--lease-period`.
Duration find_lease_period(const std::vector<std::string>& server_arguments) {
  CLI::App parser;
  std::string text;
  parser.allow_extras()->add_option("--lease-period", text)->take_last();
  add_option_sources(parser);
  parser.get_option("--config")->take_last();
  parser.parse(std::vector(server_arguments.rbegin(), server_arguments.rend()));
  absl::Duration period;
  return absl::ParseDuration(text, &period) ? absl::ToChronoNanoseconds(period) : Duration();
}

}  // namespace

LocalCluster::LocalCluster(const std::filesystem::path& directory, ClusterLayout layout)
    : directory_(std::filesystem::absolute(directory)), layout_(std::move(layout)) {}

BackgroundProcess LocalCluster::get_process(std::string_view name) const {
  return BackgroundProcess(directory_ / name);
}

std::string LocalCluster::get_url(std::uint16_t port) const {
  return fmt::format("http://{}:{}", layout_.host, port);
}

std::string LocalCluster::get_store_endpoint() const {
  return has_emulator() ? get_url(layout_.store_port) : layout_.store_endpoint;
}

std::string LocalCluster::get_admin_url() const {
  const std::string& secret = layout_.store_secrets.admin;
  return get_store_endpoint() + (secret.empty() ? "/_admin" : "/_admin/" + secret);
}

std::string LocalCluster::format_dsn(std::span<const NodeLayout> nodes) const {
  return fmt::format("host={} port={} dbname={} user={} password={}",
                     fmt::join(std::vector(nodes.size(), layout_.host), ","),
                     fmt::join(nodes | std::views::transform(&NodeLayout::sql_port), ","),
                     kDatabaseName, kAdministratorName, layout_.password);
}

bool LocalCluster::has_running_process() const {
  const auto is_running = [&](std::string_view name) {
    return get_process(name).find_process_id().has_value();
  };
  return is_running(kStoreName) ||
         std::ranges::any_of(layout_.nodes, is_running, &NodeLayout::name);
}

ProcessCommand LocalCluster::make_server_command(const NodeLayout& node) const {
  const std::string role = node.is_candidate ? "candidate" : "replica";
  const auto format_address = [&](std::uint16_t port) {
    return fmt::format("={}:{}", layout_.host, port);
  };
  ProcessCommand command{
      {get_program_path("fenceline"), "serve", "--name=" + node.name, "--role=" + role,
       "--store=s3://fenceline/database", "--endpoint=" + get_store_endpoint(),
       "--listen" + format_address(node.sql_port), "--peer-listen" + format_address(node.peer_port),
       "--http-listen" + format_address(node.http_port),
       "--cache-dir=" + (directory_ / node.name / "cache").string()}};
  if (has_emulator()) {
    const StoreSecrets& secrets = layout_.store_secrets;
    // The emulator counts the access key "replica-1" as "replica".
    command.environment = {
        {"AWS_ACCESS_KEY_ID", node.name},
        {"AWS_SECRET_ACCESS_KEY", node.is_candidate ? secrets.candidate : secrets.replica},
        {"AWS_SESSION_TOKEN", ""},
        // Only this cluster's servers use its emulator, whose port can change after a crash.
        {"FENCELINE_STORE_RELATION", "copy"},
        // The user's AWS settings describe another store.
        {"AWS_CONFIG_FILE", "/dev/null"},
        {"AWS_SHARED_CREDENTIALS_FILE", "/dev/null"},
        {"AWS_USE_FIPS_ENDPOINT", "false"},
        {"AWS_USE_DUALSTACK_ENDPOINT", "false"},
        {"AWS_EC2_METADATA_DISABLED", "true"}};
  }
  if (!node.zone.empty()) command.arguments.push_back("--zone=" + node.zone);
  if (node.is_candidate) command.environment[kAdministratorPasswordVariable] = layout_.password;
  // The servers share this machine. Each replica gets its share of the cores.
  const std::size_t core_share = read_core_count() / layout_.nodes.size();
  command.arguments.push_back(fmt::format("--io-threads={}", std::max<std::size_t>(core_share, 1)));
  if (!node.is_candidate) {
    command.arguments.push_back(
        fmt::format("--compute-threads={}", std::max<std::size_t>(core_share, 2)));
  }
  // Options in `server_arguments` override these arguments, but a variable would not.
  if (std::getenv("FENCELINE_QUERY_MEMORY") == nullptr) {
    const std::size_t memory_share =
        choose_query_memory_size(ServerOptions(), read_memory_capacity()) / layout_.nodes.size();
    command.arguments.push_back(
        fmt::format("--query-memory={}MiB", std::max(memory_share, kMinQueryMemorySize) >> 20));
  }
  command.arguments.insert(command.arguments.end(), layout_.server_arguments.begin(),
                           layout_.server_arguments.end());
  return command;
}

Status LocalCluster::wait_for_url(std::string_view name, const std::string& url) const {
  const BackgroundProcess process = get_process(name);
  bool is_ready = false;
  wait_until([&] {
    is_ready = send_http_request(url).status == 200;
    return is_ready || !process.find_process_id();
  });
  if (is_ready) return {};
  return make_error(ErrorCode::kUnavailable, "{} did not become ready; {} ends with: {}", name,
                    process.get_log_path().string(), process.read_last_log_line());
}

Status LocalCluster::start_store() const {
  if (!has_emulator()) return {};
  const ProcessCommand command{
      {get_program_path("fenceline-store-emulator"), "--dir", directory_ / kStoreName / "data",
       "--listen", fmt::format("{}:{}", layout_.host, layout_.store_port), "--profile",
       layout_.store_profile},
      {{kCandidateSecretVariable, layout_.store_secrets.candidate},
       {kReplicaSecretVariable, layout_.store_secrets.replica},
       {kAdminSecretVariable, layout_.store_secrets.admin}}};
  RETURN_IF_ERROR(get_process(kStoreName).start(command));
  return wait_for_url(kStoreName, get_admin_url() + "/stats");
}

Status LocalCluster::start_servers(std::span<const NodeLayout> nodes) const {
  for (const NodeLayout& node : nodes) {
    RETURN_IF_ERROR(get_process(node.name).start(make_server_command(node)));
  }
  for (const NodeLayout& node : nodes) {
    RETURN_IF_ERROR(wait_for_url(node.name, get_url(node.http_port) + "/ready"));
  }
  return {};
}

Status LocalCluster::start_all() const {
  const std::span<const NodeLayout> nodes = layout_.nodes;
  const auto start_in_order = [&]() -> Status {
    RETURN_IF_ERROR(start_store());
    // The first candidate starts alone, so that it becomes the primary.
    RETURN_IF_ERROR(start_servers(nodes.first(1)));
    // After a crash, the previous lease must expire first.
    const Duration timeout = kStartTimeout + 2 * find_lease_period(layout_.server_arguments);
    if (!wait_until([&] { return find_primary() != nullptr; }, timeout)) {
      return make_error(ErrorCode::kTimeout, "no candidate became the primary; see {}",
                        get_process(nodes[0].name).get_log_path().string());
    }
    return start_servers(nodes.subspan(1));
  };
  Status status = start_in_order();
  if (has_pending_stop_signal()) {
    status = make_error(ErrorCode::kUnavailable, "a signal ended the start of the cluster");
  }
  if (!status) stop_all();
  return status;
}

Status LocalCluster::start_node(std::string_view name) const {
  const auto node = std::ranges::find(layout_.nodes, name, &NodeLayout::name);
  if (node == layout_.nodes.end() && name != kStoreName) {
    return make_error(ErrorCode::kNotFound, "the cluster has no node \"{}\"; its nodes are {}, {}",
                      name, kStoreName,
                      fmt::join(layout_.nodes | std::views::transform(&NodeLayout::name), ", "));
  }
  // A process that was killed a moment ago may need some time to end.
  const Deadline deadline = make_deadline(2s);
  wait_until([&] { return !get_process(name).find_process_id() || Clock::now() > deadline; });
  if (const std::optional<pid_t> process_id = get_process(name).find_process_id()) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} already runs with pid={}", name,
                      *process_id);
  }
  const auto check_ports = [&] {
    return name == kStoreName
               ? check_free_ports(layout_, {layout_.store_port})
               : check_free_ports(layout_, {node->sql_port, node->peer_port, node->http_port});
  };
  // The sockets of a killed process close only with its last thread.
  if (!wait_until([&] { return check_ports().has_value(); }, 10s)) RETURN_IF_ERROR(check_ports());
  return name == kStoreName ? start_store() : start_servers({node, 1});
}

Status LocalCluster::add_replicas(std::size_t count) const {
  if (!has_running_process()) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "the cluster in {} is not running; use `cluster up --replicas`",
                      directory_.string());
  }
  ASSIGN_OR_RETURN(ClusterLayout layout, add_replica_layouts(directory_, count));
  const LocalCluster cluster(directory_, std::move(layout));
  const auto added = std::span(cluster.layout_.nodes).last(count);
  // An earlier, larger cluster may have left a cache under the same name.
  for (const NodeLayout& node : added)
    std::filesystem::remove_all(directory_ / node.name / "cache");
  return cluster.start_servers(added);
}

std::string LocalCluster::fetch_role(const NodeLayout& node) const {
  if (!get_process(node.name).find_process_id()) return "down";
  const HttpReply reply = send_http_request(get_url(node.http_port) + "/ready");
  const auto body = nlohmann::json::parse(reply.body, nullptr, false);
  return body.is_object() ? body.value("role", "down") : "down";
}

const NodeLayout* LocalCluster::find_primary() const {
  const auto primary = std::ranges::find_if(layout_.nodes, [&](const NodeLayout& node) {
    return node.is_candidate && fetch_role(node) == "primary";
  });
  return primary == layout_.nodes.end() ? nullptr : &*primary;
}

Result<std::string> LocalCluster::switch_primary() const {
  const NodeLayout* old_primary = find_primary();
  const auto is_standby = [&](const NodeLayout& node) { return fetch_role(node) == "standby"; };
  if (old_primary == nullptr || std::ranges::none_of(layout_.nodes, is_standby)) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "a switchover needs a running primary and a running standby");
  }
  get_process(old_primary->name).send_signal(SIGUSR1);
  const NodeLayout* primary = nullptr;
  const bool has_switched = wait_until([&] {
    primary = find_primary();
    return primary != nullptr && primary != old_primary;
  });
  if (!has_switched) return make_error(ErrorCode::kTimeout, "no standby became the primary");
  return primary->name;
}

void LocalCluster::stop_all() const {
  const auto stop_processes = [&](const std::vector<std::string_view>& names) {
    const Deadline deadline = make_deadline(kStopTimeout);
    for (const std::string_view name : names) {
      get_process(name).send_signal(SIGTERM);
      get_process(name).send_signal(SIGCONT);
    }
    for (const std::string_view name : names) get_process(name).wait_for_exit(deadline);
  };
  // The primary stops after the standbys, which would take over, and before the store, in which it
  // releases its lease.
  const NodeLayout* primary = find_primary();
  std::vector<std::string_view> followers;
  for (const NodeLayout& node : layout_.nodes) {
    if (&node != primary) followers.push_back(node.name);
  }
  stop_processes(followers);
  if (primary != nullptr) stop_processes({primary->name});
  stop_processes({kStoreName});
}

nlohmann::json LocalCluster::fetch_status() const {
  const auto find_process_id = [&](std::string_view name) {
    const std::optional<pid_t> process_id = get_process(name).find_process_id();
    return process_id ? nlohmann::json(*process_id) : nlohmann::json();
  };
  const auto candidate_count = std::ranges::count(layout_.nodes, true, &NodeLayout::is_candidate);
  const auto candidates = std::span(layout_.nodes).first(static_cast<std::size_t>(candidate_count));
  // Without a timeout, a client waits for a frozen candidate instead of trying the next.
  const char* timeout = candidates.size() > 1 ? " connect_timeout=5" : "";
  nlohmann::json status = {
      {"primary_dsn", format_dsn(candidates) + timeout + " target_session_attrs=read-write"},
      {"store",
       {{"url", "s3://fenceline/database"},
        {"endpoint", get_store_endpoint()},
        {"pid", find_process_id(kStoreName)}}}};
  if (has_emulator()) {
    status["store"].update({{"admin_url", get_admin_url()},
                            {"access_key", "candidate"},
                            {"secret_key", layout_.store_secrets.candidate},
                            {"replica_access_key", "replica"},
                            {"replica_secret_key", layout_.store_secrets.replica}});
  }
  for (const NodeLayout& node : layout_.nodes) {
    status["nodes"].push_back({{"name", node.name},
                               {"role", fetch_role(node)},
                               {"zone", node.zone.empty() ? node.name : node.zone},
                               {"pid", find_process_id(node.name)},
                               {"dsn", format_dsn({&node, 1})},
                               {"http_url", get_url(node.http_port)}});
  }
  return status;
}

}  // namespace fenceline

#include "bench/zone_fault.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <csignal>
#include <future>
#include <set>

#include "bench/samples.h"

namespace fenceline::bench {
namespace {

/// Returns whether the server became ready. Unlike `run_cluster_command`, it does not fork, which
/// would stall the threads that time the lookups.
bool start_server(const std::filesystem::path& program, const std::filesystem::path& directory,
                  const std::string& name) {
  const std::array<const char*, 7> arguments = {
      program.c_str(), "cluster", "start-node", "--dir", directory.c_str(), name.c_str(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t process_id = 0;
  const int error = posix_spawn(&process_id, program.c_str(), &actions, nullptr,
                                const_cast<char* const*>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  int wait_status = 0;
  return error == 0 && waitpid(process_id, &wait_status, 0) == process_id && wait_status == 0;
}

}  // namespace

Status ZoneFault::check_cluster(const ClusterAddresses& cluster) {
  std::set<std::string> candidate_zones;
  std::set<std::string> replica_zones;
  for (const LocalServer& server : cluster.local_servers) {
    (server.replica_number > 0 ? replica_zones : candidate_zones).insert(server.zone);
  }
  if (candidate_zones.size() > 1 && replica_zones.size() > 1) return {};
  return make_error(ErrorCode::kInvalidParameterValue,
                    "a zone fault requires a --cluster-dir whose running candidates and replicas "
                    "are each in at least two zones");
}

Status ZoneFault::start_outage(const std::string& port) {
  const auto has_port = [&](const LocalServer& server) {
    return server.dsn.contains(" port=" + port + " ");
  };
  const auto primary = std::ranges::find_if(cluster_.local_servers, has_port);
  if (primary == cluster_.local_servers.end()) {
    return make_error(ErrorCode::kNotFound, "no server with port={} was running at the start",
                      port);
  }
  std::error_code error;
  program_ = std::filesystem::read_symlink(fmt::format("/proc/{}/exe", primary->process_id), error);
  if (error) {
    return make_error(ErrorCode::kNotFound, "cannot find the program of {}: {}", primary->name,
                      error.message());
  }
  outage_ = {.kind = options_.kind, .zone = primary->zone};
  std::vector<LocalServer> servers;
  for (const LocalServer& server : cluster_.local_servers) {
    if (server.zone != primary->zone) continue;
    kill(server.process_id, options_.kind == "freeze" ? SIGSTOP : SIGKILL);
    servers.push_back(server);
    if (server.replica_number > 0) outage_->replica_numbers.push_back(server.replica_number);
  }
  thread_ = std::jthread([this, servers](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(
        lock, stop_token, convert_from_seconds(options_.outage_seconds), [] { return false; });
    outage_->restart_time = Clock::now();
    restart_servers(servers);
    outage_->ready_time = Clock::now();
    has_returned_ = true;
  });
  return {};
}

void ZoneFault::restart_servers(const std::vector<LocalServer>& servers) {
  const auto restart_server = [&](const LocalServer& server) {
    if (options_.kind == "freeze") kill(server.process_id, SIGKILL);
    std::error_code error;
    std::filesystem::remove_all(cluster_.directory / server.name / "cache", error);
    return !error && start_server(program_, cluster_.directory, server.name);
  };
  std::vector<std::future<bool>> restarts;
  for (const LocalServer& server : servers)
    restarts.push_back(std::async(std::launch::async, restart_server, server));
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (restarts[index].get()) continue;
    outage_->errors.push_back(
        fmt::format("cannot restart {} with an empty disk", servers[index].name));
  }
}

std::optional<ZoneOutage> ZoneFault::end_outage() {
  thread_ = {};
  return outage_;
}

}  // namespace fenceline::bench

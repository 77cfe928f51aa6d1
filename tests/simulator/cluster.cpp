#include "simulator/cluster.h"

namespace fenceline::simulator {

Cluster::Cluster(const Scenario& scenario, std::uint64_t seed, const ServerBehavior& behavior)
    : environment(scenario, seed) {
  while (servers.size() < scenario.candidate_count + scenario.replica_count) {
    servers.push_back(std::make_unique<Server>(environment, store, behavior, servers));
    workloads.emplace_back(environment, behavior, *servers.back());
  }
}

Cluster::~Cluster() {
  for (const auto& server : servers) server->stop_process();
}

std::optional<std::string> Cluster::find_divergence() const {
  const Checker& checker = environment.checker;
  if (store.has_pending_write()) return "the servers do not stop writing";
  for (std::size_t index = 0; index < servers.size(); ++index) {
    Server& server = *servers[index];
    if (!server.is_running() || !server.get_node().is_caught_up() ||
        server.get_snapshot()->lsn != checker.get_lsn()) {
      return fmt::format("{} does not reach lsn={}", server.get_name(), checker.get_lsn());
    }
    if (server.is_stale()) return fmt::format("{} remains stale", server.get_name());
    if (workloads[index].has_pending_commit()) {
      return fmt::format("{} leaves a commit undecided", server.get_name());
    }
  }
  return checker.find_bucket_difference().transform([&](const std::string& key) {
    return fmt::format("the bucket {} {}", environment.bucket.contains(key) ? "keeps" : "lacks",
                       key);
  });
}

}  // namespace fenceline::simulator

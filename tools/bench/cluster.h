#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace fenceline::bench {

/// A running server of `fenceline cluster up`.
struct LocalServer {
  std::string name;
  std::string zone;
  std::string dsn;
  int process_id = 0;
  /// Its position in `ClusterAddresses::replica_dsns`, from 1; 0 for a candidate.
  std::uint32_t replica_number = 0;
  bool is_primary = false;
};

struct ClusterAddresses {
  std::string primary_dsn;
  std::vector<std::string> replica_dsns;
  /// Of the store emulator. If empty, the profile is not switched and all store counts are 0.
  std::string admin_url;
  /// Of the replicas. If empty, hedges and fill count as requests on demand.
  std::vector<std::string> metrics_urls;
  /// The certificate authority of `metrics_urls`, if not one of the system's.
  std::filesystem::path metrics_ca_path;
  /// These are empty unless `discover_cluster` found the addresses.
  std::filesystem::path directory;
  std::vector<LocalServer> local_servers;
};

struct HttpCall {
  std::string url;
  std::string body;
  /// If null, it is PUT with a `body`, and otherwise GET.
  const char* method = nullptr;
  std::filesystem::path ca_path;
  std::chrono::milliseconds timeout = std::chrono::minutes(1);
};

/// Returns the body of a successful response. Blocks. Errors: kUnavailable.
[[nodiscard]] Result<std::string> send_http_request(const HttpCall& call);

/// Runs `fenceline cluster` from this program's directory, and returns its output.
[[nodiscard]] Result<std::string> run_cluster_command(const std::filesystem::path& directory,
                                                      const std::string& command,
                                                      const std::string& argument);
[[nodiscard]] Result<ClusterAddresses> discover_cluster(const std::filesystem::path& directory);

/// Totals since the store emulator started.
struct StoreCounters {
  std::int64_t request_count = 0;
  /// Candidates' requests other than those for the lease.
  std::int64_t change_request_count = 0;
  /// Replicas' requests for table versions.
  std::int64_t replica_definition_request_count = 0;
  std::int64_t throttled_count = 0;
  /// The parts of `request_count` that `ReplicaCounters` attributes to hedges and to fill.
  std::int64_t hedge_request_count = 0;
  std::int64_t fill_request_count = 0;
  /// The GET and HEAD requests among `request_count`.
  std::int64_t read_request_count = 0;
};

/// Adds up the numbers in a part of the emulator's statistics.
std::int64_t sum_counts(const nlohmann::json& counts);

// These block.
/// See `HttpCall` for `method`.
[[nodiscard]] Result<nlohmann::json> call_admin_api(const ClusterAddresses& cluster,
                                                    std::string_view path,
                                                    const std::string& request_body = {},
                                                    const char* method = nullptr);
[[nodiscard]] Status set_store_profile(const ClusterAddresses& cluster, const std::string& profile);
/// A `limit` of 0 restores that of the profile.
[[nodiscard]] Status set_store_request_limit(const ClusterAddresses& cluster, std::uint32_t limit);
[[nodiscard]] Result<StoreCounters> fetch_store_counters(const ClusterAddresses& cluster);
[[nodiscard]] Result<std::uint64_t> fetch_stored_byte_count(const ClusterAddresses& cluster);

}  // namespace fenceline::bench

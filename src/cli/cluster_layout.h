#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace fenceline {

/// The options of `fenceline cluster up`.
struct ClusterOptions {
  std::size_t replica_count = 2;
  std::size_t standby_count = 1;
  /// With 0, each server is a zone of its own.
  std::size_t zone_count = 0;
  std::string host = "127.0.0.1";
  std::uint16_t base_port = 5433;
  std::string store_profile = "s3";
  /// If set, the URL of a store that replaces the emulator.
  std::string store_endpoint;
  /// Passed to each `fenceline serve`.
  std::vector<std::string> server_arguments;
};

struct NodeLayout {
  std::string name;
  bool is_candidate = false;
  std::uint16_t sql_port = 0;
  std::uint16_t peer_port = 0;
  std::uint16_t http_port = 0;
  /// Empty if the server is a zone of its own.
  std::string zone;
};

/// The secrets of the store emulator. The defaults are the emulator's own, with which the processes
/// of a `cluster.json` that has no secrets were started.
struct StoreSecrets {
  std::string candidate = "candidate-secret";
  std::string replica = "replica-secret";
  /// Empty if the admin API requires none.
  std::string admin;
};

inline constexpr const char* kCandidateSecretVariable = "FENCELINE_EMULATOR_CANDIDATE_SECRET";
inline constexpr const char* kReplicaSecretVariable = "FENCELINE_EMULATOR_REPLICA_SECRET";
inline constexpr const char* kAdminSecretVariable = "FENCELINE_EMULATOR_ADMIN_SECRET";

/// The processes of a local cluster. Stored as `cluster.json` in its directory.
struct ClusterLayout {
  std::string host;
  std::string password;
  std::string store_profile;
  std::uint16_t store_port = 0;
  std::vector<std::string> server_arguments;
  std::vector<NodeLayout> nodes;
  /// Empty if the cluster runs the emulator.
  std::string store_endpoint;
  StoreSecrets store_secrets;
  /// See `ClusterOptions::zone_count`.
  std::size_t zone_count = 0;
};

/// Errors: kNotFound if `directory` holds no cluster.
[[nodiscard]] Result<ClusterLayout> read_cluster_layout(const std::filesystem::path& directory);

/// Replaces `cluster.json` atomically and durably.
[[nodiscard]] Status save_layout(const std::filesystem::path& directory,
                                 const ClusterLayout& layout);

/// Writes the layout for `options`. It keeps the password and secrets of an earlier layout, and its
/// peer ports, which decide what each disk cache holds. A new secret is random, unless its variable
/// is set. The umask must exclude other users.
[[nodiscard]] Result<ClusterLayout> write_cluster_layout(const std::filesystem::path& directory,
                                                         const ClusterOptions& options);

/// Fails if a process, such as one of a copy of the cluster, listens on one of `ports`.
[[nodiscard]] Status check_free_ports(const ClusterLayout& layout,
                                      std::initializer_list<std::uint16_t> ports);

/// Appends `count` replicas to the layout in `directory`, which continue its names and zones.
[[nodiscard]] Result<ClusterLayout> add_replica_layouts(const std::filesystem::path& directory,
                                                        std::size_t count);

}  // namespace fenceline

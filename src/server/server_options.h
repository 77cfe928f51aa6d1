#pragma once

#include <cstddef>
#include <string>

#include "cache/object_cache.h"
#include "common/network_address.h"
#include "common/resource_limits.h"
#include "object_store/s3_store.h"
#include "replication/replication_node.h"

namespace fenceline {

/// The only database of a cluster, and its first superuser.
inline constexpr std::string_view kAdministratorName = "admin";
inline constexpr const char* kAdministratorPasswordVariable = "FENCELINE_ADMIN_PASSWORD";
inline constexpr const char* kHttpPasswordVariable = "FENCELINE_HTTP_PASSWORD";

struct ServerOptions {
  S3Options store;
  CacheOptions cache;
  /// An empty `protocol.peer_address` is derived from `peer_address`, and an empty
  /// `replication.sql_address` from `sql_address`.
  ReplicationOptions replication;
  NetworkAddress sql_address{"127.0.0.1", 5433};
  NetworkAddress peer_address{"127.0.0.1", 0};
  NetworkAddress http_address{"127.0.0.1", 0};
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::size_t io_thread_count = read_core_count();
  std::size_t compute_thread_count = read_core_count();
  /// The memory budget of all sessions, or 0 to derive it.
  std::size_t query_memory_size = 0;
  std::string spill_directory = "/var/tmp";
  std::size_t max_connection_count = 10'000;
  /// The initial value of log_min_duration_statement. A negative value disables it.
  Duration min_logged_duration = std::chrono::milliseconds(-1);
  Duration migration_interval = std::chrono::seconds(10);
  /// See `PlannerOptions::grace_period`.
  Duration ownership_grace_period = std::chrono::minutes(5);
  /// Whether a replica reads ahead of lookups.
  bool warms_cache = true;
  /// Creates the first superuser of an empty database.
  std::string administrator_password;
  /// If set, /metrics and the status page require it.
  std::string http_password;
};

bool has_wildcard_host(const NetworkAddress& address);

/// Returns `options.query_memory_size`, or else a third of the `memory_capacity` that the caches
/// leave.
std::size_t choose_query_memory_size(const ServerOptions& options, std::size_t memory_capacity);

/// Refuses a listener beyond loopback that lacks TLS or authentication.
[[nodiscard]] Status validate_options(const ServerOptions& options);

}  // namespace fenceline

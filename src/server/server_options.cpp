#include "server/server_options.h"

#include "common/tcp_listener.h"

namespace fenceline {

bool has_wildcard_host(const NetworkAddress& address) {
  return address.host == "0.0.0.0" || address.host == "::";
}

std::size_t choose_query_memory_size(const ServerOptions& options, std::size_t memory_capacity) {
  if (options.query_memory_size != 0) return options.query_memory_size;
  const std::size_t cache_size = options.cache.memory_size + options.cache.catalog_memory_size;
  return std::max(memory_capacity / 8,
                  (memory_capacity - std::min(cache_size, memory_capacity)) / 3);
}

Status validate_options(const ServerOptions& options) {
  const auto refuse = [](std::string_view message) {
    return make_error(ErrorCode::kInvalidParameterValue, "{}", message);
  };
  const bool has_tls = !options.tls_certificate_file.empty();
  if (!has_tls && !is_loopback_address(options.sql_address)) {
    return refuse("--listen beyond loopback requires --tls-certificate and --tls-key");
  }
  if ((!has_tls || options.http_password.empty()) && !is_loopback_address(options.http_address)) {
    return refuse(
        "--http-listen beyond loopback requires --tls-certificate, --tls-key and "
        "FENCELINE_HTTP_PASSWORD");
  }
  if (options.replication.protocol.peer_address.empty() &&
      (has_wildcard_host(options.peer_address) || options.peer_address.port == 0) &&
      !is_loopback_address(options.peer_address)) {
    return refuse("--peer-listen on a wildcard address or on port 0 requires --peer-address");
  }
  if (const ProtocolOptions& protocol = options.replication.protocol;
      protocol.has_staleness_limit() && protocol.max_staleness < std::chrono::seconds(1))
    return refuse("--max-staleness must be 0 or at least 1s");
  if (options.query_memory_size != 0 && options.query_memory_size < (1 << 20))
    return refuse("--query-memory must be at least 1MiB");
  if (options.cache.disk_size > 0 && options.cache.directory.empty())
    return refuse("--disk-cache requires --cache-dir");
  if (options.cache.background_rate < (1 << 20))
    return refuse("--background-rate must be at least 1MiB");
  return {};
}

}  // namespace fenceline

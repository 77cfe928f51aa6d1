#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/json_log.h"
#include "cli/unit_options.h"
#include "proxy/proxy.h"

namespace fenceline {

void add_proxy_command(CLI::App& program) {
  struct Arguments {
    proxy::ProxyOptions options;
    std::vector<std::string> servers;
    std::string http_address = format_as(options.http_address);
  };
  CLI::App& command = *program.add_subcommand(
      "proxy", "Hide slow, stopping and failed servers from the clients on this machine");
  const auto arguments = std::make_shared<Arguments>();
  proxy::ProxyOptions& options = arguments->options;
  command.add_option("--server", arguments->servers, "The SQL address of a server; repeatable")
      ->type_name("HOST:PORT")
      ->default_str("")
      ->required();
  command
      .add_option("--listen", options.read_address,
                  "For reads: HOST:PORT on loopback, or the absolute path of a Unix socket")
      ->type_name("ADDRESS");
  command.add_option("--write-listen", options.write_address, "The same for writes")
      ->type_name("ADDRESS");
  command.add_option("--http-listen", arguments->http_address, "For /metrics, /health and /ready")
      ->type_name("HOST:PORT");
  command.add_option("--zone", options.zone, "Reads prefer the replicas with this --zone");
  command
      .add_option("--tls-ca", options.tls_ca_file,
                  "PEM certificates that verify the servers which are not on loopback")
      ->type_name("FILE");
  command
      .add_option("--max-connections", options.max_connection_count, "Limit on client connections")
      ->check(CLI::PositiveNumber);
  add_duration_option(command, "--failover-timeout", options.failover_timeout,
                      "How long a login or a statement waits for a server",
                      std::chrono::milliseconds(100));
  set_action(command, [arguments]() -> Status {
    for (const std::string& server : arguments->servers) {
      ASSIGN_OR_RETURN(arguments->options.servers.emplace_back(), parse_network_address(server));
    }
    ASSIGN_OR_RETURN(arguments->options.http_address,
                     parse_network_address(arguments->http_address));
    start_json_log("proxy");
    return proxy::run_proxy(arguments->options);
  });
}

}  // namespace fenceline

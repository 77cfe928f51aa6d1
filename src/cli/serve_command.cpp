#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/json_log.h"
#include "cli/option_sources.h"
#include "cli/store_options.h"
#include "cli/unit_options.h"
#include "schema/time_zone.h"
#include "server/server.h"

namespace fenceline {
namespace {

constexpr std::uint64_t kDefaultDiskCacheSize = std::uint64_t{10} << 30;

CLI::Option* add_address_option(CLI::App& command, const std::string& name, NetworkAddress& address,
                                const std::string& description) {
  const auto assign = [&address, name](const std::string& text) {
    const Result<NetworkAddress> parsed = parse_network_address(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    address = *parsed;
  };
  return command.add_option_function<std::string>(name, assign, description)
      ->type_name("HOST:PORT")
      ->default_str(format_as(address));
}

template <typename T>
void add_choice_option(CLI::App& command, const std::string& name, T& value,
                       const std::map<std::string, T>& choices, const std::string& description) {
  const auto assign = [&value, choices](const std::string& text) { value = choices.at(text); };
  CLI::Option* option = command.add_option_function<std::string>(name, assign, description);
  option->check(CLI::IsMember(choices));
  for (const auto& [text, choice] : choices) {
    if (choice == value) option->default_str(text);
  }
}

void add_network_options(CLI::App& serve, ServerOptions& options) {
  add_address_option(serve, "--listen", options.sql_address, "For SQL clients");
  serve
      .add_option("--sql-address", options.replication.sql_address,
                  "HOST:PORT at which clients reach this server, for fenceline.replicas")
      ->check([](const std::string& text) {
        const Result<NetworkAddress> address = parse_network_address(text);
        return address ? "" : address.error().message;
      });
  add_address_option(serve, "--peer-listen", options.peer_address, "For the other servers");
  serve.add_option("--peer-address", options.replication.protocol.peer_address,
                   "HOST:PORT at which the other servers reach this one, if not --peer-listen");
  add_address_option(serve, "--http-listen", options.http_address,
                     "For the status page, /metrics, /health and /ready");
  CLI::Option* certificate =
      serve.add_option("--tls-certificate", options.tls_certificate_file,
                       "PEM certificate chain; SQL clients must then use TLS");
  certificate->needs(
      serve.add_option("--tls-key", options.tls_key_file, "PEM private key")->needs(certificate));
  serve.add_option("--max-connections", options.max_connection_count, "Limit on SQL connections")
      ->check(CLI::PositiveNumber);
  add_duration_option(serve, "--log-min-duration-statement", options.min_logged_duration,
                      "Log each statement that takes this long; -1ms logs none",
                      options.min_logged_duration);
}

void add_resource_options(CLI::App& serve, ServerOptions& options) {
  add_size_option(serve, "--memory-cache", options.cache.memory_size, "Memory for cached data");
  add_size_option(serve, "--disk-cache", options.cache.disk_size, "Disk space for cached data")
      ->default_str("10GiB with --cache-dir");
  serve.add_option("--warm-cache", options.warms_cache,
                   "Read table versions and incoming partitions ahead of lookups");
  serve.add_option("--cache-dir", options.cache.directory, "Directory of the disk cache")
      ->default_str("~/.cache/fenceline/HOST:PORT with --disk-cache");
  add_choice_option(
      serve, "--slice-reads", options.cache.slice_reads,
      {{"auto", SliceReads::kAuto}, {"always", SliceReads::kAlways}, {"never", SliceReads::kNever}},
      "Whether lookups fetch and cache only the matching rows of a row group");
  add_choice_option(
      serve, "--disk-admission", options.cache.disk_admission,
      {{"second-miss", DiskAdmission::kSecondMiss}, {"first-miss", DiskAdmission::kFirstMiss}},
      "When a full disk cache admits a row group");
  add_duration_option(serve, "--ownership-grace-period", options.ownership_grace_period,
                      "How long a replica that disconnects keeps its key ranges");
  add_size_option(serve, "--background-rate", options.cache.background_rate,
                  "Bytes per second that scans and the fill may send to peers, and receive");
  add_size_option(serve, "--query-memory", options.query_memory_size,
                  "Memory for the statements, messages and transactions of all sessions")
      ->default_str("a third of what the caches leave");
  serve.add_option("--spill-dir", options.spill_directory,
                   "Directory for large writes and cursors");
  add_duration_option(serve, "--migration-interval", options.migration_interval,
                      "Time between checks for indexes to migrate or rebuild",
                      std::chrono::milliseconds(10));
  const CLI::Range thread_range(1, 1024);
  serve.add_option("--io-threads", options.io_thread_count, "Threads for connections and lookups")
      ->check(thread_range);
  serve
      .add_option("--compute-threads", options.compute_thread_count,
                  "Threads for reports and writes")
      ->check(thread_range);
  serve
      .add_option("--store-request-limit", options.replication.request_limit,
                  "Requests per second that the store allows the whole cluster")
      ->check(CLI::PositiveNumber);
  serve
      .add_option("--hedge-share", options.store.hedging.share,
                  "Duplicate requests allowed for each store read of a lookup")
      ->check(CLI::Range(0.0, 2.0));
  add_duration_option(serve, "--hedge-delay", options.store.hedging.delay,
                      "Time until a store read is sent again");
}

void add_protocol_options(CLI::App& serve, ReplicationOptions& options) {
  ProtocolOptions& protocol = options.protocol;
  const auto assign_role = [&protocol](const std::string& role) {
    protocol.is_candidate = role == "candidate";
  };
  serve
      .add_option_function<std::string>("--role", assign_role, "A candidate can become the primary")
      ->check(CLI::IsMember({"candidate", "replica"}))
      ->required();
  serve.add_option("--name", options.name, "Identifies this server in fenceline.replicas");
  serve.add_option("--zone", options.zone, "Failure domain; cached copies go to different zones")
      ->default_str("one of its own");
  add_duration_option(serve, "--lease-period", protocol.lease_period,
                      "A standby takes over after this silence", std::chrono::milliseconds(500));
  add_choice_option(
      serve, "--store-relation", protocol.store_relation,
      {{"unknown", StoreRelation::kUnknown},
       {"same", StoreRelation::kSame},
       {"copy", StoreRelation::kCopy}},
      "How this store relates to that of a lease holder with another --store or --endpoint");
  add_duration_option(serve, "--max-staleness", protocol.max_staleness,
                      "Refuse queries after being cut off for this long; 0 is unlimited");
  add_duration_option(serve, "--retention", protocol.retention,
                      "How long unreferenced objects are kept");
  protocol.history_retention = std::chrono::days(7);
  add_duration_option(serve, "--history-retention", protocol.history_retention,
                      "How long former table versions can be read and restored; 0 keeps none");
  serve
      .add_option("--checkpoint-interval", protocol.checkpoint_interval,
                  "Log slots between checkpoints")
      ->check(CLI::PositiveNumber);
  add_duration_option(serve, "--log-delay", options.log_delay, "Delay the log stream")
      ->group("Testing");
  serve.add_flag("--withhold-objects", options.withholds_objects, "Stream no version objects")
      ->group("Testing");
}

/// Returns a directory of this user for the server at `sql_address`, or an empty path.
std::filesystem::path get_default_cache_directory(const NetworkAddress& sql_address) {
  const char* home = std::getenv("HOME");
  if (home == nullptr || *home == '\0') return {};
  return std::filesystem::path(home) / ".cache/fenceline" / format_as(sql_address);
}

std::string read_secret(const char* variable) {
  const char* value = std::getenv(variable);
  return value == nullptr ? "" : value;
}

}  // namespace

void add_serve_command(CLI::App& program) {
  CLI::App& serve = *program.add_subcommand("serve", "Run one server");
  serve.option_defaults()->take_last();
  const auto options = std::make_shared<ServerOptions>();
  add_store_options(serve, options->store);
  add_protocol_options(serve, options->replication);
  add_network_options(serve, *options);
  add_resource_options(serve, *options);
  add_option_sources(serve);
  set_action(serve, [options, &serve] {
    const std::string& name = options->replication.name;
    start_json_log(name.empty() ? format_as(options->sql_address) : name);
    if (serve.count("--disk-cache") == 0 && serve.count("--cache-dir") > 0)
      options->cache.disk_size = kDefaultDiskCacheSize;
    if (options->cache.disk_size > 0 && options->cache.directory.empty())
      options->cache.directory = get_default_cache_directory(options->sql_address);
    options->cache.catalog_memory_size =
        std::max(options->cache.catalog_memory_size, options->cache.memory_size / 8);
    options->store.thread_count = options->compute_thread_count / 8 + 1;
    options->administrator_password = read_secret(kAdministratorPasswordVariable);
    options->http_password = read_secret(kHttpPasswordVariable);
    load_time_zones();
    return run_server(*options);
  });
}

}  // namespace fenceline

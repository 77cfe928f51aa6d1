#include "bench/archive/archive_benchmark.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <random>
#include <ranges>
#include <set>
#include <thread>

#include "bench/archive/archive_generator.h"
#include "bench/archive/archive_job.h"
#include "bench/cluster.h"
#include "bench/primary_client.h"
#include "block_storage/manifest.h"

namespace fenceline::bench {
namespace {

constexpr std::size_t kConnectionCount = 8;
constexpr std::size_t kColdLookupCount = 200;
constexpr int kJoinCount = 3;
/// Invoice lookups in the largest table are compared with those in one of this many blocks a month.
constexpr std::uint32_t kReferenceBlockCount = 56;
constexpr std::size_t kRepetitionCount = 10;

struct ReplicaUsage {
  /// From any tier. An extent that a peer sends counts on both servers.
  double extent_count = 0;
  double cpu_seconds = 0;
};

/// Returns the totals of all replicas since their start.
Result<ReplicaUsage> fetch_replica_usage(const std::filesystem::path& cluster_directory) {
  ASSIGN_OR_RETURN(const ClusterAddresses cluster, discover_cluster(cluster_directory));
  ReplicaUsage usage;
  for (const std::string& url : cluster.metrics_urls) {
    ASSIGN_OR_RETURN(const std::string metrics,
                     send_http_request({.url = url, .ca_path = cluster.metrics_ca_path}));
    for (const std::string_view line : absl::StrSplit(metrics, '\n')) {
      if (double count = 0; line.starts_with("fenceline_cache_reads_total{") &&
                            absl::SimpleAtod(line.substr(line.rfind('}') + 1), &count)) {
        usage.extent_count += count;
      }
    }
  }
  for (const LocalServer& server : cluster.local_servers) {
    clockid_t clock = 0;
    timespec time{};
    if (server.replica_number == 0) continue;
    if (clock_getcpuclockid(server.process_id, &clock) != 0 || clock_gettime(clock, &time) != 0)
      return make_error(ErrorCode::kUnavailable, "cannot read the CPU time of {}", server.name);
    usage.cpu_seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  }
  return usage;
}

/// Counts the store's requests from its creation on.
class RequestMeter {
 public:
  explicit RequestMeter(const ClusterAddresses& cluster)
      : cluster_(cluster), start_(call_admin_api(cluster, "stats")) {}

  /// Returns the requests of `role` by object class, and its bytes, divided by `operation_count`.
  Result<Json> measure_average(const std::string& role, std::size_t operation_count) const {
    RETURN_IF_ERROR(start_);
    ASSIGN_OR_RETURN(const nlohmann::json end, call_admin_api(cluster_, "stats"));
    Json averages = {{"requests", 0.0}};
    const auto get_average = [&](const std::string& path) {
      const nlohmann::json::json_pointer pointer(path);
      return static_cast<double>(sum_counts(end.at(pointer)) - sum_counts(start_->at(pointer))) /
             static_cast<double>(operation_count);
    };
    for (const std::string name :
         {"table", "map", "summary", "index", "manifest", "parquet", "log"}) {
      const double average = get_average(fmt::format("/requests_by_class/{}/{}", role, name));
      if (average > 0) averages["by_class"][name] = average;
      averages["requests"] = averages["requests"].get<double>() + average;
    }
    averages["bytes"] = get_average("/bytes/" + role);
    return averages;
  }

 private:
  const ClusterAddresses& cluster_;
  Result<nlohmann::json> start_;
};

class ArchiveBenchmark {
 public:
  ArchiveBenchmark(std::filesystem::path directory, ClusterAddresses cluster,
                   const BenchmarkOptions& options)
      : directory_(std::move(directory)),
        cluster_(std::move(cluster)),
        options_(options),
        layout_(options.dataset, options.archive),
        dataset_(layout_.get_dataset()),
        random_(options.seed) {}

  Result<Json> run() {
    Json report = {{"aliased", describe_aliases()}, {"seed", options_.seed}};
    ASSIGN_OR_RETURN(report["load"], load_archive());
    if (options_.archive.runs_job) {
      ASSIGN_OR_RETURN(report["all_tables_read"], measure_memory());
      ASSIGN_OR_RETURN(report["job"], run_archive_job(cluster_, layout_, options_));
      return report;
    }
    RETURN_IF_ERROR(set_store_profile(cluster_, options_.store_profile));
    ASSIGN_OR_RETURN(report["join"], measure_joins());
    ASSIGN_OR_RETURN(report["join"]["table_loading_seconds"], wait_for_table_loading());
    ASSIGN_OR_RETURN(report["cold_lookups"], measure_cold_lookups());
    for (const std::uint32_t table : std::set{0U, find_reference_table()}) {
      ASSIGN_OR_RETURN(report["invoice_lookups"][dataset_.get_table_name(table)],
                       measure_invoice_lookups(table));
    }
    for (const std::uint32_t table : layout_.list_staged_tables()) {
      ASSIGN_OR_RETURN(report["changes"][dataset_.get_table_name(table)], measure_changes(table));
    }
    RETURN_IF_ERROR(set_store_profile(cluster_, options_.warm_up_store_profile));
    ASSIGN_OR_RETURN(report["all_tables_read"], measure_memory());
    return report;
  }

 private:
  Json describe_aliases() const {
    return {
        {"blocks",
         fmt::format("the first {} of each partition are aliases of {} files of real "
                     "size; the others have {} accounts, but count with the real size",
                     options_.archive.full_block_count, kFullFileCount, kSmallFileAccountCount)},
        {"manifests", "those that lookups read have the real size"},
        {"indexes", "real layout and size; all shards of a segment are aliases of one object"},
        {"invoice_numbers", fmt::format("in at most {} blocks of each table", kFullFileCount)}};
  }

  Result<nlohmann::json> fetch_status() const {
    return run_cluster_command(directory_, "status", "--json").transform([](const auto& output) {
      return nlohmann::json::parse(output);
    });
  }

  Result<Json> load_archive() {
    ASSIGN_OR_RETURN(const nlohmann::json status, fetch_status());
    RETURN_IF_ERROR(set_store_profile(cluster_, "fast"));
    const S3Options store_options{status["store"].at("url"), status["store"].at("endpoint")};
    const StoreCredentials credentials{status["store"].at("access_key"),
                                       status["store"].at("secret_key"), "", "us-east-1"};
    ASSIGN_OR_RETURN(const auto store, create_s3_store(store_options, credentials, nullptr));
    const TimePoint start = Clock::now();
    ASSIGN_OR_RETURN(const ArchiveSize size,
                     generate_archive(layout_, *store, cluster_.primary_dsn));
    ASSIGN_OR_RETURN(min_lsn_, fetch_primary_lsn(cluster_.primary_dsn));
    // A new primary reads every table in the background. That would count as the cost of changes.
    RETURN_IF_ERROR(execute_script(cluster_.primary_dsn, "SELECT count(*) FROM fenceline.tables"));
    Json report = nlohmann::json(size);
    report["seconds"] = convert_to_seconds(Clock::now() - start);
    ASSIGN_OR_RETURN(report["stored_bytes"], fetch_stored_byte_count(cluster_));
    return report;
  }

  std::uint32_t draw_below(std::size_t end) { return static_cast<std::uint32_t>(random_() % end); }

  ArchiveLookup draw_lookup(const PartitionContent& content) {
    return {content, draw_below(layout_.count_full_blocks(content.table)),
            draw_below(options_.archive.block_account_count)};
  }

  /// Runs the lookups on the last replica, checks their answers, and returns their waits.
  Result<std::vector<float>> check_lookups(std::span<const ArchiveLookup> lookups) const {
    std::vector<float> waits_ms(lookups.size());
    const auto start_lookup = [&](Connection& connection, std::size_t index) {
      return retry_operation(connection, [&, index] {
        return check_lookup(connection, lookups[index], waits_ms[index]);
      });
    };
    RETURN_IF_ERROR(run_on_connections(cluster_.replica_dsns.back(), kConnectionCount,
                                       lookups.size(), start_lookup));
    return waits_ms;
  }

  /// Adds the time of this attempt to `wait_ms`.
  Task<Status> check_lookup(Connection& connection, const ArchiveLookup& lookup,
                            float& wait_ms) const {
    const std::string script =
        fmt::format("SET fenceline.min_lsn = {}; {}", min_lsn_, layout_.format_lookup(lookup));
    const TimePoint start = Clock::now();
    const Result<std::string> rows =
        co_await connection.execute_script(script, make_deadline(kPrimaryTimeout));
    wait_ms += convert_to_milliseconds(Clock::now() - start);
    CO_RETURN_IF_ERROR(rows);
    const std::string expected = layout_.compute_answer(lookup);
    if (*rows == expected) co_return Status();
    co_return make_error(kWrongAnswerCode, "wrong answer to \"{}\": {:?}, expected {:?}", script,
                         *rows, expected);
  }

  Result<Json> measure_lookups(std::span<const ArchiveLookup> lookups) const {
    ASSIGN_OR_RETURN(const ReplicaUsage start, fetch_replica_usage(directory_));
    const RequestMeter meter(cluster_);
    ASSIGN_OR_RETURN(std::vector<float> waits_ms, check_lookups(lookups));
    ASSIGN_OR_RETURN(const ReplicaUsage end, fetch_replica_usage(directory_));
    Json report = summarize_waits(std::move(waits_ms));
    const auto count = static_cast<double>(lookups.size());
    report["extents"] = (end.extent_count - start.extent_count) / count;
    report["replica_cpu_ms"] = (end.cpu_seconds - start.cpu_seconds) * 1000 / count;
    ASSIGN_OR_RETURN(report["store"], meter.measure_average("replica", lookups.size()));
    return report;
  }

  /// Kills the last replica, deletes its cache and starts it again.
  Result<Json> measure_joins() {
    Json report;
    for (int round = 0; round < kJoinCount; ++round) {
      ASSIGN_OR_RETURN(const nlohmann::json status, fetch_status());
      const nlohmann::json& node = status.at("nodes").back();
      const std::string name = node.at("name");
      kill(node.at("pid").get<pid_t>(), SIGKILL);
      std::filesystem::remove_all(directory_ / name / "cache");
      const TimePoint start = Clock::now();
      RETURN_IF_ERROR(run_cluster_command(directory_, "start-node", name));
      report["ready_ms"].push_back(convert_to_milliseconds(Clock::now() - start));
      RETURN_IF_ERROR(
          check_lookups(std::array{draw_lookup({draw_below(dataset_.get_daily_table()), 0})}));
      report["first_answer_ms"].push_back(convert_to_milliseconds(Clock::now() - start));
    }
    return report;
  }

  /// Waits until the replicas have loaded the table versions that they own, because those requests
  /// would count as the cost of lookups.
  Result<double> wait_for_table_loading() const {
    const TimePoint start = Clock::now();
    while (true) {
      const Duration elapsed = Clock::now() - start;
      const RequestMeter meter(cluster_);
      std::this_thread::sleep_for(std::chrono::seconds(1));
      ASSIGN_OR_RETURN(Json counts, meter.measure_average("replica", 1));
      if (!counts["by_class"].contains("table")) return convert_to_seconds(elapsed);
    }
  }

  /// Tables are drawn in proportion to their size, each at most once.
  Result<Json> measure_cold_lookups() {
    std::vector<std::uint32_t> sizes;
    for (std::uint32_t table = 0; table < dataset_.get_daily_table(); ++table)
      sizes.push_back(layout_.get_block_count(table));
    std::discrete_distribution<std::uint32_t> distribution(sizes.begin(), sizes.end());
    std::set<std::uint32_t> tables;
    while (tables.size() < std::min(kColdLookupCount, sizes.size()))
      tables.insert(distribution(random_));

    Json report;
    std::vector<ArchiveLookup> lookups;
    for (const std::uint32_t table : tables) lookups.push_back(draw_lookup({table, 1}));
    ASSIGN_OR_RETURN(report["first_of_table"], measure_lookups(lookups));
    for (ArchiveLookup& lookup : lookups) {
      lookup.content.partition = 2 + draw_below(options_.dataset.month_count - 2);
    }
    ASSIGN_OR_RETURN(report["cold_manifest"], measure_lookups(lookups));
    // The neighbour is in the same manifest, if the partition has more than one block.
    for (ArchiveLookup& lookup : lookups) {
      const bool is_first = lookup.block % kMaxManifestBlockCount == 0;
      lookup.block = (is_first ? lookup.block + 1 : lookup.block - 1) %
                     layout_.count_full_blocks(lookup.content.table);
    }
    ASSIGN_OR_RETURN(report["cached_manifest"], measure_lookups(lookups));
    return report;
  }

  std::uint32_t find_reference_table() const {
    std::uint32_t table = 0;
    while (table + 1 < dataset_.get_daily_table() &&
           layout_.get_block_count(table) > kReferenceBlockCount) {
      ++table;
    }
    return table;
  }

  /// Visits the partitions with invoice numbers in turn.
  std::vector<ArchiveLookup> draw_invoice_lookups(std::uint32_t table) {
    std::vector<ArchiveLookup> lookups;
    for (std::uint32_t step = 0; lookups.size() < kColdLookupCount; ++step) {
      const PartitionContent content{table, step % options_.dataset.month_count};
      if (!layout_.has_invoice_numbers(content)) continue;
      lookups.push_back({content, 0, draw_below(options_.archive.block_account_count),
                         draw_below(kInvoicesPerAccount)});
    }
    return lookups;
  }

  Result<Json> measure_invoice_lookups(std::uint32_t table) {
    Json report = {{"blocks_per_partition", layout_.get_block_count(table)}};
    ASSIGN_OR_RETURN(report["first"], measure_lookups(draw_invoice_lookups(table)));
    const std::vector<ArchiveLookup> lookups = draw_invoice_lookups(table);
    ASSIGN_OR_RETURN(report["cached_manifest"], measure_lookups(lookups));
    const auto repeated = std::views::repeat(lookups, kRepetitionCount) | std::views::join |
                          std::ranges::to<std::vector>();
    ASSIGN_OR_RETURN(report["repeated"], measure_lookups(repeated));
    return report;
  }

  struct Change {
    std::string script;
    /// Its answer shows the effect.
    ArchiveLookup lookup;
  };

  /// Also checks the change on a replica, during which it blocks.
  Task<Status> commit_change(Connection& connection, const Change& change, float& wait_ms) {
    const Deadline deadline = make_deadline(kPrimaryTimeout);
    CO_RETURN_IF_ERROR(co_await connection.open(deadline));
    const TimePoint start = Clock::now();
    CO_RETURN_IF_ERROR(co_await connection.execute_script(change.script, deadline));
    wait_ms = convert_to_milliseconds(Clock::now() - start);
    CO_ASSIGN_OR_RETURN(min_lsn_, co_await fetch_replay_lsn(connection));
    CO_RETURN_IF_ERROR(check_lookups({&change.lookup, 1}));
    co_return Status();
  }

  /// Commits the changes one at a time.
  Result<Json> measure_series(const std::vector<Change>& changes) {
    const RequestMeter meter(cluster_);
    std::vector<float> waits_ms;
    const auto start_change = [&](Connection& connection, std::size_t index) {
      return commit_change(connection, changes[index], waits_ms.emplace_back());
    };
    RETURN_IF_ERROR(run_on_connections(cluster_.primary_dsn, 1, changes.size(), start_change));
    Json report = summarize_waits(std::move(waits_ms));
    ASSIGN_OR_RETURN(report["store"], meter.measure_average("candidate", changes.size()));
    return report;
  }

  Result<Json> measure_changes(std::uint32_t table) {
    const std::string name = dataset_.get_table_name(table);
    const PartitionContent staged = layout_.get_staged_content(table);
    std::map<std::string, std::vector<Change>> series;
    for (std::uint32_t round = 0; round < options_.isolated_change_count; ++round) {
      series["exchange"].push_back(
          {fmt::format("ALTER TABLE {} EXCHANGE PARTITION {} WITH TABLE {}", name,
                       dataset_.get_partition_name(table, staged.partition),
                       layout_.get_staging_name(table)),
           draw_lookup({table, staged.partition, round % 2 == 0 ? 1 : 0})});
      series["add"].push_back(
          {fmt::format("ALTER TABLE {} {}", name,
                       dataset_.format_add_partition(table, staged.partition + 1 + round)),
           draw_lookup({table, staged.partition + 1 + round, kAbsent})});
      series["drop"].push_back({fmt::format("ALTER TABLE {} DROP PARTITION {}", name,
                                            dataset_.get_partition_name(table, 1 + round)),
                                draw_lookup({table, 1 + round, kAbsent})});
      ArchiveLookup deleted = draw_lookup({table, 0, kAbsent});
      // Later lookups in this partition read only the last account.
      deleted.account = round;
      series["delete_account"].push_back(
          {fmt::format("DELETE FROM {} WHERE {}", name, layout_.format_condition(deleted)),
           deleted});
    }
    Json report = {{"partitions", staged.partition + 1},
                   {"blocks_per_partition", layout_.get_block_count(table)}};
    for (const auto& [kind, changes] : series) {
      ASSIGN_OR_RETURN(report[kind], measure_series(changes));
    }
    return report;
  }

  Result<Json> measure_memory() {
    std::vector<ArchiveLookup> lookups;
    for (std::uint32_t table = 0; table < dataset_.get_table_count(); ++table) {
      lookups.push_back(draw_lookup({table, 0}));
      lookups.back().account = options_.archive.block_account_count - 1;
    }
    ASSIGN_OR_RETURN(Json report, measure_lookups(lookups));
    ASSIGN_OR_RETURN(const nlohmann::json status, fetch_status());
    std::ifstream pages(fmt::format("/proc/{}/statm", status.at("nodes").back().at("pid").dump()));
    std::int64_t mapped_count = 0;
    std::int64_t resident_count = 0;
    pages >> mapped_count >> resident_count;
    report["resident_bytes"] = resident_count * getpagesize();
    return report;
  }

  std::filesystem::path directory_;
  ClusterAddresses cluster_;
  const BenchmarkOptions& options_;
  ArchiveLayout layout_;
  const Dataset& dataset_;
  std::mt19937_64 random_;
  /// Of the last change.
  std::uint64_t min_lsn_ = 0;
};

}  // namespace

Result<Json> run_archive_benchmark(const std::filesystem::path& cluster_directory,
                                   const BenchmarkOptions& options) {
  ClusterAddresses cluster;
  if (!cluster_directory.empty()) {
    ASSIGN_OR_RETURN(cluster, discover_cluster(cluster_directory));
  }
  if (cluster.replica_dsns.empty() ||
      options.isolated_change_count + 2 > options.dataset.month_count) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the profile archive requires --cluster-dir with a replica, and 2 more "
                      "--months than --isolated-changes");
  }
  return ArchiveBenchmark(cluster_directory, std::move(cluster), options).run();
}

}  // namespace fenceline::bench

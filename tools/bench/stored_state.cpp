#include "bench/stored_state.h"

#include <fmt/ranges.h>

#include <set>
#include <sstream>

#include "bench/primary_client.h"

namespace fenceline::bench {
namespace {

constexpr std::size_t kConnectionCount = 16;

using PartitionSet = std::set<std::pair<std::uint32_t, std::uint32_t>>;

Result<PartitionSet> fetch_changed_partitions(const std::string& dsn) {
  ASSIGN_OR_RETURN(
      const std::string rows,
      execute_script(dsn, "SELECT table_index, partition_index FROM bench_changed_partitions"));
  std::istringstream stream(rows);
  PartitionSet partitions;
  for (std::uint32_t table = 0, partition = 0; stream >> table >> partition;) {
    partitions.emplace(table, partition);
  }
  return partitions;
}

Task<Status> update_generation(Connection& connection, const Dataset& dataset,
                               PartitionContent& content) {
  CO_ASSIGN_OR_RETURN(
      content.generation,
      co_await fetch_generation(connection, dataset, content.table, content.partition));
  co_return Status();
}

}  // namespace

Status delete_dataset_parameters(const std::string& dsn) {
  RETURN_IF_ERROR(execute_script(dsn,
                                 "DROP TABLE IF EXISTS bench_dataset, bench_changed_partitions, "
                                 "bench_outcome, bench_corrected"));
  return {};
}

Status store_dataset_parameters(const std::string& dsn, const DatasetParameters& parameters) {
  const nlohmann::json document = parameters;
  RETURN_IF_ERROR(execute_script(
      dsn,
      fmt::format("CREATE TABLE bench_changed_partitions (table_index integer, partition_index "
                  "integer, PRIMARY KEY (table_index, partition_index)); "
                  "CREATE TABLE bench_outcome (id integer PRIMARY KEY, outcome text); "
                  "CREATE TABLE bench_dataset (id integer PRIMARY KEY, parameters text); "
                  "INSERT INTO bench_dataset VALUES (1, '{}')",
                  document.dump())));
  return {};
}

Result<DatasetParameters> fetch_dataset_parameters(const std::string& dsn) {
  const Result<std::string> rows = execute_script(dsn, "SELECT parameters FROM bench_dataset");
  if (!rows) {
    return make_error(rows.error().code, "cannot read the dataset of `fenceline-bench load`: {}",
                      rows.error().message);
  }
  return nlohmann::json::parse(*rows).get<DatasetParameters>();
}

Status store_changed_partitions(const std::string& dsn, std::span<const ChangeSequence> sequences) {
  ASSIGN_OR_RETURN(PartitionSet partitions, fetch_changed_partitions(dsn));
  std::vector<std::string> rows;
  for (const ChangeSequence& sequence : sequences) {
    for (const auto& [content, previous_generation] : sequence) {
      if (partitions.emplace(content.table, content.partition).second) {
        rows.push_back(fmt::format("({}, {})", content.table, content.partition));
      }
    }
  }
  if (rows.empty()) return {};
  RETURN_IF_ERROR(execute_script(
      dsn, fmt::format("INSERT INTO bench_changed_partitions VALUES {}", fmt::join(rows, ", "))));
  return {};
}

Result<DatabaseState> fetch_database_state(const std::string& dsn, const Dataset& dataset) {
  ASSIGN_OR_RETURN(const PartitionSet partitions, fetch_changed_partitions(dsn));
  std::vector<PartitionContent> contents;
  for (const auto& [table, partition] : partitions) contents.push_back({table, partition});
  RETURN_IF_ERROR(run_on_connections(
      dsn, kConnectionCount, contents.size(), [&](Connection& connection, std::size_t index) {
        return retry_operation(connection, [&, index] {
          return update_generation(connection, dataset, contents[index]);
        });
      }));
  DatabaseState state(dataset);
  for (const PartitionContent& content : contents) state.set_generation(content);
  return state;
}

Status store_correction_flag(const std::string& dsn, bool has_corrections) {
  RETURN_IF_ERROR(execute_script(
      dsn, has_corrections ? "CREATE TABLE IF NOT EXISTS bench_corrected (id integer PRIMARY KEY)"
                           : "DROP TABLE IF EXISTS bench_corrected"));
  return {};
}

Result<bool> fetch_correction_flag(const std::string& dsn) {
  ASSIGN_OR_RETURN(const std::string rows,
                   execute_script(dsn, "SELECT to_regclass('bench_corrected') IS NOT NULL"));
  return rows == "t\n";
}

}  // namespace fenceline::bench

#include "bench/loader.h"

#include <fmt/ranges.h>

#include "bench/primary_client.h"

namespace fenceline::bench {
namespace {

/// On few cores, generating rows would otherwise delay the threads that time the lookups.
constexpr int kLoaderNiceness = 10;
// A transaction ends once it reaches one of these.
constexpr std::uint64_t kRowsPerTransaction = 250'000;
constexpr std::size_t kTablesPerTransaction = 12;

/// One COPY of consecutive partitions.
struct Copy {
  std::string target_table;
  /// The statements that create `target_table`; empty if an earlier COPY did.
  std::string definition;
  PartitionContent first_content;
  std::uint32_t partition_count = 1;
};

struct Transaction {
  std::vector<Copy> copies;
  std::uint64_t row_count = 0;
};

/// Transactions that run in order on one connection. No two lists write the same table.
using TransactionList = std::vector<Transaction>;

void schedule_copy(const Dataset& dataset, Copy copy, std::vector<TransactionList>& lists) {
  const auto is_full = [](const Transaction& transaction) {
    return transaction.row_count >= kRowsPerTransaction ||
           transaction.copies.size() >= kTablesPerTransaction;
  };
  if (lists.empty() ||
      (!copy.definition.empty() && (lists.back().size() > 1 || is_full(lists.back().back())))) {
    lists.emplace_back(1);
  } else if (is_full(lists.back().back())) {
    lists.back().emplace_back();
  }
  Transaction& transaction = lists.back().back();
  transaction.row_count +=
      copy.partition_count * dataset.estimate_partition_row_count(copy.first_content.table);
  transaction.copies.push_back(std::move(copy));
}

Task<Status> execute_copy(Connection& connection, const Dataset& dataset, const Copy& copy) {
  const Deadline deadline = make_deadline(kPrimaryTimeout);
  if (!copy.definition.empty()) {
    const std::string script =
        fmt::format("DROP TABLE IF EXISTS {}; {}", copy.target_table, copy.definition);
    CO_RETURN_IF_ERROR(co_await connection.execute_script(script, deadline));
  }
  PartitionContent content = copy.first_content;
  std::uint32_t account = 0;
  const auto append_rows = [&](std::string& output) {
    if (dataset.has_rows(content.table, content.partition, account)) {
      dataset.append_account_lines(content, account, output);
    }
    if (++account < dataset.get_account_count(content.table, content.partition)) return true;
    account = 0;
    return ++content.partition < copy.first_content.partition + copy.partition_count;
  };
  co_return co_await connection.copy_rows(copy.target_table, append_rows, deadline);
}

Task<Status> execute_transaction(Connection& connection, const Dataset& dataset,
                                 const Transaction& transaction) {
  const std::string begin = "BEGIN";
  const std::string commit = "COMMIT";
  CO_RETURN_IF_ERROR(co_await connection.execute_script(begin, make_deadline(kPrimaryTimeout)));
  for (const Copy& copy : transaction.copies) {
    CO_RETURN_IF_ERROR(co_await execute_copy(connection, dataset, copy));
  }
  CO_RETURN_IF_ERROR(co_await connection.execute_script(commit, make_deadline(kPrimaryTimeout)));
  co_return Status();
}

Task<Status> execute_list(Connection& connection, const Dataset& dataset,
                          const TransactionList& list, const LoadOptions& options) {
  for (const Transaction& transaction : list) {
    const auto start_attempt = [&] {
      return execute_transaction(connection, dataset, transaction);
    };
    const Status status = co_await retry_operation(connection, start_attempt);
    if (!status) {
      co_return make_error(status.error().code, "cannot load {}: {}",
                           transaction.copies.front().target_table, status.error().message);
    }
    if (options.loaded_row_count != nullptr) *options.loaded_row_count += transaction.row_count;
  }
  co_return Status();
}

Status execute_lists(const Dataset& dataset, const std::vector<TransactionList>& lists,
                     const LoadOptions& options) {
  return run_on_connections(
      options.primary_dsn, options.connection_count, lists.size(),
      [&](Connection& connection, std::size_t index) {
        return execute_list(connection, dataset, lists[index], options);
      },
      kLoaderNiceness);
}

std::string format_definition(const Dataset& dataset, std::uint32_t table) {
  std::vector<std::string> clauses;
  for (std::uint32_t partition = 0; partition < dataset.get_partition_count(table); ++partition) {
    clauses.push_back(dataset.format_add_partition(table, partition));
  }
  return fmt::format("{} ALTER TABLE {} {}", dataset.format_create_table(table),
                     dataset.get_table_name(table), fmt::join(clauses, ", "));
}

void schedule_staging_copy(const Dataset& dataset, const PartitionContent& content,
                           std::vector<TransactionList>& lists) {
  const std::string name = get_staging_table_name(content);
  const std::string definition = fmt::format("CREATE TABLE {} (LIKE {} INCLUDING ALL)", name,
                                             dataset.get_table_name(content.table));
  schedule_copy(dataset, {name, definition, content}, lists);
}

/// Returns whether `table` has over twice one connection's share of the rows. A table has one
/// writer at a time, so its load would outlast that of all other tables.
bool needs_staging_tables(const Dataset& dataset, std::uint32_t table, const LoadOptions& options) {
  const std::uint64_t row_count =
      dataset.estimate_partition_row_count(table) * dataset.get_partition_count(table);
  return table != dataset.get_daily_table() &&
         row_count * options.connection_count > 2 * dataset.get_parameters().row_count;
}

}  // namespace

Status load_tables(const Dataset& dataset, const LoadOptions& options) {
  std::vector<TransactionList> lists;
  std::string exchanges;
  for (std::uint32_t table = 0; table < dataset.get_table_count(); ++table) {
    const std::uint32_t partition_count = dataset.get_partition_count(table);
    if (needs_staging_tables(dataset, table, options)) {
      RETURN_IF_ERROR(
          execute_script(options.primary_dsn,
                         fmt::format("DROP TABLE IF EXISTS {}; {}", dataset.get_table_name(table),
                                     format_definition(dataset, table))));
      for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
        schedule_staging_copy(dataset, {table, partition, 0}, lists);
        exchanges += format_exchange(dataset, {table, partition, 0});
      }
      continue;
    }
    const std::uint32_t step =
        kRowsPerTransaction / dataset.estimate_partition_row_count(table) + 1;
    for (std::uint32_t partition = 0; partition < partition_count; partition += step) {
      schedule_copy(dataset,
                    {dataset.get_table_name(table),
                     partition == 0 ? format_definition(dataset, table) : "",
                     {table, partition, 0},
                     std::min(step, partition_count - partition)},
                    lists);
    }
  }
  if (dataset.get_parameters().has_joined_lookups)
    RETURN_IF_ERROR(execute_script(options.primary_dsn, dataset.format_create_dimensions()));
  RETURN_IF_ERROR(execute_lists(dataset, lists, options));
  if (!exchanges.empty()) RETURN_IF_ERROR(execute_script(options.primary_dsn, exchanges));
  return {};
}

Status load_staging_tables(const Dataset& dataset, std::span<const ChangeSequence> sequences,
                           const LoadOptions& options) {
  std::vector<TransactionList> lists;
  for (const ChangeSequence& sequence : sequences) {
    for (const auto& [content, previous_generation] : sequence) {
      if (content.generation != kAbsent) schedule_staging_copy(dataset, content, lists);
    }
  }
  return execute_lists(dataset, lists, options);
}

}  // namespace fenceline::bench

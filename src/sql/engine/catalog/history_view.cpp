#include "sql/engine/catalog/history_view.h"

#include "catalog/catalog.h"
#include "common/concurrency.h"
#include "common/memory_budget.h"
#include "history/history_reader.h"
#include "history/history_service.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentLoads = 32;
/// Without its strings.
constexpr std::size_t kRowSize = 64;

/// Includes both ends.
struct IntegerRange {
  bool overlaps(std::int64_t first, std::int64_t last) const {
    return first <= maximum && last >= minimum;
  }

  std::int64_t minimum = std::numeric_limits<std::int64_t>::min();
  std::int64_t maximum = std::numeric_limits<std::int64_t>::max();
};

IntegerRange find_range(const HistoryFilter& filter, std::string_view column) {
  IntegerRange range;
  for (const RequiredBound& bound : filter.bounds) {
    const auto* index = std::get_if<std::size_t>(&bound.value);
    const auto* value = index != nullptr ? std::get_if<std::int64_t>(&filter.parameters[*index])
                                         : &std::get<std::int64_t>(bound.value);
    if (bound.column != column || value == nullptr) continue;
    if (bound.is_minimum) range.minimum = std::max(range.minimum, *value);
    if (bound.is_maximum) range.maximum = std::min(range.maximum, *value);
  }
  return range;
}

Task<Status> add_table_if_readable(const StatementContext& context, const TableEntry& entry,
                                   std::set<TableId>& tables) {
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, entry));
  if ((get_privileges(*context.authorization, *version->definition) & kSelectPrivilege) != 0)
    tables.insert(entry.id);
  co_return Status();
}

bool has_required_names(const proto::HistoryOperation& operation, const HistoryFilter& filter) {
  return (!filter.table_name || operation.table_name() == *filter.table_name) &&
         (!filter.partition_name || operation.partition_name() == *filter.partition_name);
}

/// The filter applies to the names of each commit's time.
Task<Result<std::set<TableId>>> find_named_tables(const StatementContext& context, CommitScan scan,
                                                  const HistoryFilter& filter) {
  std::set<TableId> tables;
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    for (const auto& transaction : commit.description().transactions()) {
      for (const proto::HistoryOperation& operation : transaction.operations()) {
        if (has_required_names(operation, filter)) tables.insert(TableId{operation.table_id()});
      }
    }
    return context.check_interrupts().has_value();
  };
  CO_RETURN_IF_ERROR(co_await context.history->scan_commits(scan, *context.interruption));
  CO_RETURN_IF_ERROR(context.check_interrupts());
  co_return tables;
}

Task<Result<std::set<TableId>>> list_readable_tables(const StatementContext& context,
                                                     const HistoryFilter& filter,
                                                     const CommitScan& scan) {
  std::vector<const TableEntry*> entries = context.get_newest_snapshot().list_tables();
  if (filter.table_name || filter.partition_name) {
    CO_ASSIGN_OR_RETURN(const auto named_tables, co_await find_named_tables(context, scan, filter));
    std::erase_if(entries,
                  [&](const TableEntry* entry) { return !named_tables.contains(entry->id); });
  }
  std::set<TableId> tables;
  const auto add_if_readable = [&](std::size_t index) {
    return add_table_if_readable(context, *entries[index], tables);
  };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(entries.size(), kMaxConcurrentLoads, add_if_readable));
  co_return tables;
}

Value make_optional_text(const std::string& text) { return text.empty() ? Value() : Value(text); }

}  // namespace

SystemView declare_history_view() {
  SystemView view = declare_view(
      {"fenceline", "history"}, 0,
      "lsn int8, committed_at timestamptz, user_name text, application_name text, table_name text, "
      "operation text, partition_name text, rows_before int8, rows_after int8, schema_name text");
  view.needs_catalog_objects = false;
  return view;
}

Task<Result<RowBatch>> load_history_rows(const SystemView& view, const StatementContext& context,
                                         HistoryFilter filter) {
  ViewRows rows(view);
  if (context.history == nullptr) co_return std::move(rows).take_rows();
  std::set<TableId> readable_tables;
  const auto is_selected = [&](const proto::HistoryOperation& operation) {
    return has_required_names(operation, filter) && !is_system_schema(operation.schema()) &&
           (context.authorization->is_superuser ||
            readable_tables.contains(TableId{operation.table_id()}));
  };
  const IntegerRange lsns = find_range(filter, "lsn");
  const IntegerRange times = find_range(filter, "committed_at");
  const auto to_lsn = [](std::int64_t value) {
    return Lsn{static_cast<std::uint64_t>(std::max<std::int64_t>(value, 0))};
  };
  CommitScan scan{
      std::max(to_lsn(lsns.minimum), context.catalog->get_history()->horizon_lsn.get_next()),
      std::min(to_lsn(lsns.maximum), context.get_newest_snapshot().get_lsn())};
  scan.should_read_segment = [&](const proto::HistorySegmentReference& segment) {
    return times.overlaps(segment.min_time(), segment.max_time());
  };
  if (!context.authorization->is_superuser) {
    CO_ASSIGN_OR_RETURN(readable_tables, co_await list_readable_tables(context, filter, scan));
  }
  MemoryReservation memory("fenceline.history, which a condition on lsn or committed_at reduces");
  memory.set_account(context.memory);
  std::size_t byte_count = 0;
  Status status;
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    for (const auto& transaction : commit.description().transactions()) {
      for (const proto::HistoryOperation& operation : transaction.operations()) {
        if (!times.overlaps(commit.time(), commit.time()) || !is_selected(operation)) continue;
        rows.add_row({{"lsn", commit.lsn()},
                      {"committed_at", commit.time()},
                      {"user_name", make_optional_text(transaction.user_name())},
                      {"application_name", Value(transaction.application_name())},
                      {"table_name", Value(operation.table_name())},
                      {"operation", Value(operation.operation())},
                      {"partition_name", make_optional_text(operation.partition_name())},
                      {"rows_before", operation.rows_before()},
                      {"rows_after", operation.rows_after()},
                      {"schema_name", Value(operation.schema())}});
        byte_count += kRowSize + transaction.user_name().size() +
                      transaction.application_name().size() + operation.ByteSizeLong();
      }
    }
    // A column doubles its capacity as it grows.
    status = context.check_interrupts().and_then([&] { return memory.resize(2 * byte_count); });
    return status.has_value();
  };
  CO_RETURN_IF_ERROR(co_await context.history->scan_commits(scan, *context.interruption));
  CO_RETURN_IF_ERROR(status);
  co_return std::move(rows).take_rows();
}

}  // namespace fenceline

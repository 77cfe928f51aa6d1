#include "sql/engine/execution_state.h"
#include "sql/engine/system_views.h"
#include "sql/query/system_definition.h"

namespace fenceline {
namespace {

/// The unit of `blocks_total` and `blocks_done` in PostgreSQL.
constexpr std::uint64_t kPostgresBlockSize = 8192;

void add_index_build_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, index] : state.objects->relations) {
    if (index.is_valid) continue;
    const TableSummary& table =
        state.summaries->get_summary(*state.objects->find_relation(index.table));
    const IndexProgress& progress = table.unfinished_indexes.at(index.columns.front().id);
    const std::uint64_t block_count =
        (table.byte_count + kPostgresBlockSize - 1) / kPostgresBlockSize;
    const double fraction =
        static_cast<double>(progress.indexed_row_count) / static_cast<double>(table.row_count);
    rows.add_row(
        {{"datname", state.context.authorization->identity.database},
         {"relid", index.table},
         {"index_relid", index.oid},
         {"blocks_total", block_count},
         {"blocks_done", static_cast<std::uint64_t>(fraction * static_cast<double>(block_count))},
         {"tuples_total", table.row_count},
         {"tuples_done", progress.indexed_row_count},
         {"partitions_total", table.partition_count},
         {"partitions_done", progress.finished_partition_count},
         {"command", std::string("CREATE INDEX CONCURRENTLY")},
         {"phase", std::string("building index")}});
  }
}

}  // namespace

std::vector<SystemView> declare_progress_views() {
  return {declare_view(
      {"pg_catalog", "pg_stat_progress_create_index"}, 0,
      "pid int4=null, datid oid=5, datname name, relid oid, index_relid oid, command text, "
      "phase text, lockers_total int8, lockers_done int8, current_locker_pid int8, "
      "blocks_total int8, blocks_done int8, tuples_total int8, tuples_done int8, "
      "partitions_total int8, partitions_done int8",
      add_index_build_rows)};
}

}  // namespace fenceline

#include <cmath>

#include "cache/local_reader.h"
#include "common/metrics.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/catalog/activity_access.h"
#include "sql/engine/execution_state.h"

namespace fenceline {
namespace {

using Call = const FunctionCall&;

StatementStatistics::Contents read_statements(const ExecutionState& state) {
  return get_activity_registry(state.services).collect_statements().copy_contents();
}

void add_statement_rows(const ExecutionState& state, ViewRows& rows) {
  // A dropped user has the OID 0.
  std::map<UserId, Oid> user_oids = collect_user_oids(state.context);
  const StatementMap entries = read_statements(state).entries;
  for (const auto& [key, entry] : entries) {
    const auto& [user, query_id] = key;
    const StatementCounts& counts = entry.counts;
    const bool is_visible = can_observe_user(state.context, user);
    const auto call_count = static_cast<double>(counts.call_count);
    const double mean = counts.total_time / call_count;
    const double variance = counts.total_squared_time / call_count - mean * mean;
    rows.add_row({{"userid", user_oids[user]},
                  {"queryid", is_visible ? Value(query_id) : Value()},
                  {"query", is_visible ? entry.normalized_text : std::string(kHiddenQueryText)},
                  {"calls", counts.call_count},
                  {"total_exec_time", Value(counts.total_time)},
                  {"min_exec_time", Value(counts.min_time)},
                  {"max_exec_time", Value(counts.max_time)},
                  {"mean_exec_time", Value(mean)},
                  {"stddev_exec_time", Value(std::sqrt(std::max(variance, 0.0)))},
                  {"rows", counts.row_count},
                  {"stats_since", make_timestamp_value(entry.creation_time)},
                  {"minmax_stats_since", make_timestamp_value(entry.creation_time)}});
  }
}

void add_statement_summary_row(const ExecutionState& state, ViewRows& rows) {
  const StatementStatistics::Contents contents = read_statements(state);
  rows.add_row({{"dealloc", contents.eviction_count},
                {"stats_reset", make_timestamp_value(contents.reset_time)}});
}

/// The arguments are the user, the database and the query ID. 0 or an absent one matches all.
Value reset_statements(Call call) {
  if (!call.context.authorization->is_superuser) {
    throw_error(ErrorCode::kInsufficientPrivilege,
                "permission denied for function pg_stat_statements_reset");
  }
  const auto find_filter = [&](std::size_t index) {
    const bool is_set = index < call.arguments.size() && call.get_integer(index) != 0;
    return is_set ? std::optional(call.get_integer(index)) : std::nullopt;
  };
  if (find_filter(3)) throw_error(ErrorCode::kFeatureNotSupported, "minmax_only is not supported");
  std::optional<UserId> user;
  for (const auto& [id, oid] : collect_user_oids(call.context)) {
    if (find_filter(0) == oid) user = id;
  }
  if ((user || !find_filter(0)) && find_filter(1).value_or(kDatabaseOid) == kDatabaseOid)
    get_activity_registry(call.services).collect_statements().remove_entries(user, find_filter(2));
  return make_timestamp_value(absl::Now());
}

std::int64_t count_reads(const std::string& tier) {
  return std::llround(get_cache_read_counter(tier).Value());
}

void add_database_row(const ExecutionState& state, ViewRows& rows) {
  ActivityRegistry& registry = get_activity_registry(state.services);
  const DatabaseCounts counts = registry.sum_database_counts();
  const std::chrono::duration<double, std::milli> active_time = counts.active_time;
  rows.add_row({{"datname", state.context.authorization->identity.database},
                {"numbackends", counts.open_session_count},
                {"xact_commit", counts.commit_count},
                {"xact_rollback", counts.rollback_count},
                {"blks_read", count_reads("disk") + count_reads("peer") + count_reads("store")},
                {"blks_hit", count_reads("memory")},
                {"tup_returned", counts.returned_row_count},
                {"tup_fetched", counts.returned_row_count},
                {"tup_inserted", counts.inserted_row_count},
                {"tup_updated", counts.updated_row_count},
                {"tup_deleted", counts.deleted_row_count},
                {"deadlocks", counts.deadlock_count},
                {"active_time", Value(active_time.count())},
                {"sessions", counts.session_count},
                {"sessions_killed", counts.killed_session_count},
                {"stats_reset", make_timestamp_value(registry.get_start_time())}});
}

/// Replay cancels no statement, so all counts are 0.
void add_conflict_row(const ExecutionState& state, ViewRows& rows) {
  rows.add_row({{"datname", state.context.authorization->identity.database}});
}

/// For the processes of PostgreSQL that do not exist here, whose counts are all 0.
void add_default_row(const ExecutionState&, ViewRows& rows) { rows.add_row({}); }

void add_table_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, table] : state.objects->relations) {
    if (table.kind != RelationKind::kTable || !table.definition) continue;
    rows.add_row({{"relid", table.oid},
                  {"schemaname", name.schema},
                  {"relname", name.name},
                  {"n_live_tup", state.summaries->get_summary(table).row_count}});
  }
}

}  // namespace

std::vector<SystemView> declare_statistics_views() {
  return {
      declare_status_view(
          "pg_stat_statements",
          "userid oid, dbid oid=5, toplevel bool=t, queryid int8, query text, plans int8, "
          "total_plan_time float8=0, min_plan_time float8=0, max_plan_time float8=0, "
          "mean_plan_time float8=0, stddev_plan_time float8=0, calls int8, total_exec_time float8, "
          "min_exec_time float8, max_exec_time float8, mean_exec_time float8, "
          "stddev_exec_time float8, rows int8, shared_blks_hit int8, shared_blks_read int8, "
          "shared_blks_dirtied int8, shared_blks_written int8, local_blks_hit int8, "
          "local_blks_read int8, local_blks_dirtied int8, local_blks_written int8, "
          "temp_blks_read int8, temp_blks_written int8, shared_blk_read_time float8=0, "
          "shared_blk_write_time float8=0, stats_since timestamptz, minmax_stats_since timestamptz",
          add_statement_rows),
      declare_status_view("pg_stat_statements_info", "dealloc int8, stats_reset timestamptz",
                          add_statement_summary_row),
      declare_status_view(
          "pg_stat_database",
          "datid oid=5, datname name, numbackends int4, xact_commit int8, xact_rollback int8, "
          "blks_read int8, blks_hit int8, tup_returned int8, tup_fetched int8, tup_inserted int8, "
          "tup_updated int8, tup_deleted int8, conflicts int8, temp_files int8, temp_bytes int8, "
          "deadlocks int8, checksum_failures int8=null, checksum_last_failure timestamptz=null, "
          "blk_read_time float8=0, blk_write_time float8=0, session_time float8, "
          "active_time float8, idle_in_transaction_time float8, sessions int8, "
          "sessions_abandoned int8=null, sessions_fatal int8=null, sessions_killed int8, "
          "parallel_workers_to_launch int8=null, parallel_workers_launched int8=null, "
          "stats_reset timestamptz",
          add_database_row),
      declare_status_view("pg_stat_database_conflicts",
                          "datid oid=5, datname name, confl_tablespace int8, confl_lock int8, "
                          "confl_snapshot int8, confl_bufferpin int8, confl_deadlock int8, "
                          "confl_active_logicalslot int8",
                          add_conflict_row),
      declare_view({"pg_catalog", "pg_stat_user_tables"}, 0,
                   "relid oid, schemaname name, relname name, seq_scan int8=null, "
                   "seq_tup_read int8=null, idx_scan int8=null, idx_tup_fetch int8=null, "
                   "n_tup_ins int8=null, n_tup_upd int8=null, n_tup_del int8=null, "
                   "n_tup_hot_upd int8, n_live_tup int8, n_dead_tup int8, "
                   "n_mod_since_analyze int8=null, last_vacuum timestamptz=null, "
                   "last_autovacuum timestamptz=null, last_analyze timestamptz=null, "
                   "last_autoanalyze timestamptz=null, vacuum_count int8, "
                   "autovacuum_count int8, analyze_count int8, autoanalyze_count int8",
                   add_table_rows),
      declare_status_view("pg_statio_user_tables",
                          "relid oid, schemaname name, relname name, heap_blks_read int8, "
                          "heap_blks_hit int8, idx_blks_read int8, idx_blks_hit int8, "
                          "toast_blks_read int8, toast_blks_hit int8, tidx_blks_read int8, "
                          "tidx_blks_hit int8"),
      declare_status_view("pg_stat_archiver",
                          "archived_count int8, last_archived_wal text, "
                          "last_archived_time timestamptz=null, failed_count int8, "
                          "last_failed_wal text, last_failed_time timestamptz=null, "
                          "stats_reset timestamptz=null",
                          add_default_row),
      declare_status_view("pg_stat_bgwriter",
                          "buffers_clean int8, maxwritten_clean int8, buffers_alloc int8, "
                          "stats_reset timestamptz=null",
                          add_default_row),
      declare_status_view("pg_stat_wal",
                          "wal_records int8, wal_fpi int8, wal_bytes numeric=0, "
                          "wal_buffers_full int8, stats_reset timestamptz=null",
                          add_default_row)};
}

std::vector<SessionFunction> declare_statistics_functions() {
  std::vector<SessionFunction> functions{
      {"pg_postmaster_start_time() timestamptz", [](Call call) {
         return make_timestamp_value(get_activity_registry(call.services).get_start_time());
       }}};
  for (const std::string_view declaration :
       {"pg_stat_statements_reset() timestamptz", "pg_stat_statements_reset(oid) timestamptz",
        "pg_stat_statements_reset(oid, oid) timestamptz",
        "pg_stat_statements_reset(oid, oid, int8) timestamptz",
        "pg_stat_statements_reset(oid, oid, int8, bool) timestamptz"}) {
    functions.push_back(
        {.declaration = declaration, .evaluate = reset_statements, .is_volatile = true});
  }
  return functions;
}

}  // namespace fenceline

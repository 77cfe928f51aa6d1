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
          add_database_row)};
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

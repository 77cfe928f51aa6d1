#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "catalog/catalog.h"
#include "replication/replication_status.h"
#include "residency/pool_state.h"
#include "sql/engine/catalog/history_view.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/system_views.h"
#include "sql/query/partition_tables.h"

namespace fenceline {
namespace {

void add_table_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, table] : state.objects->relations) {
    if (!table.definition || !table.definition->is_table()) continue;
    const TableSummary& summary = state.summaries->get_summary(table);
    const bool is_partitioned = summary.definition->partition_method != PartitionMethod::kNone;
    rows.add_row({{"schema_name", name.schema},
                  {"table_name", name.name},
                  {"table_id", summary.entry.id.value},
                  {"definition_version", summary.entry.definition_version.value},
                  {"partition_count", is_partitioned ? summary.partition_count : 0},
                  {"row_count", summary.row_count},
                  {"byte_count", summary.byte_count},
                  {"version_key", format_object_key(summary.entry.version.id)}});
  }
}

void add_partition_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, version] : state.table_versions) {
    const TableDefinition& definition = *version->definition;
    if (definition.partition_method == PartitionMethod::kNone) continue;
    const ColumnDefinition& column = definition.get_column(definition.partition_column);
    for (std::size_t index = 0; index < version->partitions.size(); ++index) {
      const Partition partition = version->partitions[index];
      const PartitionContent& content = partition.content;
      rows.add_row({{"schema_name", name.schema},
                    {"table_name", name.name},
                    {"partition_name", partition.name},
                    {"bounds",
                     format_bounds(partition, column.type, state.context.settings->format_options)},
                    {"row_count", content.row_count},
                    {"byte_count", content.byte_count},
                    {"column_name", column.name}});
    }
  }
}

void add_cache_rows(const ExecutionState& state, ViewRows& rows) {
  const std::shared_ptr<const PoolState> pool = state.services.get_pool_state();
  if (!pool) return;
  for (const auto& [name, version] : state.table_versions) {
    const std::vector<PartitionResidency> residencies = pool->describe_partitions(*version);
    const ColumnMask narrow_columns = pool->plan->get_table_plan(version->table_id)->narrow_columns;
    std::vector<std::string_view> narrow_names;
    for (const ColumnDefinition& column : version->definition->columns) {
      if (is_subset(get_column_bit(column.id), narrow_columns)) narrow_names.push_back(column.name);
    }
    for (std::size_t index = 0; index < residencies.size(); ++index) {
      const PartitionView partition = version->partitions.get_view(index);
      rows.add_row(
          {{"schema_name", name.schema},
           {"table_name", name.name},
           {"partition_name",
            partition.name.empty() ? Value() : Value(std::string(partition.name))},
           {"bytes", partition.content.byte_count},
           {"target_copies", residencies[index].target_copy_count},
           {"cached_fraction", Value(residencies[index].cached_fraction)},
           {"narrow_columns",
            narrow_names.empty() ? Value() : Value(fmt::to_string(fmt::join(narrow_names, ", ")))},
           {"narrow_copies", residencies[index].narrow_copy_count},
           {"metadata_copies", residencies[index].metadata_copy_count}});
    }
  }
}

void add_store_request_rows(const ExecutionState& state, ViewRows& rows) {
  const std::shared_ptr<const PoolState> pool = state.services.get_pool_state();
  if (!pool) return;
  for (const auto& [id, rates] : pool->sizing.tables) {
    const TableEntry* entry = state.context.get_newest_snapshot().find_table(id);
    rows.add_row(
        {{"schema_name", entry == nullptr ? Value() : Value(entry->name.schema)},
         {"table_name", entry == nullptr ? Value() : Value(entry->name.name)},
         {"requests_per_second", Value(rates.front())},
         {"saved_by_double_capacity", Value(rates.front() - rates[kDoubleCapacityIndex])}});
  }
}

void add_cache_sizing_rows(const ExecutionState& state, ViewRows& rows) {
  const std::shared_ptr<const PoolState> pool = state.services.get_pool_state();
  if (!pool) return;
  for (const SizingOption& option : pool->list_sizing_options()) {
    rows.add_row({{"capacity_factor", Value(option.capacity_factor)},
                  {"disk_cache_bytes", option.disk_size},
                  {"replica_count", option.replica_count},
                  {"requests_per_second", Value(option.request_rate)},
                  {"saved_requests_per_second", Value(option.saved_request_rate)},
                  {"replicated_read_fraction", Value(option.replicated_share)}});
  }
}

void add_pending_change_rows(const ExecutionState& state, ViewRows& rows) {
  for (const PendingChange& pending : state.services.replication.get_pending_changes()) {
    for (const TableChange& change : pending.changes) {
      const TableEntry* entry = change.new_entry
                                    ? &*change.new_entry
                                    : state.context.get_newest_snapshot().find_table(change.id);
      rows.add_row({{"epoch", pending.transaction.epoch.value},
                    {"transaction_sequence", pending.transaction.sequence},
                    {"table_id", change.id.value},
                    {"table_name", entry == nullptr ? Value() : Value(entry->name.name)},
                    {"definition_version", change.new_entry ? Value(static_cast<std::int64_t>(
                                                                  entry->definition_version.value))
                                                            : Value()}});
    }
  }
}

void add_replica_rows(const ExecutionState& state, ViewRows& rows) {
  const Lsn lsn = state.context.get_newest_snapshot().get_lsn();
  for (const ReplicaStatus& replica : state.services.replication.get_replicas()) {
    rows.add_row(
        {{"name", replica.name},
         {"role", replica.role == ServerRole::kStandby ? "standby" : "replica"},
         {"peer_address", replica.peer_address},
         {"replay_lsn", replica.replay_lsn.value},
         {"lag_commit_count", replica.compute_lag(lsn)},
         {"oldest_pinned_lsn", replica.oldest_pinned_lsn.value},
         {"zone", replica.zone.empty() ? replica.name : replica.zone},
         {"sql_address", replica.sql_address.empty() ? Value() : Value(replica.sql_address)},
         {"lag_seconds", replica.lag_seconds}});
  }
}

void add_incarnation_rows(const ExecutionState& state, ViewRows& rows) {
  rows.add_row({{"incarnation_id", fmt::format("{:016x}", state.services.incarnation.value)}});
}

/// Such a view does not load the definition of every table.
SystemView omit_catalog_objects(SystemView view) {
  view.needs_catalog_objects = false;
  return view;
}

}  // namespace

std::vector<SystemView> declare_fenceline_views() {
  return {
      declare_view({"fenceline", "tables"}, 0,
                   "schema_name text, table_name text, table_id int8, definition_version int8, "
                   "partition_count int8, row_count int8, byte_count int8, version_key text",
                   add_table_rows),
      declare_history_view(),
      omit_catalog_objects(declare_view(
          {"fenceline", "partitions"}, 0,
          "schema_name text, table_name text, partition_name text, bounds text, row_count "
          "int8, byte_count int8, column_name text",
          add_partition_rows)),
      omit_catalog_objects(
          declare_view({"fenceline", "cache"}, 0,
                       "table_name text, partition_name text, bytes int8, "
                       "target_copies int4, cached_fraction float8, schema_name text, "
                       "narrow_columns text, narrow_copies int4, metadata_copies int4",
                       add_cache_rows)),
      omit_catalog_objects(declare_view({"fenceline", "store_requests"}, 0,
                                        "schema_name text, table_name text, requests_per_second "
                                        "float8, saved_by_double_capacity float8",
                                        add_store_request_rows)),
      omit_catalog_objects(declare_view(
          {"fenceline", "cache_sizing"}, 0,
          "capacity_factor float8, disk_cache_bytes int8, replica_count int8, requests_per_second "
          "float8, saved_requests_per_second float8, replicated_read_fraction float8",
          add_cache_sizing_rows)),
      omit_catalog_objects(declare_view({"fenceline", "pending_changes"}, 0,
                                        "epoch int8, transaction_sequence int8, table_id int8, "
                                        "table_name text, definition_version int8",
                                        add_pending_change_rows)),
      omit_catalog_objects(declare_view({"fenceline", "replicas"}, 0,
                                        "name text, role text, peer_address text, replay_lsn int8, "
                                        "lag_commit_count int8, oldest_pinned_lsn int8, zone text, "
                                        "sql_address text, lag_seconds float8",
                                        add_replica_rows)),
      omit_catalog_objects(declare_view({"fenceline", "incarnation"}, 0, "incarnation_id text",
                                        add_incarnation_rows)),
  };
}

}  // namespace fenceline

#include "sql/engine/system_views.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "catalog/catalog.h"
#include "common/concurrency.h"
#include "replication/replication_status.h"
#include "sql/query/name_resolution.h"

namespace fenceline {
namespace {

using enum TypeId;

constexpr std::size_t kMaxConcurrentLoads = 32;

Value make_integer(std::uint64_t value) { return static_cast<std::int64_t>(value); }

struct LoadedTable {
  const TableEntry* entry;
  std::shared_ptr<const TableVersion> version;
};

Task<Result<LoadedTable>> load_entry(const StatementContext& context, const TableEntry& entry) {
  CO_ASSIGN_OR_RETURN(auto version, co_await load_version(context, entry));
  co_return LoadedTable{&entry, std::move(version)};
}

Task<Result<std::vector<LoadedTable>>> load_user_tables(const StatementContext& context) {
  std::vector<Task<Result<LoadedTable>>> loads;
  for (const TableEntry* entry : list_tables(context)) {
    if (!is_system_schema(entry->name.schema)) loads.push_back(load_entry(context, *entry));
  }
  return await_all(std::move(loads), kMaxConcurrentLoads);
}

Task<Result<ViewRows>> list_table_rows(EngineServices, const StatementContext& context) {
  CO_ASSIGN_OR_RETURN(const auto tables, co_await load_user_tables(context));
  ViewRows rows;
  for (const auto& [entry, version] : tables) {
    PartitionContent total;
    for (std::size_t index = 0; index < version->partitions.size(); ++index) {
      total.row_count += version->partitions[index].content.row_count;
      total.byte_count += version->partitions[index].content.byte_count;
    }
    const bool is_partitioned = version->definition->partition_method != PartitionMethod::kNone;
    rows.push_back({entry->name.schema, entry->name.name, make_integer(entry->id.value),
                    make_integer(entry->definition_version.value),
                    make_integer(is_partitioned ? version->partitions.size() : 0),
                    make_integer(total.row_count), make_integer(total.byte_count),
                    format_object_key(entry->version.id)});
  }
  co_return rows;
}

/// Returns the bounds as ADD PARTITION writes them.
std::string format_bounds(const Partition& partition, const DataType& type,
                          const FormatOptions& options) {
  const auto format_value = [&](std::string_view key) {
    const std::optional<Value> value = consume_key_value(key, type.get_physical_type());
    return fmt::format(
        "'{}'", absl::StrReplaceAll(format_text(type, value.value(), options), {{"'", "''"}}));
  };
  if (!partition.list_values.empty()) {
    return fmt::format(
        "IN ({})", fmt::join(partition.list_values | std::views::transform(format_value), ", "));
  }
  const KeyRange& bounds = partition.bounds;
  return fmt::format("FROM ({}) TO ({})",
                     bounds.lower.empty() ? "MINVALUE" : format_value(bounds.lower),
                     bounds.upper ? format_value(*bounds.upper) : "MAXVALUE");
}

Task<Result<ViewRows>> list_partition_rows(EngineServices, const StatementContext& context) {
  CO_ASSIGN_OR_RETURN(const auto tables, co_await load_user_tables(context));
  ViewRows rows;
  for (const auto& [entry, version] : tables) {
    const TableDefinition& definition = *version->definition;
    if (definition.partition_method == PartitionMethod::kNone) continue;
    const DataType& type = definition.get_column(definition.partition_column).type;
    for (std::size_t index = 0; index < version->partitions.size(); ++index) {
      const Partition& partition = version->partitions[index];
      const PartitionContent& content = partition.content;
      rows.push_back({entry->name.schema, entry->name.name, partition.name,
                      format_bounds(partition, type, context.settings->format_options),
                      make_integer(content.row_count), make_integer(content.byte_count),
                      content.manifest ? Value(format_object_key(content.manifest->id)) : Value()});
    }
    co_await yield_executor();
  }
  co_return rows;
}

Task<Result<ViewRows>> list_pending_change_rows(EngineServices services,
                                                const StatementContext& context) {
  ViewRows rows;
  for (const PendingChange& pending : services.replication.get_pending_changes()) {
    for (const TableChange& change : pending.changes) {
      const TableEntry* entry =
          change.new_entry ? &*change.new_entry : context.snapshot->find_table(change.id);
      rows.push_back(
          {make_integer(pending.transaction.epoch.value),
           make_integer(pending.transaction.sequence), make_integer(change.id.value),
           entry == nullptr ? Value() : Value(entry->name.name),
           change.new_entry ? make_integer(change.new_entry->definition_version.value) : Value()});
    }
  }
  co_return rows;
}

Task<Result<ViewRows>> list_replica_rows(EngineServices services, const StatementContext& context) {
  const Lsn lsn = context.snapshot->get_lsn();
  ViewRows rows;
  for (const ReplicaStatus& replica : services.replication.get_replicas()) {
    rows.push_back({replica.name, replica.role == ServerRole::kStandby ? "standby" : "replica",
                    replica.peer_address, make_integer(replica.replay_lsn.value),
                    make_integer(lsn.value - std::min(lsn, replica.replay_lsn).value),
                    make_integer(replica.oldest_pinned_lsn.value)});
  }
  co_return rows;
}

}  // namespace

const SystemView* find_system_view(const TableName& name) {
  static const std::vector<SystemView> views = {
      {"fenceline",
       "tables",
       {{"schema_name", {kText}},
        {"table_name", {kText}},
        {"table_id", {kBigint}},
        {"definition_version", {kBigint}},
        {"partition_count", {kBigint}},
        {"row_count", {kBigint}},
        {"byte_count", {kBigint}},
        {"version_key", {kText}}},
       list_table_rows},
      {"fenceline",
       "partitions",
       {{"schema_name", {kText}},
        {"table_name", {kText}},
        {"partition_name", {kText}},
        {"bounds", {kText}},
        {"row_count", {kBigint}},
        {"byte_count", {kBigint}},
        {"manifest_key", {kText}}},
       list_partition_rows},
      {"fenceline",
       "pending_changes",
       {{"epoch", {kBigint}},
        {"transaction_sequence", {kBigint}},
        {"table_id", {kBigint}},
        {"table_name", {kText}},
        {"definition_version", {kBigint}}},
       list_pending_change_rows},
      {"fenceline",
       "replicas",
       {{"name", {kText}},
        {"role", {kText}},
        {"peer_address", {kText}},
        {"replay_lsn", {kBigint}},
        {"lag_commit_count", {kBigint}},
        {"oldest_pinned_lsn", {kBigint}}},
       list_replica_rows},
  };
  const auto view = std::ranges::find_if(views, [&](const SystemView& candidate) {
    return candidate.schema == name.schema && candidate.name == name.name;
  });
  return view == views.end() ? nullptr : &*view;
}

}  // namespace fenceline

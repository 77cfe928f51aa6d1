#include "transaction/change_recorder.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "common/envelope.h"
#include "log/history_format.pb.h"

namespace fenceline {
namespace {

/// Of a commit that no statement has made, such as a step of an index build.
constexpr std::string_view kMaintenanceOperation = "MAINTENANCE";
constexpr std::string_view kPartitionAddition = "ADD PARTITION";
constexpr std::string_view kPartitionDrop = "DROP PARTITION";

std::uint64_t count_rows(const std::optional<TableState>& table) {
  std::uint64_t row_count = 0;
  if (!table) return row_count;
  for (const auto& page : table->version->partitions.get_pages()) {
    for (const PartitionView& partition : page->list_views())
      row_count += partition.content.row_count;
  }
  return row_count;
}

/// Returns the contents in the pages of `partitions` that `other` lacks, by partition name.
std::map<std::string_view, ContentView> list_unshared_contents(const PartitionMap& partitions,
                                                               const PartitionMap& other) {
  std::set<const PartitionPage*> other_pages;
  for (const auto& page : other.get_pages()) other_pages.insert(page.get());
  std::map<std::string_view, ContentView> contents;
  for (const auto& page : partitions.get_pages()) {
    if (other_pages.contains(page.get())) continue;
    for (const PartitionView& partition : page->list_views())
      contents.emplace(partition.name, partition.content);
  }
  return contents;
}

struct PartitionChange {
  std::string_view name;
  /// Absent if the partition does not exist.
  std::optional<std::uint64_t> rows_before;
  std::optional<std::uint64_t> rows_after;
  std::string commands;
  /// Whether the transaction has dropped the partition, and added another with its name.
  bool is_replaced = false;
};

std::vector<PartitionChange> list_partition_changes(
    const PartitionMap& base, const PartitionMap& current,
    const std::set<std::string_view>& dropped_names) {
  std::vector<PartitionChange> changes;
  auto base_contents = list_unshared_contents(base, current);
  for (const auto& [name, content] : list_unshared_contents(current, base)) {
    const auto base_content = base_contents.extract(name);
    if (!base_content) {
      changes.push_back({name, std::nullopt, content.row_count});
    } else if (base_content.mapped().inline_manifest != content.inline_manifest ||
               base_content.mapped().manifest_list != content.manifest_list ||
               (content.is_empty() && dropped_names.contains(name))) {
      changes.push_back({name, base_content.mapped().row_count, content.row_count, "",
                         dropped_names.contains(name)});
    }
  }
  for (const auto& [name, content] : base_contents) changes.push_back({name, content.row_count});
  return changes;
}

/// Removes the commands that add or drop a partition under the name of a table.
std::string omit_partition_commands(std::string_view commands) {
  const auto is_other_command = [](std::string_view command) {
    return command != "CREATE TABLE" && command != "DROP TABLE";
  };
  const std::vector<std::string_view> names = absl::StrSplit(commands, ", ", is_other_command);
  return absl::StrJoin(names, ", ");
}

/// Ignores the fields that describe the partitions.
bool is_redefined(TableDefinition base, const TableDefinition& current) {
  base.has_partition_tables = current.has_partition_tables;
  base.listed_partition_tables = current.listed_partition_tables;
  base.has_default_partition = current.has_default_partition;
  return base != current;
}

/// Whether the history's rows for `changes` omit what `table_commands` have done to `table`.
bool needs_table_row(const OpenTable& table, const std::vector<PartitionChange>& changes,
                     const std::string& table_commands) {
  // After a rename, no other row tells that the name now means a table with other rows.
  if (changes.empty() || table.base->entry.name != table.current->entry.name) return true;
  if (omit_partition_commands(table_commands).empty() ||
      std::ranges::contains(changes, table_commands, &PartitionChange::commands))
    return false;
  return table_commands.contains("RESTORE TABLE") ||
         is_redefined(*table.base->version->definition, *table.current->version->definition);
}

void encode_location(const ChangeRecorder::Location& location, proto::PartitionLocation& message) {
  message.set_table_id(location.table.value);
  message.set_partition_name(location.partition_name);
}

}  // namespace

void ChangeRecorder::record_transfer(const Source& source, TableId target) {
  if (source.lsn) {
    row_transfers_.push_back(
        {{source.table, source.partition_name}, {target, source.partition_name}, source.lsn});
  }
  const std::pair transfer(Source{source.table, source.lsn}, target);
  if (transfers_.empty() || transfers_.back() != transfer) transfers_.push_back(transfer);
}

void ChangeRecorder::record_command(TableId table, std::string_view command,
                                    std::optional<std::string> partition_name) {
  commands_.try_emplace({table, std::move(partition_name), std::string(command)}, commands_.size());
}

void ChangeRecorder::roll_back(const Mark& mark) {
  std::erase_if(commands_, [&](const auto& entry) { return entry.second >= mark.command_count; });
  transfers_.resize(mark.transfer_count);
  row_transfers_.resize(mark.row_transfer_count);
  names_.resize(mark.name_count);
}

std::string ChangeRecorder::format_commands(
    TableId table, const std::optional<std::string>& partition_name) const {
  std::string text;
  for (auto entry = commands_.lower_bound({table, partition_name});
       entry != commands_.end() && entry->first.table == table &&
       entry->first.partition_name == partition_name;
       ++entry) {
    if (entry->first.name == kPartitionDrop) continue;
    text += (text.empty() ? "" : ", ") + entry->first.name;
  }
  return text;
}

void ChangeRecorder::record_scope(const WriteSet& write_set) {
  for (const auto& [id, table] : write_set.get_tables()) {
    if (!table.is_changed()) continue;
    auto& names = scope_[id];
    if (!table.shared) continue;
    auto indexes = table.shared->partitions | std::views::keys | std::ranges::to<std::set>();
    for (const auto& row : table.pending_rows.list_rows()) indexes.insert(row->partition);
    names.emplace();
    for (const std::uint32_t index : indexes)
      names->emplace(table.current->version->partitions.get_view(index).name);
  }
}

void ChangeRecorder::describe_transfers(proto::CommitDescription& description) const {
  for (const auto& [source, target] : transfers_) {
    proto::ContentTransfer& transfer = *description.add_transfers();
    transfer.set_source_table_id(source.table.value);
    transfer.set_target_table_id(target.value);
    if (source.lsn) transfer.set_source_lsn(source.lsn->value);
  }
  for (const auto& [source, target, source_lsn, is_exchange, is_partial] : row_transfers_) {
    proto::RowTransfer& transfer = *description.add_row_transfers();
    if (source.table != TableId()) encode_location(source, *transfer.mutable_source());
    encode_location(target, *transfer.mutable_target());
    if (source_lsn) transfer.set_source_lsn(source_lsn->value);
    transfer.set_is_exchange(is_exchange);
    transfer.set_is_partial(is_partial);
  }
}

void ChangeRecorder::describe_dropped_tables(const WriteSet& write_set,
                                             proto::CommitDescription& description) const {
  std::set names(names_.begin(), names_.end());
  for (const auto& [id, table] : write_set.get_tables()) {
    if (table.base && !table.current && scope_.contains(id))
      names.emplace(id, table.base->entry.name);
  }
  for (const auto& [id, name] : names) {
    if (write_set.find_version(id) != nullptr) continue;
    proto::DroppedTable& table = *description.add_dropped_tables();
    table.set_table_id(id.value);
    table.set_schema(name.schema);
    table.set_name(name.name);
  }
}

std::string ChangeRecorder::describe_command(std::string_view command, const QualifiedName& name,
                                             const std::optional<TableState>& table) const {
  proto::CommitDescription description;
  description.set_format_version(kFormatVersion);
  proto::TransactionDescription& transaction = *description.add_transactions();
  transaction.set_user_name(user_name_);
  transaction.set_application_name(application_name_);
  proto::HistoryOperation& operation = *transaction.add_operations();
  if (table) operation.set_table_id(table->entry.id.value);
  operation.set_schema(name.schema);
  operation.set_table_name(name.name);
  operation.set_operation(command);
  operation.set_rows_before(count_rows(table));
  operation.set_rows_after(operation.rows_before());
  return description.SerializeAsString();
}

std::string ChangeRecorder::describe_changes(const WriteSet& write_set) const {
  proto::CommitDescription description;
  description.set_format_version(kFormatVersion);
  describe_transfers(description);
  describe_dropped_tables(write_set, description);
  for (const auto& [counter_id, value, is_called, new_value, is_new_value_called] : rewinds_) {
    proto::CounterRewind& rewind = *description.add_rewinds();
    rewind.set_counter_id(counter_id);
    rewind.set_value(value);
    rewind.set_is_called(is_called);
    rewind.set_new_value(new_value);
    rewind.set_is_new_value_called(is_new_value_called);
  }
  proto::TransactionDescription& transaction = *description.add_transactions();
  transaction.set_user_name(user_name_);
  transaction.set_application_name(application_name_);
  for (const auto& [id, table] : write_set.get_tables()) {
    if (!table.is_changed() || !scope_.contains(id)) continue;
    std::vector<PartitionChange> changes;
    if (table.base && table.current) {
      std::set<std::string_view> dropped_names;
      for (auto entry = commands_.lower_bound({id, ""});
           entry != commands_.end() && entry->first.table == id; ++entry) {
        const auto& [_, partition_name, command] = entry->first;
        if (partition_name && command == kPartitionDrop) dropped_names.insert(*partition_name);
      }
      changes = list_partition_changes(table.base->version->partitions,
                                       table.current->version->partitions, dropped_names);
    }
    if (const auto& names = scope_.at(id))
      std::erase_if(changes, [&](const auto& change) { return !names->contains(change.name); });
    const std::string table_commands = format_commands(id, {});
    for (PartitionChange& change : changes) {
      change.commands = change.rows_after ? format_commands(id, std::string(change.name))
                                          : std::string(kPartitionDrop);
      if (change.commands.empty())
        change.commands = change.rows_before ? table_commands : kPartitionAddition;
    }
    if (needs_table_row(table, changes, table_commands)) {
      std::string commands = table.current ? format_commands(id, "") : "DROP TABLE";
      if (commands.empty())
        commands = changes.empty() ? table_commands : omit_partition_commands(table_commands);
      changes.push_back(
          {"", count_rows(table.base), count_rows(table.current), std::move(commands)});
    }
    const QualifiedName& name = (table.current ? table.current : table.base)->entry.name;
    for (const PartitionChange& change : changes) {
      proto::HistoryOperation& operation = *transaction.add_operations();
      operation.set_table_id(id.value);
      operation.set_schema(name.schema);
      operation.set_table_name(name.name);
      operation.set_partition_name(change.name);
      operation.set_operation(change.commands.empty() ? kMaintenanceOperation : change.commands);
      if (change.is_replaced)
        operation.set_operation(fmt::format("{}, {}", kPartitionDrop, operation.operation()));
      operation.set_rows_before(change.rows_before.value_or(0));
      operation.set_rows_after(change.rows_after.value_or(0));
    }
  }
  return description.SerializeAsString();
}

}  // namespace fenceline

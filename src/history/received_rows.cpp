#include "history/received_rows.h"

#include <algorithm>
#include <ranges>

#include "history/purge_request.h"
#include "history/table_groups.h"

namespace fenceline {
namespace {

ReceivedRows::Location decode_location(const proto::PartitionLocation& message) {
  return {TableId{message.table_id()}, message.partition_name()};
}

std::set<TableId> list_tables_where(const proto::CommitDescription& description,
                                    bool (*matches)(const proto::HistoryOperation&)) {
  std::set<TableId> tables;
  for (const proto::TransactionDescription& transaction : description.transactions()) {
    for (const proto::HistoryOperation& operation : transaction.operations()) {
      if (matches(operation)) tables.insert(TableId{operation.table_id()});
    }
  }
  return tables;
}

bool has_partition(const proto::HistoryOperation& operation) {
  return !operation.partition_name().empty();
}

bool leaves_no_rows(const proto::HistoryOperation& operation) {
  return !has_partition(operation) && operation.rows_after() == 0;
}

bool removes_all_rows(const proto::HistoryOperation& operation) {
  const std::string& commands = operation.operation();
  return leaves_no_rows(operation) ||
         (!has_partition(operation) &&
          (commands.contains("TRUNCATE") || commands.contains("RESTORE")));
}

/// As a job does with its staging table before an exchange.
bool reloads_table(const proto::HistoryOperation& operation) {
  const std::string& commands = operation.operation();
  return !has_partition(operation) && commands.contains("TRUNCATE") &&
         (commands.contains("COPY") || commands.contains("INSERT"));
}

}  // namespace

std::vector<proto::RowTransfer> infer_row_removals(const proto::CommitDescription& description) {
  std::set<TableId> tables = list_tables_where(description, removes_all_rows);
  for (const proto::ContentTransfer& transfer : description.transfers()) {
    if (!transfer.has_source_lsn()) tables.insert(TableId{transfer.source_table_id()});
  }
  std::vector<proto::RowTransfer> removals;
  for (const TableId table : tables)
    removals.emplace_back().mutable_target()->set_table_id(table.value);
  return removals;
}

ReceivedRows::ReceivedRows(const HistoryState& state) : state_(state) {
  for (const proto::RowHolder& holder : state.index->row_holders()) {
    for (const std::uint64_t id : holder.possible_source_table_ids())
      add_possible_sources(TableId{holder.table_id()}, {TableId{id}});
    if (holder.source_table_ids().empty() && holder.former_source_table_ids().empty()) continue;
    Content& content = contents_[{TableId{holder.table_id()}, ""}];
    for (const std::uint64_t id : holder.source_table_ids()) content.sources.insert(TableId{id});
    for (const std::uint64_t id : holder.former_source_table_ids())
      content.former_sources.insert(TableId{id});
    content.is_rewritten = holder.is_rewritten();
  }
}

void ReceivedRows::add_commit(const proto::HistoryCommit& commit) {
  lsn_ = Lsn{commit.lsn()};
  if (commit.description().format_version() == 0) add_release_3_commit(commit.description());
  for (const proto::RowTransfer& transfer : commit.description().row_transfers()) {
    if (transfer.is_partial()) continue;
    add_transfer(transfer);
    transfer_possible_sources(transfer);
  }
  for (const proto::TransactionDescription& transaction : commit.description().transactions()) {
    for (const proto::HistoryOperation& operation : transaction.operations()) {
      const TableId table{operation.table_id()};
      if (operation.operation() == kPurgeCommand) possible_sources_.erase(table);
      if (operation.operation() != kRewriteCommand) continue;
      if (!has_partition(operation)) end_possible_sources(table);
      const auto entry = contents_.find({table, operation.partition_name()});
      if (entry != contents_.end()) entry->second.is_rewritten = true;
    }
  }
}

void ReceivedRows::add_table_transfers(const proto::CommitDescription& description) {
  for (const proto::RowTransfer& removal : infer_row_removals(description)) add_transfer(removal);
  const std::set<TableId> partitioned_tables = list_tables_where(description, has_partition);
  const std::set<TableId> replaced_tables = list_tables_where(description, removes_all_rows);
  for (const proto::ContentTransfer& transfer : description.transfers()) {
    const TableId source{transfer.source_table_id()};
    const TableId target{transfer.target_table_id()};
    const auto has_other_source = [&](const proto::ContentTransfer& other) {
      return other.target_table_id() == target.value && other.source_table_id() != source.value;
    };
    // The order within a commit is unknown, and a wrong source would end an unrelated history.
    if (transfer.has_source_lsn() || !partitioned_tables.contains(source) ||
        partitioned_tables.contains(target) || replaced_tables.contains(target) ||
        std::ranges::any_of(description.transfers(), has_other_source))
      continue;
    Content& content = contents_[{target, ""}];
    content.sources.insert(source);
    content.is_rewritten = false;
  }
}

void ReceivedRows::add_transfer(const proto::RowTransfer& transfer) {
  const Location target = decode_location(transfer.target());
  if (!transfer.has_source()) return set_sources(target, {});
  const Location source = decode_location(transfer.source());
  std::set<TableId> sources = list_holders(source);
  if (const auto entry = contents_.find(source);
      transfer.has_source_lsn() && entry != contents_.end())
    sources.insert(entry->second.former_sources.begin(), entry->second.former_sources.end());
  if (!transfer.has_source_lsn())
    set_sources(source, transfer.is_exchange() ? list_holders(target) : std::set<TableId>());
  set_sources(target, std::move(sources));
}

std::map<TableId, std::set<TableId>> ReceivedRows::infer_possible_sources(
    const proto::CommitDescription& description) const {
  const std::set<TableId> partitioned_tables = list_tables_where(description, has_partition);
  const std::set<TableId> reloaded_tables = list_tables_where(description, reloads_table);
  std::map<TableId, std::set<TableId>> received;
  for (const proto::ContentTransfer& transfer : description.transfers()) {
    const TableId source{transfer.source_table_id()};
    const TableId target{transfer.target_table_id()};
    const bool is_restore = transfer.has_source_lsn();
    std::set<TableId> sources;
    if (is_restore || !reloaded_tables.contains(source)) {
      sources = received[source];
      sources.merge(list_holders({source, ""}));
      sources.merge(list_possible_sources(source, is_restore));
      sources.erase(source);
    }
    // Otherwise the purge of a staging table would concern each table that it has ever loaded.
    if (!is_restore &&
        (partitioned_tables.contains(source) || !partitioned_tables.contains(target)))
      sources.insert(source);
    received[target].merge(sources);
  }
  for (const TableId table : list_tables_where(description, leaves_no_rows)) received.erase(table);
  return received;
}

void ReceivedRows::add_release_3_commit(const proto::CommitDescription& description) {
  std::map<TableId, std::set<TableId>> received = infer_possible_sources(description);
  const std::set<TableId> partitioned_tables = list_tables_where(description, has_partition);
  for (const proto::RowTransfer& removal : infer_row_removals(description)) {
    const TableId table{removal.target().table_id()};
    if (partitioned_tables.contains(table)) continue;
    // A later restore can bring that content back.
    add_possible_sources(table, list_holders({table, ""}));
    end_possible_sources(table);
  }
  add_table_transfers(description);
  for (auto& [table, sources] : received) {
    for (const TableId certain_source : list_holders({table, ""})) sources.erase(certain_source);
    add_possible_sources(table, sources);
  }
}

void ReceivedRows::transfer_possible_sources(const proto::RowTransfer& transfer) {
  const auto [source, source_partition] = decode_location(transfer.source());
  const auto [target, target_partition] = decode_location(transfer.target());
  const std::set<TableId> given = list_possible_sources(source, transfer.has_source_lsn());
  const std::set<TableId> returned = list_possible_sources(target, false);
  if (target_partition.empty()) end_possible_sources(target);
  if (source_partition.empty() && !transfer.has_source_lsn()) end_possible_sources(source);
  add_possible_sources(target, given);
  if (transfer.is_exchange()) add_possible_sources(source, returned);
}

std::set<TableId> ReceivedRows::list_possible_sources(TableId table, bool includes_former) const {
  std::set<TableId> sources;
  const auto entry = possible_sources_.find(table);
  if (entry == possible_sources_.end()) return sources;
  for (const auto& [source, end_lsn] : entry->second) {
    if (includes_former || end_lsn == kPresentLsn) sources.insert(source);
  }
  return sources;
}

void ReceivedRows::add_possible_sources(TableId table, const std::set<TableId>& sources) {
  for (const TableId source : sources) {
    if (source != table) possible_sources_[table][source] = kPresentLsn;
  }
}

void ReceivedRows::end_possible_sources(TableId table) {
  for (const TableId source : list_possible_sources(table, false))
    possible_sources_[table][source] = lsn_;
}

std::map<TableId, Lsn> ReceivedRows::find_possible_receivers(
    const std::set<TableId>& sources) const {
  std::map<TableId, Lsn> receivers;
  for (const auto& [table, end_lsns] : possible_sources_) {
    for (const auto& [source, end_lsn] : end_lsns) {
      if (sources.contains(source) && !sources.contains(table))
        receivers[table] = std::max(receivers[table], end_lsn);
    }
  }
  return receivers;
}

std::set<TableId> ReceivedRows::list_holders(const Location& location) const {
  const auto entry = contents_.find(location);
  std::set<TableId> holders =
      entry != contents_.end() ? entry->second.sources : std::set<TableId>();
  holders.insert(location.first);
  return holders;
}

void ReceivedRows::set_sources(const Location& location, std::set<TableId> sources) {
  sources.erase(location.first);
  Content content{std::move(sources)};
  const auto entry = contents_.find(location);
  if (entry != contents_.end() && has_pending_restore(location.first)) {
    content.former_sources = std::move(entry->second.former_sources);
    content.former_sources.merge(entry->second.sources);
  }
  if (content.sources.empty() && content.former_sources.empty()) {
    contents_.erase(location);
  } else {
    contents_[location] = std::move(content);
  }
}

bool ReceivedRows::has_pending_restore(TableId table) const {
  const auto takes_earlier_version = [&](const proto::ContentTransfer& transfer) {
    return transfer.source_table_id() == table.value && transfer.has_source_lsn() &&
           transfer.source_lsn() < lsn_.value;
  };
  return std::ranges::any_of(state_.restores, [&](const auto& restore) {
    return restore->lsn() >= lsn_.value &&
           std::ranges::any_of(restore->transfers(), takes_earlier_version);
  });
}

void ReceivedRows::encode_holders(const std::function<bool(TableId)>& is_dropped,
                                  proto::HistoryIndex& index) const {
  std::map<TableId, proto::RowHolder> holders;
  for (const auto& [location, content] : contents_) {
    if (!location.second.empty()) continue;
    proto::RowHolder& holder = holders[location.first];
    for (const TableId source : content.sources) holder.add_source_table_ids(source.value);
    for (const TableId source : content.former_sources)
      holder.add_former_source_table_ids(source.value);
    holder.set_is_rewritten(content.is_rewritten);
  }
  for (const TableId table : possible_sources_ | std::views::keys) {
    for (const TableId source : list_possible_sources(table, has_pending_restore(table)))
      holders[table].add_possible_source_table_ids(source.value);
  }
  index.clear_row_holders();
  for (auto& [table, holder] : holders) {
    if (is_dropped(table)) continue;
    holder.set_table_id(table.value);
    *index.add_row_holders() = std::move(holder);
  }
}

std::vector<ReceivedRows::Location> ReceivedRows::list_stale_partitions(
    const std::set<TableId>& sources) const {
  std::vector<Location> locations;
  for (const auto& [location, content] : contents_) {
    if (!content.is_rewritten && !sources.contains(location.first) &&
        contains_any(sources, content.sources)) {
      locations.push_back(location);
    }
  }
  return locations;
}

}  // namespace fenceline

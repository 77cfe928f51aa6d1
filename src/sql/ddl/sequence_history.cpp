#include "sql/ddl/sequence_history.h"

#include <algorithm>

#include "catalog/catalog.h"
#include "history/history_reader.h"
#include "history/history_service.h"
#include "log/log_format.h"
#include "sql/query/system_definition.h"

namespace fenceline::ddl {
namespace {

bool may_write_rows(const proto::HistoryCommit& commit, const std::set<TableId>& tables) {
  for (const proto::TransactionDescription& transaction : commit.description().transactions()) {
    for (const proto::HistoryOperation& operation : transaction.operations()) {
      if (tables.contains(TableId{operation.table_id()}) && operation.rows_after() > 0 &&
          operation.operation() != "DELETE" && operation.operation() != "MAINTENANCE") {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

bool is_trusted_copy(const StatementContext& context, const TableDefinition& copy,
                     const TableDefinition& original) {
  const auto* owner = context.authorization->system->find_user(copy.owner);
  return copy.owner == original.owner || copy.owner == context.authorization->user_id ||
         (owner != nullptr && owner->second.is_superuser);
}

Result<std::optional<SequencePosition>> accept_lost_position(Result<SequencePosition> position) {
  if (!position && position.error().code == ErrorCode::kObjectNotInPrerequisiteState)
    return std::nullopt;
  return position;
}

Int128 get_next_value(const SequenceDefinition& sequence, SequencePosition position) {
  return Int128{position.value} + (position.is_called ? sequence.increment : 0);
}

bool precedes_value(const SequenceDefinition& sequence, Int128 left, Int128 right) {
  return sequence.increment > 0 ? left < right : left > right;
}

Task<Result<SequenceHistory>> SequenceHistory::load_changes(const StatementContext& context,
                                                            const CatalogSnapshot& past_snapshot,
                                                            std::span<const TableEntry> sequences,
                                                            std::set<TableId> tables) {
  SequenceHistory history(past_snapshot);
  if (sequences.empty()) co_return history;
  const auto is_relevant = [&](const proto::TableChange& change) {
    return std::ranges::any_of(sequences, [&](const TableEntry& sequence) {
      return sequence.id.value == change.table_id() ||
             sequence.name.name == change.new_entry().name();
    });
  };
  if (const TableEntry* counter_table = past_snapshot.find_relation(kCounterTableName))
    history.has_unrecorded_rewinds_ =
        !context.catalog->get_snapshot()->find_table(counter_table->id);
  Status status;
  bool has_writes = false;
  std::map<std::string, std::optional<SequencePosition>> set_positions;
  CommitScan scan{past_snapshot.get_lsn().get_next()};
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    history.has_unrecorded_rewinds_ |= commit.description().format_version() == 0;
    has_writes = has_writes || may_write_rows(commit, tables);
    for (const proto::CounterRewind& rewind : commit.description().rewinds()) {
      const SequencePosition position{rewind.value(), rewind.is_called()};
      std::optional<SequencePosition>& set_position = set_positions[rewind.counter_id()];
      history.former_positions_.emplace(
          rewind.counter_id(), FormerPosition{position, set_position == position, has_writes});
      set_position.reset();
      if (rewind.has_new_value()) set_position = {rewind.new_value(), rewind.is_new_value_called()};
    }
    for (const proto::TableChange& change : commit.undo_changes()) {
      if (!status || !change.has_new_entry() || !is_relevant(change)) continue;
      status = decode_change(change).transform([&](const TableChange& decoded) {
        history.replaced_entries_.push_back(decoded.new_entry.value());
      });
    }
    return status.has_value();
  };
  CO_RETURN_IF_ERROR(co_await context.history->scan_commits(scan, *context.interruption));
  CO_RETURN_IF_ERROR(status);
  co_return history;
}

Task<Result<std::map<std::string, SequenceDefinition>>> SequenceHistory::load_counters(
    const StatementContext& context, std::span<const TableEntry> sources) const {
  const std::shared_ptr<const CatalogSnapshot> snapshot = context.catalog->get_snapshot();
  const std::shared_ptr<const HistoryState> state = context.catalog->get_history();
  std::map<std::string, SequenceDefinition> counters;
  for (const TableEntry& source : sources) {
    std::vector<TableEntry> entries;
    const TableEntry* current = snapshot->find_table(source.id);
    if (current != nullptr) entries.push_back(*current);
    for (const TableEntry& entry : replaced_entries_) {
      const bool is_dropped_copy =
          current == nullptr && entry.name == source.name && !snapshot->find_table(entry.id);
      if ((entry.id == source.id || is_dropped_copy) &&
          !state->is_purged(entry.id, past_snapshot_->get_lsn())) {
        entries.push_back(entry);
      }
    }
    // A copy is newer than its original.
    std::shared_ptr<const TableDefinition> original;
    for (const TableEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const auto version,
                          co_await context.catalog->load_table(entry, context.interruption.get()));
      const TableDefinition& relation = *version->definition;
      if (entry.id == source.id) original = version->definition;
      if (relation.sequence && original && is_trusted_copy(context, relation, *original))
        counters.emplace(relation.sequence->counter_id, *relation.sequence);
    }
  }
  co_return counters;
}

Task<Result<std::optional<Int128>>> SequenceHistory::find_unused_value(
    const StatementContext& context, const SequenceDefinition& target,
    std::span<const TableEntry> sources) const {
  CO_ASSIGN_OR_RETURN(const auto counters, co_await load_counters(context, sources));
  std::vector<std::optional<SequencePosition>> positions;
  for (const auto& [counter_id, sequence] : counters) {
    if (counter_id != target.counter_id) {
      CO_ASSIGN_OR_RETURN(positions.emplace_back(),
                          accept_lost_position(co_await read_counter(context, sequence)));
    }
    if (has_unrecorded_rewinds_) {
      CO_ASSIGN_OR_RETURN(positions.emplace_back(), accept_lost_position(co_await read_counter(
                                                        context, sequence, *past_snapshot_)));
    }
    for (auto [entry, end] = former_positions_.equal_range(counter_id); entry != end; ++entry) {
      const auto& [position, is_set, follows_writes] = entry->second;
      const Int128 value = get_next_value(sequence, position);
      const bool is_exhausted = value < sequence.minimum || value > sequence.maximum;
      if (!is_set || (follows_writes && !is_exhausted)) positions.emplace_back(position);
    }
  }
  std::optional<Int128> unused_value;
  for (const std::optional<SequencePosition> position : positions) {
    if (!position) continue;
    const Int128 value = get_next_value(target, *position);
    if (!unused_value || precedes_value(target, *unused_value, value)) unused_value = value;
  }
  co_return unused_value;
}

Task<Result<std::optional<std::string>>> SequenceHistory::find_lost_counter(
    const StatementContext& context, std::span<const TableEntry> sources) const {
  const std::shared_ptr<const HistoryState> state = context.catalog->get_history();
  if (state->lost_counter_ids->empty()) co_return std::nullopt;
  const std::shared_ptr<const CatalogSnapshot> snapshot = context.catalog->get_snapshot();
  for (const TableEntry& source : sources) {
    const TableEntry* last = snapshot->find_table(source.id);
    if (last == nullptr) {
      const auto replaced = std::ranges::find_last(replaced_entries_, source.id, &TableEntry::id);
      const bool is_readable =
          !replaced.empty() && !state->is_purged(source.id, past_snapshot_->get_lsn());
      last = is_readable ? &replaced.front() : &source;
    }
    CO_ASSIGN_OR_RETURN(const auto version,
                        co_await context.catalog->load_table(*last, context.interruption.get()));
    const std::optional<SequenceDefinition>& sequence = version->definition->sequence;
    if (!sequence) continue;
    CO_ASSIGN_OR_RETURN(const auto position,
                        accept_lost_position(co_await read_counter(context, *sequence)));
    if (!position) co_return sequence->counter_id;
  }
  co_return std::nullopt;
}

}  // namespace fenceline::ddl

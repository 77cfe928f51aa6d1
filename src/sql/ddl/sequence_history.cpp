#include "sql/ddl/sequence_history.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "catalog/catalog.h"
#include "history/history_reader.h"
#include "history/history_service.h"
#include "log/log_format.h"
#include "sql/dialect/check_constraints.h"
#include "sql/query/discarded_counters.h"
#include "sql/query/lexer.h"
#include "sql/query/name_resolution.h"
#include "sql/query/replaced_counters.h"
#include "sql/query/sequence_access.h"
#include "sql/query/system_definition.h"
#include "transaction/transaction.h"

namespace fenceline::ddl {
namespace {

bool is_exhausted(const SequenceDefinition& sequence, SequencePosition position) {
  const Int128 value = get_next_value(sequence, position);
  return value < sequence.minimum || value > sequence.maximum;
}

bool has_integer_type(const ColumnDefinition* column) {
  return !column->type.is_array && is_integer_type(column->type.id);
}

/// Returns the position of `sequence` after the values of the integer `column` within its bounds.
/// Values in a margin at its limit mark special rows, unless an equally wide range before that
/// margin has a value too. The margin is 1/1024 of the range from the start, or else one step. The
/// former also needs a value before it.
Task<Result<std::optional<SequencePosition>>> find_column_position(
    const StatementContext& context, const SequenceDefinition& sequence, const TableState& table,
    const ColumnDefinition& column) {
  constexpr int kMarginDivisor = 1024;
  const bool is_ascending = sequence.increment > 0;
  const Int128 limit = is_ascending ? sequence.maximum : sequence.minimum;
  const auto width = static_cast<std::int64_t>((limit - sequence.start) / kMarginDivisor);
  // Both have the sign of the increment.
  const std::array margins{
      is_ascending ? std::max(width, sequence.increment) : std::min(width, sequence.increment),
      sequence.increment};
  const std::string bounds =
      fmt::format("BETWEEN '{}'::bigint AND '{}'::bigint", sequence.minimum, sequence.maximum);
  const std::string sql = fmt::format(
      "SELECT pg_catalog.{0}(value) FILTER (WHERE value::numeric + '{1}'::bigint {3}), "
      "pg_catalog.{0}(value) FILTER (WHERE value::numeric + '{2}'::bigint {3}), "
      "pg_catalog.{0}(value) FROM (SELECT {4}::bigint AS value FROM {5}) v WHERE value {3}",
      is_ascending ? "max" : "min", margins[0], margins[1], bounds, quote_identifier(column.name),
      kCheckedRowsName);
  const StatementContext query_context =
      make_check_context(context, {table.version->definition, table.version});
  CO_ASSIGN_OR_RETURN(const auto plan, co_await context.planner->prepare(sql, {}, query_context));
  CO_ASSIGN_OR_RETURN(const auto stream, co_await plan->start(query_context, {}));
  CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> rows, co_await stream->fetch_batch());
  const auto get_position = [&](std::size_t index) {
    const Value value = rows.value().columns.at(index)->get_value(rows.value().offset);
    const auto* integer = std::get_if<std::int64_t>(&value);
    return integer != nullptr ? std::optional(SequencePosition{*integer, true}) : std::nullopt;
  };
  for (std::size_t index = 0; index < margins.size(); ++index) {
    const std::optional<SequencePosition> position = get_position(index);
    if (position ? !precedes_value(sequence, limit, position->value + 2 * Int128{margins[index]})
                 : margins[index] == sequence.increment)
      co_return position;
  }
  co_return get_position(margins.size());
}

/// Returns the counters that the open transaction has given the sequence `id`.
std::vector<SequenceDefinition> list_uncommitted_counters(const StatementContext& context,
                                                          TableId id) {
  std::vector<SequenceDefinition> definitions =
      context.sequences->get_replaced_counters()->list_counters(id);
  const auto& tables = context.transaction->get_write_set().get_tables();
  const auto table = tables.find(id);
  if (table == tables.end()) return definitions;
  if (const std::optional<TableState>& state = table->second.current) {
    if (const auto& sequence = state->version->definition->sequence)
      definitions.push_back(*sequence);
  }
  return definitions;
}

}  // namespace

std::vector<TableEntry> list_default_sequences(const StatementContext& context,
                                               const ColumnDefinition* column,
                                               const CatalogSnapshot* past_snapshot) {
  std::vector<TableEntry> entries;
  if (column == nullptr) return entries;
  for (const std::string& text : list_sequence_names(column->default_expression)) {
    const TableName name = parse_relation_name(text).value_or(TableName());
    const TableEntry* entry = past_snapshot != nullptr
                                  ? past_snapshot->find_relation({name.schema, name.name})
                                  : find_relation(context, name);
    if (entry != nullptr) entries.push_back(*entry);
  }
  return entries;
}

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
                                                            const TableState& past,
                                                            const CatalogSnapshot& past_snapshot,
                                                            std::span<const TableEntry> sequences) {
  SequenceHistory history(past, past_snapshot);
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
  CommitScan scan{past_snapshot.get_lsn().get_next()};
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    history.has_unrecorded_rewinds_ |= commit.description().format_version() == 0;
    for (const proto::CounterRewind& rewind : commit.description().rewinds()) {
      const SequencePosition position{rewind.value(), rewind.is_called()};
      std::optional<SequencePosition>& set_position = history.set_positions_[rewind.counter_id()];
      history.former_positions_.emplace(rewind.counter_id(),
                                        FormerPosition{position, set_position == position});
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

void SequenceHistory::add_discarded_counters(
    TableId id, SequenceDefinition sequence,
    std::map<std::string, SequenceDefinition>& counters) const {
  const std::string prefix = make_discarded_counter_prefix(id);
  for (auto entry = former_positions_.lower_bound(prefix);
       entry != former_positions_.end() && entry->first.starts_with(prefix); ++entry) {
    sequence.counter_id = entry->first.substr(prefix.size());
    sequence.first_value = entry->second.position.value;
    counters.emplace(sequence.counter_id, sequence);
  }
}

Task<Result<std::map<std::string, SequenceDefinition>>> SequenceHistory::load_counters(
    const StatementContext& context, std::span<const TableEntry> sources) const {
  const std::shared_ptr<const CatalogSnapshot> snapshot = context.catalog->get_snapshot();
  const std::shared_ptr<const HistoryState> state = context.catalog->get_history();
  std::vector<TableEntry> former_entries = replaced_entries_;
  std::set<TableId> uncommitted_drops;
  for (const auto& [id, table] : context.transaction->get_write_set().get_tables()) {
    if (!table.base || table.current) continue;
    uncommitted_drops.insert(id);
    former_entries.push_back(table.base->entry);
  }
  const auto is_dropped = [&](TableId id) {
    return snapshot->find_table(id) == nullptr || uncommitted_drops.contains(id);
  };
  std::map<std::string, SequenceDefinition> counters;
  for (const TableEntry& source : sources) {
    std::vector<TableEntry> entries;
    const TableEntry* current = snapshot->find_table(source.id);
    if (current != nullptr) entries.push_back(*current);
    for (const TableEntry& entry : former_entries) {
      const bool is_dropped_copy =
          is_dropped(source.id) && entry.name == source.name && is_dropped(entry.id);
      if ((entry.id == source.id || is_dropped_copy) &&
          !state->is_purged(entry.id, past_snapshot_->get_lsn())) {
        entries.push_back(entry);
      }
    }
    // A copy is newer than its original.
    std::shared_ptr<const TableDefinition> original;
    std::set<TableId> ids{source.id};
    for (const TableEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const auto version,
                          co_await context.catalog->load_table(entry, context.interruption.get()));
      const TableDefinition& relation = *version->definition;
      if (entry.id == source.id) original = version->definition;
      if (!relation.sequence || !original || !is_trusted_copy(context, relation, *original))
        continue;
      counters.emplace(relation.sequence->counter_id, *relation.sequence);
      add_discarded_counters(entry.id, *relation.sequence, counters);
      ids.insert(entry.id);
    }
    for (const TableId id : ids) {
      for (const SequenceDefinition& sequence : list_uncommitted_counters(context, id))
        counters.emplace(sequence.counter_id, sequence);
    }
  }
  co_return counters;
}

std::vector<const ColumnDefinition*> SequenceHistory::list_past_columns(
    const StatementContext& context, std::span<const TableEntry> sources) const {
  const auto is_source = [&](const TableEntry& entry) {
    return std::ranges::contains(sources, entry.id, &TableEntry::id);
  };
  std::vector<const ColumnDefinition*> columns;
  for (const ColumnDefinition& column : past_->version->definition->columns) {
    if (std::ranges::any_of(list_default_sequences(context, &column, past_snapshot_), is_source))
      columns.push_back(&column);
  }
  return columns;
}

Task<Status> SequenceHistory::add_earlier_positions(const StatementContext& context,
                                                    const SequenceDefinition& sequence,
                                                    std::deque<FormerPosition>& positions) const {
  if (positions.empty() || !is_exhausted(sequence, positions.front().position)) co_return Status();
  std::vector<proto::CounterRewind> rewinds;
  CommitScan scan{.last_lsn = past_snapshot_->get_lsn()};
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    for (const proto::CounterRewind& rewind : commit.description().rewinds()) {
      if (rewind.counter_id() == sequence.counter_id) rewinds.push_back(rewind);
    }
    return true;
  };
  CO_RETURN_IF_ERROR(co_await context.history->scan_commits(scan, *context.interruption));
  for (const proto::CounterRewind& rewind : rewinds | std::views::reverse) {
    FormerPosition& first = positions.front();
    first.is_set =
        rewind.has_new_value() &&
        first.position == SequencePosition{rewind.new_value(), rewind.is_new_value_called()};
    if (!first.is_set || !is_exhausted(sequence, first.position)) break;
    positions.push_front({{rewind.value(), rewind.is_called()}});
  }
  co_return Status();
}

Task<Result<std::optional<Int128>>> SequenceHistory::find_unused_value(
    const StatementContext& context, const SequenceDefinition& target,
    std::span<const TableEntry> sources, TargetCounter target_counter) const {
  CO_ASSIGN_OR_RETURN(auto counters, co_await load_counters(context, sources));
  const bool is_copied = target_counter == TargetCounter::kCopied;
  if (is_copied) counters.emplace(target.counter_id, target);
  std::vector<std::optional<SequencePosition>> positions;
  const std::vector<const ColumnDefinition*> columns = list_past_columns(context, sources);
  const bool can_use_rows = !columns.empty() && std::ranges::all_of(columns, has_integer_type);
  bool has_ignored_position = false;
  for (const auto& [counter_id, sequence] : counters) {
    std::deque<FormerPosition> former_positions;
    for (auto [entry, end] = former_positions_.equal_range(counter_id); entry != end; ++entry)
      former_positions.push_back(entry->second);
    if (is_copied || counter_id != target.counter_id) {
      CO_ASSIGN_OR_RETURN(const auto position,
                          accept_lost_position(co_await read_counter(context, sequence)));
      const auto set_position = set_positions_.find(counter_id);
      // A copy keeps the position of its original, unless the rows can replace that.
      const bool is_set = set_position != set_positions_.end() &&
                          set_position->second == position &&
                          (can_use_rows || counter_id != target.counter_id);
      if (position) former_positions.push_back({*position, is_set});
    }
    if (has_unrecorded_rewinds_) {
      CO_ASSIGN_OR_RETURN(positions.emplace_back(), accept_lost_position(co_await read_counter(
                                                        context, sequence, *past_snapshot_)));
    }
    if (can_use_rows)
      CO_RETURN_IF_ERROR(co_await add_earlier_positions(context, sequence, former_positions));
    for (const auto& [position, is_set] : former_positions) {
      const bool is_ignored = is_set && is_exhausted(sequence, position);
      if (!is_ignored) positions.emplace_back(position);
      has_ignored_position |= is_ignored;
    }
  }
  // Rows can have explicit values up to a position of setval(). No value would follow one at the
  // limit, so the rows decide.
  for (const ColumnDefinition* column : columns) {
    if (!has_ignored_position || !has_integer_type(column)) continue;
    CO_ASSIGN_OR_RETURN(positions.emplace_back(),
                        co_await find_column_position(context, target, *past_, *column));
  }
  std::optional<Int128> unused_value;
  for (const std::optional<SequencePosition> position : positions) {
    if (!position) continue;
    const Int128 value = get_next_value(target, *position);
    if (!unused_value || precedes_value(target, *unused_value, value)) unused_value = value;
  }
  co_return unused_value;
}

Task<Result<std::optional<std::string>>> SequenceHistory::find_lost_past_counter(
    const StatementContext& context, std::span<const TableEntry> sources) const {
  const std::shared_ptr<const HistoryState> state = context.catalog->get_history();
  if (state->lost_counter_ids->empty()) co_return std::nullopt;
  for (const TableEntry& source : sources) {
    const TableEntry* entry = past_snapshot_->find_table(source.id);
    if (entry == nullptr) continue;
    // A recovery point records only the last counter of each sequence.
    if (past_snapshot_->find_relation(kCounterTableName) == nullptr)
      co_return *state->lost_counter_ids->begin();
    CO_ASSIGN_OR_RETURN(const auto version,
                        co_await context.catalog->load_table(*entry, context.interruption.get()));
    const std::optional<SequenceDefinition>& sequence = version->definition->sequence;
    if (!sequence) continue;
    CO_ASSIGN_OR_RETURN(const auto position, accept_lost_position(co_await read_counter(
                                                 context, *sequence, *past_snapshot_)));
    if (!position) co_return sequence->counter_id;
  }
  co_return std::nullopt;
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

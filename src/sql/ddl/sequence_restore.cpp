#include "catalog/catalog.h"
#include "common/cryptography.h"
#include "history/history_reader.h"
#include "history/history_service.h"
#include "log/history_format.pb.h"
#include "log/log_format.h"
#include "sql/ddl/sequence_ownership.h"
#include "sql/query/name_resolution.h"
#include "sql/query/sequence_access.h"
#include "sql/query/sequence_counters.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

/// Returns today's definition of the sequence `past`, or the one that it had when it was dropped.
Task<Result<SequenceDefinition>> load_last_definition(const StatementContext& context,
                                                      const TableEntry& past, Lsn past_lsn) {
  const std::shared_ptr<const CatalogSnapshot> snapshot = context.catalog->get_snapshot();
  Result<TableChange> last = TableChange{past.id};
  if (const TableEntry* current = snapshot->find_table(past.id)) {
    last->new_entry = *current;
  } else {
    CommitScan scan{past_lsn.get_next()};
    scan.visit_commit = [&](const proto::HistoryCommit& commit) {
      const auto drop = std::ranges::find_if(commit.undo_changes(), [&](const auto& change) {
        return change.table_id() == past.id.value && !change.has_base_version();
      });
      if (drop != commit.undo_changes().end()) last = decode_change(*drop);
      return drop == commit.undo_changes().end();
    };
    CO_RETURN_IF_ERROR(co_await context.history->scan_commits(scan, *context.interruption));
  }
  CO_ASSIGN_OR_RETURN(const TableChange change, std::move(last));
  const TableEntry entry = change.new_entry.value_or(past);
  CO_ASSIGN_OR_RETURN(const auto version,
                      co_await context.catalog->load_table(entry, context.interruption.get()));
  co_return version->definition->sequence.value();
}

/// Returns the value of `sequence` that follows both its own counter and that of `last`, which
/// RESTART may have replaced. It exceeds the limit of an exhausted sequence.
Task<Result<std::int64_t>> find_unused_value(const StatementContext& context,
                                             const SequenceDefinition& sequence,
                                             const SequenceDefinition& last,
                                             std::string_view name) {
  CO_ASSIGN_OR_RETURN(const SequencePosition past_position,
                      co_await read_counter(context, sequence));
  CO_ASSIGN_OR_RETURN(const SequencePosition last_position, co_await read_counter(context, last));
  const auto get_next_value = [&](SequencePosition position) {
    return Int128{position.value} + (position.is_called ? sequence.increment : 0);
  };
  const auto [lower, upper] =
      std::minmax({get_next_value(past_position), get_next_value(last_position)});
  const Int128 value = sequence.increment > 0 ? upper : lower;
  if (value == static_cast<std::int64_t>(value)) co_return static_cast<std::int64_t>(value);
  co_return make_error(ErrorCode::kSequenceLimitExceeded,
                       "cannot copy sequence \"{}\": it has reached the limit of bigint", name);
}

/// Gives `table` a sequence that continues after every value that `past` has returned, also since
/// its position. It has its own counter, so that setval() on a clone cannot rewind the source.
Task<Result<QualifiedName>> copy_sequence(Environment& environment, TableEditor& table,
                                          const TableState& past, Lsn past_lsn,
                                          bool prefers_former_name) {
  SequenceDefinition sequence = past.version->definition->sequence.value();
  QualifiedName name{table.get_name().schema, past.entry.name.name};
  if (prefers_former_name) {
    CO_ASSIGN_OR_RETURN(prefers_former_name, co_await lock_unused_name(environment.context, name));
  }
  if (!prefers_former_name) {
    const std::string& column = table.get_definition().get_column(sequence.owning_column).name;
    CO_ASSIGN_OR_RETURN(name.name, co_await table.reserve_name("", column, "seq"));
  }
  CO_ASSIGN_OR_RETURN(const SequenceDefinition last,
                      co_await load_last_definition(environment.context, past.entry, past_lsn));
  CO_ASSIGN_OR_RETURN(
      sequence.first_value,
      co_await find_unused_value(environment.context, sequence, last, past.entry.name.name));
  sequence.counter_id = generate_random_bytes(sequence.counter_id.size());
  sequence.owning_table = table.get_id();
  TableEditor editor(environment.get_transaction(), name, table.get_definition().owner);
  for (const ColumnDefinition& column : past.version->definition->columns)
    CO_RETURN_IF_ERROR(editor.add_column(column));
  editor.edit_definition().sequence = std::move(sequence);
  CO_ASSIGN_OR_RETURN(const TableState relation, co_await finish_relation(environment, editor));
  table.edit_definition().owned_sequences.push_back(relation.entry.id);
  co_return name;
}

/// Advances `current` if a RESTART has put it before the counter of `past`, whose values the
/// restored rows have.
Task<Status> undo_restart(Environment& environment, const SequenceDefinition& past,
                          const TableState& current) {
  TableEditor editor(environment.get_transaction(), current);
  SequenceDefinition& sequence = editor.edit_definition().sequence.value();
  if (sequence.counter_id == past.counter_id) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto past_position, co_await read_position(environment.context, past));
  CO_ASSIGN_OR_RETURN(const auto position, co_await read_position(environment.context, sequence));
  const Int128 distance = Int128{past_position.value} - position.value;
  if (sequence.increment > 0 ? distance < 0 : distance > 0) co_return Status();
  CO_ASSIGN_OR_RETURN(
      sequence.first_value,
      co_await find_unused_value(environment.context, sequence, past, current.entry.name.name));
  sequence.counter_id = generate_random_bytes(sequence.counter_id.size());
  editor.finish();
  co_return Status();
}

/// Returns today's name of the sequence that had `name` in `past_snapshot`, or else `name`.
std::string find_current_name(const StatementContext& context, const CatalogSnapshot& past_snapshot,
                              const std::string& name) {
  const TableName parsed = parse_relation_name(name).value_or(TableName());
  const TableEntry* entry = past_snapshot.find_relation({parsed.schema, parsed.name});
  if (entry != nullptr) entry = find_table_by_id(context, entry->id);
  return entry != nullptr ? quote_qualified_name(entry->name) : name;
}

}  // namespace

Task<Status> restore_owned_sequences(Environment& environment, TableEditor& table,
                                     const TableState& past, const CatalogSnapshot& past_snapshot) {
  CO_ASSIGN_OR_RETURN(const auto owned, co_await lock_owned_sequences(environment, table));
  std::map<std::string, std::string> copy_names;
  std::set<TableId> replaced_sequences;
  for (const TableId id : past.version->definition->owned_sequences) {
    const TableEntry* entry = past_snapshot.find_table(id);
    if (entry == nullptr) continue;
    TableState relation{*entry};
    CO_ASSIGN_OR_RETURN(relation.version, co_await environment.context.catalog->load_table(
                                              *entry, environment.context.interruption.get()));
    const SequenceDefinition& sequence = relation.version->definition->sequence.value();
    if (sequence.owning_table != past.entry.id) continue;
    const auto current =
        std::ranges::find(owned, id, [](const auto& state) { return state.entry.id; });
    if (current != owned.end()) {
      CO_RETURN_IF_ERROR(co_await undo_restart(environment, sequence, *current));
      continue;
    }
    // After OWNED BY NONE, a copy would repeat the values that other tables still take.
    if (table.get_id() == past.entry.id && find_table_by_id(environment.context, id) != nullptr)
      continue;
    CO_ASSIGN_OR_RETURN(
        const QualifiedName name,
        co_await copy_sequence(environment, table, relation, past_snapshot.get_lsn(),
                               table.get_name() == past.entry.name));
    copy_names[quote_qualified_name(entry->name)] = quote_qualified_name(name);
    for (const TableState& other : owned) {
      if (other.version->definition->sequence.value().owning_column == sequence.owning_column)
        replaced_sequences.insert(other.entry.id);
    }
  }
  const auto rename = [&](const std::string& name) {
    return copy_names.contains(name) ? copy_names.at(name)
                                     : find_current_name(environment.context, past_snapshot, name);
  };
  for (ColumnDefinition& column : table.edit_definition().columns) {
    if (!column.default_expression.empty())
      column.default_expression = replace_sequence_names(column.default_expression, rename);
  }
  co_return co_await drop_unused_sequences(environment, table, false,
                                           std::move(replaced_sequences));
}

}  // namespace fenceline::ddl

#include "common/cryptography.h"
#include "sql/ddl/sequence_ownership.h"
#include "sql/query/sequence_access.h"
#include "sql/query/sequence_counters.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

/// Gives `table` a sequence that continues after every value that `past` has returned, also since
/// its position. It has its own counter, so that setval() on a clone cannot rewind the source.
Task<Result<QualifiedName>> copy_sequence(Environment& environment, TableEditor& table,
                                          const TableState& past, bool prefers_former_name) {
  SequenceDefinition sequence = past.version->definition->sequence.value();
  QualifiedName name{table.get_name().schema, past.entry.name.name};
  if (prefers_former_name) {
    CO_ASSIGN_OR_RETURN(prefers_former_name, co_await lock_unused_name(environment.context, name));
  }
  if (!prefers_former_name) {
    const std::string& column = table.get_definition().get_column(sequence.owning_column).name;
    CO_ASSIGN_OR_RETURN(name.name, co_await table.reserve_name("", column, "seq"));
  }
  CO_ASSIGN_OR_RETURN(const SequencePosition position,
                      co_await read_counter(environment.context, sequence));
  // An exhausted sequence keeps its counter, and so stays exhausted.
  if (const auto range = compute_next_range(sequence, name.name, position, 1)) {
    sequence.counter_id = generate_random_bytes(sequence.counter_id.size());
    sequence.first_value = range->end.value;
  }
  sequence.owning_table = table.get_id();
  TableEditor editor(environment.get_transaction(), name, table.get_definition().owner);
  for (const ColumnDefinition& column : past.version->definition->columns)
    CO_RETURN_IF_ERROR(editor.add_column(column));
  editor.edit_definition().sequence = std::move(sequence);
  CO_ASSIGN_OR_RETURN(const TableState relation, co_await finish_relation(environment, editor));
  table.edit_definition().owned_sequences.push_back(relation.entry.id);
  co_return name;
}

}  // namespace

Task<Status> restore_owned_sequences(Environment& environment, TableEditor& table,
                                     const TableState& past, const CatalogSnapshot& past_snapshot) {
  CO_ASSIGN_OR_RETURN(const auto owned, co_await lock_owned_sequences(environment, table));
  std::map<std::string, std::string> new_names;
  for (const TableId id : past.version->definition->owned_sequences) {
    const TableEntry* entry = past_snapshot.find_table(id);
    if (entry == nullptr) continue;
    TableState sequence{*entry};
    CO_ASSIGN_OR_RETURN(sequence.version, co_await environment.context.catalog->load_table(
                                              *entry, environment.context.interruption.get()));
    if (sequence.version->definition->sequence.value().owning_table != past.entry.id) continue;
    const auto current =
        std::ranges::find(owned, id, [](const auto& state) { return state.entry.id; });
    QualifiedName name;
    if (current != owned.end()) {
      name = current->entry.name;
    } else {
      CO_ASSIGN_OR_RETURN(name, co_await copy_sequence(environment, table, sequence,
                                                       table.get_name() == past.entry.name));
    }
    new_names[quote_qualified_name(entry->name)] = quote_qualified_name(name);
  }
  const auto rename = [&](const std::string& name) {
    return new_names.contains(name) ? new_names.at(name) : name;
  };
  for (ColumnDefinition& column : table.edit_definition().columns) {
    if (!column.default_expression.empty())
      column.default_expression = replace_sequence_names(column.default_expression, rename);
  }
  co_return co_await drop_unused_sequences(environment, table, false);
}

}  // namespace fenceline::ddl

#include "sql/dialect/foreign_keys/reference_enforcement.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "sql/dialect/check_constraints.h"
#include "sql/dialect/foreign_keys/reference_check.h"
#include "sql/query/authorization.h"
#include "sql/query/lexer.h"
#include "sql/query/privileges.h"
#include "sql/query/table_locking.h"
#include "transaction/row_search.h"
#include "transaction/unique_check.h"

namespace fenceline {
namespace {

using enum ReferenceEvent::Kind;
using enum ReferentialAction;

/// A swap of two keys would pass through a cycle of ON UPDATE CASCADE without end.
constexpr std::size_t kMaxUpdateDepth = 100;

bool cascades_deletion(const ReferenceEvent& event) {
  return event.kind == kDeletedKey && event.get_action() == kCascade;
}

/// The statement reads the old keys, and then any new ones, from the columns c0, c1 and so on of
/// `kCheckedRowsName`.
std::string format_action(const ReferenceEvent& event, const TableState& table) {
  const std::vector<std::string> names =
      table.version->definition->get_column_names(event.foreign_key.columns);
  std::vector<std::string> assignments;
  std::vector<std::string> conditions;
  for (const auto& [index, name] : std::views::enumerate(names)) {
    std::string value = event.get_action() == kSetNull ? "NULL" : "DEFAULT";
    if (event.cascades_update()) value = fmt::format("k.c{}", names.size() + index);
    assignments.push_back(fmt::format("{} = {}", quote_identifier(name), value));
    conditions.push_back(fmt::format("t.{} = k.c{}", quote_identifier(name), index));
  }
  return fmt::format(
      fmt::runtime(cascades_deletion(event) ? "DELETE FROM {0}.{1} t USING {2} k WHERE {3}"
                                            : "UPDATE {0}.{1} t SET {4} FROM {2} k WHERE {3}"),
      quote_identifier(table.entry.name.schema), quote_identifier(table.entry.name.name),
      kCheckedRowsName, fmt::join(conditions, " AND "), fmt::join(assignments, ", "));
}

/// In a cascaded update, a second statement could take the new key of one row for the old key of
/// another.
std::size_t count_action_inputs(const ReferenceEvent& event) {
  return event.cascades_update() ? 1 : event.keys.get_chunk_count();
}

/// Returns the input of `format_action`: one chunk of the keys, or all `key_changes`.
Task<Result<CheckedRows>> read_action_input(Transaction& transaction, const ReferenceEvent& event,
                                            std::size_t chunk_index) {
  const std::vector<ColumnId>& columns = event.foreign_key.referenced_columns;
  const auto referenced =
      transaction.get_write_set().find_version(event.get_changed_table())->definition;
  const auto input = std::make_shared<TableDefinition>();
  std::vector<DataType> types;
  for (std::uint32_t index = 0; index < std::max(columns.size(), event.key_changes.size());
       ++index) {
    types.push_back(referenced->get_column(columns[index % columns.size()]).type);
    input->columns.push_back({ColumnId{index + 1}, fmt::format("c{}", index), types.back()});
  }
  if (event.cascades_update())
    co_return CheckedRows{input, nullptr, make_row_batch(event.key_changes)};
  CO_ASSIGN_OR_RETURN(const auto keys, co_await event.keys.read_chunk(transaction, chunk_index));
  std::vector<std::vector<Value>> rows;
  rows.reserve(keys.size());
  for (const EncodedKey& key : keys) rows.push_back(decode_unique_key(key, *referenced, columns));
  co_return CheckedRows{input, nullptr, make_row_batch(types, rows)};
}

/// The action of `event` finds rows by their old values. It fails if `cascade`, which has run
/// before it, has assigned one of those values to the same columns of other rows.
Task<Status> check_action_order(Transaction& transaction, const ReferenceEvent& cascade,
                                const ReferenceEvent& event) {
  const std::vector<ColumnId>& columns = cascade.foreign_key.columns;
  // Those of the columns that both keys have, in the results of `read_action_input`.
  std::vector<std::size_t> searched_indexes;
  std::vector<std::size_t> old_indexes;
  std::vector<std::size_t> new_indexes;
  for (const auto& [index, id] : std::views::enumerate(event.foreign_key.columns)) {
    if (!std::ranges::contains(columns, id)) continue;
    searched_indexes.push_back(index);
    old_indexes.push_back(std::ranges::find(columns, id) - columns.begin());
    new_indexes.push_back(old_indexes.back() + columns.size());
  }
  if (searched_indexes.empty()) co_return Status();
  const WriterServices services = transaction.get_writer_services();
  const RowBatch changes = make_row_batch(cascade.key_changes);
  for (std::size_t index = 0; index < count_action_inputs(event); ++index) {
    CO_ASSIGN_OR_RETURN(const CheckedRows input,
                        co_await read_action_input(transaction, event, index));
    const auto reuses_value = [&] {
      std::set<EncodedKey> searched_values;
      EncodedKey value;
      EncodedKey old_value;
      for (std::size_t row = 0; row < input.new_rows.row_count; ++row) {
        if (encode_unique_key(value, input.new_rows, searched_indexes, row))
          searched_values.insert(value);
      }
      return std::ranges::any_of(std::views::iota(0UZ, changes.row_count), [&](std::size_t row) {
        return encode_unique_key(value, changes, new_indexes, row) &&
               encode_unique_key(old_value, changes, old_indexes, row) && value != old_value &&
               searched_values.contains(value);
      });
    };
    const bool is_ambiguous = co_await services.compute(
        (changes.row_count + input.new_rows.row_count) * kKeyOverheadSize, reuses_value);
    if (!is_ambiguous) continue;
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "cannot give a row the former key of another, because the actions of "
                         "foreign keys \"{}\" and \"{}\" share a column; use several statements",
                         cascade.foreign_key.name, event.foreign_key.name);
  }
  co_return Status();
}

Task<Status> run_plan(QueryPlan& plan, const StatementContext& context) {
  CO_ASSIGN_OR_RETURN(const auto stream, co_await plan.start(context, {}));
  CO_RETURN_IF_ERROR(co_await stream->fetch_batch());
  if (stream->get_affected_row_count() > 0) {
    context.transaction->get_recorder().record_command(
        plan.get_write_target()->id, plan.get_kind() == QueryKind::kDelete ? "DELETE" : "UPDATE");
  }
  co_return Status();
}

/// Runs the change `sql` of the locked `table` again until it has read the newest rows.
Task<Status> run_change(StatementContext context, std::string sql, TableId table) {
  Transaction& transaction = *context.transaction;
  const Transaction::Savepoint restart_point = transaction.create_savepoint();
  const reply::Rows rows{std::vector{table}};
  CO_ASSIGN_OR_RETURN(const auto plan, co_await context.planner->prepare(sql, {}, context));
  transaction.get_row_locker().begin_statement(false);
  while (true) {
    CO_RETURN_IF_ERROR(co_await wait_before_read(context, rows));
    Status status = co_await run_plan(*plan, context);
    if (!transaction.get_row_locker().take_restart()) co_return status;
    transaction.discard_changes_after(restart_point);
    CO_RETURN_IF_ERROR(context.check_interrupts());
  }
}

Task<Status> run_action(StatementContext& context, const ReferenceEvent& event,
                        const TableState& table) {
  Transaction& transaction = *context.transaction;
  const TableName name{table.entry.name.schema, table.entry.name.name};
  CO_RETURN_IF_ERROR(co_await lock_table(context, name, 0, kRowChangeLock));
  // An action evaluates the defaults and constraints of the table that it changes as their owner.
  const TableDefinition& definition = *table.version->definition;
  StatementContext owner_context = context;
  owner_context.authorization = assume_fixed_role(*context.authorization, definition.owner);
  CO_RETURN_IF_ERROR(
      check_privileges(*owner_context.authorization, definition, name.name,
                       cascades_deletion(event) ? kDeletePrivilege : kUpdatePrivilege));
  for (std::size_t index = 0; index < count_action_inputs(event); ++index) {
    CO_RETURN_IF_ERROR(co_await transaction.get_tables().flush_rows());
    CO_ASSIGN_OR_RETURN(CheckedRows input, co_await read_action_input(transaction, event, index));
    Status status = co_await run_change(make_check_context(owner_context, std::move(input)),
                                        format_action(event, table), table.entry.id);
    if (!status) status.error().position = 0;
    CO_RETURN_IF_ERROR(redact_column_values(context, name, std::move(status)));
  }
  co_return Status();
}

Task<Status> check_event(const StatementContext& context, const ReferenceEvent& event,
                         bool may_be_outdated) {
  ReferenceCheck check(context, event.referencing_table, event.foreign_key);
  if (event.kind == kNewReference)
    co_return co_await check.check_new_references(event, may_be_outdated);
  co_return co_await check.check_removed_keys(event.keys, event.get_action());
}

Task<Status> merge_event(Transaction& transaction, const ReferenceEvent& event,
                         ReferenceEvent& merged) {
  merged.has_partial_null |= event.has_partial_null;
  for (std::size_t index = 0; index < event.keys.get_chunk_count(); ++index) {
    CO_ASSIGN_OR_RETURN(const auto keys, co_await event.keys.read_chunk(transaction, index));
    for (const EncodedKey& key : keys) merged.keys.add_key(key);
    CO_RETURN_IF_ERROR(co_await merged.keys.spill_if_full(transaction));
  }
  co_return Status();
}

}  // namespace

Task<Status> enforce_statement_references(StatementContext context, const ConstraintModes& modes) {
  context.past_tables = nullptr;
  StatementContext newest = make_newest_context(context);
  PendingReferences& pending = context.transaction->get_references();
  ReferenceQueue checks;
  bool has_run_action = false;
  for (std::size_t update_depth = 0; !pending.statement.is_empty();) {
    const ReferenceQueue queue = std::exchange(pending.statement, {});
    if (std::ranges::any_of(queue.get_events(), &ReferenceEvent::cascades_update) &&
        ++update_depth > kMaxUpdateDepth) {
      co_return make_error(ErrorCode::kStatementTooComplex,
                           "ON UPDATE CASCADE exceeds the depth of {}", kMaxUpdateDepth);
    }
    std::map<TableId, std::vector<const ReferenceEvent*>> cascaded_updates;
    for (const ReferenceQueue::EventPointer& event : queue.get_events()) {
      const ReferentialAction action = event->get_action();
      if (event->kind != kNewReference) {
        CO_ASSIGN_OR_RETURN(
            const auto table,
            co_await lock_relation_by_id(newest, event->referencing_table, kReferenceLock));
        if (!table || !event->is_enforced_by(*table->version->definition)) continue;
        if (action == kRestrict) {
          CO_RETURN_IF_ERROR(co_await check_event(context, *event, false));
          continue;
        }
        if (action != kNoAction) {
          std::vector<const ReferenceEvent*>& cascades = cascaded_updates[table->entry.id];
          for (const ReferenceEvent* cascade : cascades)
            CO_RETURN_IF_ERROR(co_await check_action_order(*context.transaction, *cascade, *event));
          if (event->cascades_update()) cascades.push_back(event.get());
          CO_RETURN_IF_ERROR(co_await run_action(context, *event, *table));
          has_run_action = true;
          // A default can be a removed key, and a pinned snapshot can lack a referencing row.
          if (action != kSetDefault && !context.latest_snapshot) continue;
        }
      }
      const bool is_deferred =
          action == kNoAction && modes.is_deferred(event->referencing_table, event->foreign_key);
      CO_RETURN_IF_ERROR(
          (is_deferred ? pending.deferred : checks).add_event(event, event->get_memory_size()));
    }
  }
  for (const ReferenceQueue::EventPointer& event : checks.get_events())
    CO_RETURN_IF_ERROR(co_await check_event(context, *event, has_run_action));
  co_return Status();
}

Task<Status> enforce_deferred_references(const StatementContext& context,
                                         const ConstraintModes& modes) {
  ReferenceQueue& deferred = context.transaction->get_references().deferred;
  const ReferenceQueue queue = std::exchange(deferred, {});
  // One search serves all statements of the transaction.
  std::map<std::pair<ForeignKeyId, ReferenceEvent::Kind>, std::size_t> group_indexes;
  std::vector<std::vector<const ReferenceEvent*>> groups;
  for (const ReferenceQueue::EventPointer& event : queue.get_events()) {
    if (modes.is_deferred(event->referencing_table, event->foreign_key)) {
      CO_RETURN_IF_ERROR(deferred.add_event(event, event->get_memory_size()));
      continue;
    }
    const auto [entry, is_new] = group_indexes.try_emplace(
        {{event->referencing_table, event->foreign_key.name}, event->kind}, groups.size());
    (is_new ? groups.emplace_back() : groups[entry->second]).push_back(event.get());
  }
  for (const std::vector<const ReferenceEvent*>& group : groups) {
    ReferenceEvent merged{group[0]->kind, group[0]->referencing_table, group[0]->foreign_key};
    for (const ReferenceEvent* event : group)
      CO_RETURN_IF_ERROR(co_await merge_event(*context.transaction, *event, merged));
    CO_RETURN_IF_ERROR(co_await merged.keys.finish_input(*context.transaction));
    CO_RETURN_IF_ERROR(co_await check_event(context, merged, true));
  }
  co_return Status();
}

}  // namespace fenceline

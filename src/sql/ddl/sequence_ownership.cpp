#include "sql/ddl/sequence_ownership.h"

#include "common/concurrency.h"
#include "sql/ddl/expression_locks.h"
#include "sql/ddl/type_uses.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/sequence_access.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

constexpr std::size_t kMaxConcurrentLoads = 64;

/// Results of `quote_qualified_name`.
using SequenceNames = std::set<std::string>;
using DefaultChange = std::function<Status(const QualifiedName& table, ColumnDefinition&)>;

bool names_any_sequence(const ColumnDefinition& column, const SequenceNames& names) {
  return column.default_expression.contains("::regclass") &&
         std::ranges::any_of(list_sequence_names(column.default_expression),
                             [&](const std::string& name) { return names.contains(name); });
}

Task<Status> add_if_matching(const StatementContext& context, const TableEntry& entry,
                             const RelationFilter& matches, std::set<TableId>& ids) {
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, entry));
  if (matches(*version->definition)) ids.insert(entry.id);
  co_return Status();
}

Status change_table_defaults(TableEditor& table, const SequenceNames& names,
                             const DefaultChange& change) {
  for (ColumnDefinition& column : table.edit_definition().columns) {
    if (names_any_sequence(column, names)) RETURN_IF_ERROR(change(table.get_name(), column));
  }
  return {};
}

/// Applies `change` to each column whose default has one of `names`. `edited` is null, or the
/// editor that the statement has for one table.
Task<Status> change_defaults(Environment& environment, const SequenceNames& names,
                             const DefaultChange& change, TableEditor* edited) {
  if (names.empty()) co_return Status();
  const RelationFilter is_dependent = [&](const TableDefinition& table) {
    return std::ranges::any_of(table.columns, [&](const ColumnDefinition& column) {
      return names_any_sequence(column, names);
    });
  };
  CO_ASSIGN_OR_RETURN(auto dependents,
                      co_await lock_matching_relations(environment.context, is_dependent));
  if (edited != nullptr) {
    dependents.erase(edited->get_id());
    CO_RETURN_IF_ERROR(change_table_defaults(*edited, names, change));
  }
  for (const TableId id : dependents) {
    CO_ASSIGN_OR_RETURN(const auto table, co_await lock_relation_by_id(environment.context, id));
    if (!table) continue;
    TableEditor editor(environment.get_transaction(), *table);
    CO_RETURN_IF_ERROR(change_table_defaults(editor, names, change));
    editor.finish();
  }
  co_return Status();
}

Task<Status> drop_sequences(Environment& environment,
                            const std::map<TableId, TableState>& sequences, bool is_cascading,
                            TableEditor* edited) {
  SequenceNames names;
  for (const auto& [id, sequence] : sequences) {
    CO_RETURN_IF_ERROR(co_await lock_sequence_name(environment.context, sequence.entry.name));
    names.insert(quote_qualified_name(sequence.entry.name));
    environment.get_transaction().drop_table(id);
  }
  const DefaultChange drop_default = [&](const QualifiedName& table,
                                         ColumnDefinition& column) -> Status {
    if (!is_cascading) {
      return make_error(
          ErrorCode::kDependentObjectsStillExist,
          "cannot drop a sequence because column {} of table {} has the default {}; use CASCADE",
          column.name, table.name, column.default_expression);
    }
    column.default_expression.clear();
    column.identity = IdentityKind::kNone;
    return {};
  };
  co_return co_await change_defaults(environment, names, drop_default, edited);
}

}  // namespace

Task<Result<std::set<TableId>>> find_relations(const StatementContext& context,
                                               const RelationFilter& matches) {
  const std::vector<const TableEntry*> tables = list_tables(context);
  std::set<TableId> ids;
  const auto start_check = [&](std::size_t index) {
    return add_if_matching(context, *tables[index], matches, ids);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(tables.size(), kMaxConcurrentLoads, start_check));
  co_return ids;
}

Task<Result<std::set<TableId>>> lock_matching_relations(StatementContext& context,
                                                        const RelationFilter& matches) {
  while (true) {
    CO_ASSIGN_OR_RETURN(std::set<TableId> ids, co_await find_relations(context, matches));
    bool was_locked = true;
    for (const TableId id : ids) {
      if (context.transaction->get_write_set().is_exclusive(id)) continue;
      was_locked = false;
      CO_RETURN_IF_ERROR(co_await lock_relation_by_id(context, id));
    }
    if (was_locked) co_return ids;
  }
}

Task<Result<std::vector<TableState>>> lock_owned_sequences(Environment& environment,
                                                           const TableEditor& table) {
  std::vector<TableState> sequences;
  for (const TableId id : table.get_definition().owned_sequences) {
    CO_ASSIGN_OR_RETURN(auto relation, co_await lock_relation_by_id(environment.context, id));
    if (relation && relation->version->definition->sequence.value().owning_table == table.get_id())
      sequences.push_back(*std::move(relation));
  }
  co_return sequences;
}

Task<Result<std::string>> qualify_sequence_names(const StatementContext& context,
                                                 std::string expression) {
  for (const std::string& name : list_sequence_names(expression))
    CO_RETURN_IF_ERROR(co_await resolve_sequence(context, name));
  co_return replace_sequence_names(expression, [&](const std::string& name) {
    return quote_qualified_name(find_relation(context, parse_relation_name(name).value())->name);
  });
}

Task<Status> drop_relations(Environment& environment, std::set<TableId> relations,
                            bool is_cascading) {
  std::map<TableId, TableState> sequences;
  std::vector<UserTypePointer> types;
  for (const TableId id : relations) {
    CO_ASSIGN_OR_RETURN(const auto relation, co_await lock_relation_by_id(environment.context, id));
    if (const auto& sequence = relation.value().version->definition->sequence) {
      // `fenceline reincarnate` drops a lost table without its sequences.
      if (sequence->is_identity && !relations.contains(sequence->owning_table) &&
          find_table_by_id(environment.context, sequence->owning_table) != nullptr) {
        co_return make_error(ErrorCode::kDependentObjectsStillExist,
                             "cannot drop sequence {} because an identity column requires it",
                             relation->entry.name.name);
      }
      sequences.emplace(id, *relation);
      continue;
    }
    const TableEditor table(environment.get_transaction(), *relation);
    if (const UserTypePointer& type = table.get_definition().user_type) types.push_back(type);
    CO_ASSIGN_OR_RETURN(const auto owned, co_await lock_owned_sequences(environment, table));
    for (const TableState& sequence : owned) sequences.emplace(sequence.entry.id, sequence);
    environment.get_transaction().drop_table(id);
  }
  for (const UserType* type : types)
    CO_RETURN_IF_ERROR(co_await drop_type_uses(environment, *type, is_cascading));
  co_return co_await drop_sequences(environment, sequences, is_cascading, nullptr);
}

Task<Status> drop_unused_sequences(Environment& environment, TableEditor& table, bool is_cascading,
                                   std::set<TableId> replaced) {
  CO_ASSIGN_OR_RETURN(const auto owned, co_await lock_owned_sequences(environment, table));
  const std::vector<ColumnDefinition>& columns = table.get_definition().columns;
  std::map<TableId, TableState> unused;
  for (const TableState& relation : owned) {
    const SequenceDefinition& sequence = *relation.version->definition->sequence;
    const auto column = std::ranges::find(columns, sequence.owning_column, &ColumnDefinition::id);
    if (column != columns.end() && !replaced.contains(relation.entry.id) &&
        (!sequence.is_identity || column->identity != IdentityKind::kNone))
      continue;
    unused.emplace(relation.entry.id, relation);
    std::erase(table.edit_definition().owned_sequences, relation.entry.id);
  }
  co_return co_await drop_sequences(environment, unused, is_cascading, &table);
}

Task<Status> rename_sequence_in_defaults(Environment& environment, const QualifiedName& old_name,
                                         const QualifiedName& new_name) {
  CO_RETURN_IF_ERROR(co_await lock_sequence_name(environment.context, old_name));
  const SequenceNames names{quote_qualified_name(old_name)};
  const DefaultChange rename = [&](const QualifiedName&, ColumnDefinition& column) {
    column.default_expression =
        replace_sequence_names(column.default_expression, [&](const std::string& name) {
          return names.contains(name) ? quote_qualified_name(new_name) : name;
        });
    return Status();
  };
  co_return co_await change_defaults(environment, names, rename, nullptr);
}

Task<Status> move_owned_sequences(Environment& environment, const TableEditor& table,
                                  TableEditor& parent) {
  CO_ASSIGN_OR_RETURN(const auto owned, co_await lock_owned_sequences(environment, table));
  for (const TableState& relation : owned) {
    TableEditor editor(environment.get_transaction(), relation);
    SequenceDefinition& sequence = editor.edit_definition().sequence.value();
    if (sequence.is_identity) continue;
    const std::size_t index = table.get_definition().get_column_index(sequence.owning_column);
    const ColumnDefinition& column = parent.get_definition().columns[index];
    const std::vector<std::string> names = list_sequence_names(column.default_expression);
    sequence.owning_table = {};
    sequence.owning_column = {};
    // pg_get_serial_sequence() must keep returning the sequence that the column uses.
    if (names.empty() || std::ranges::contains(names, quote_qualified_name(editor.get_name()))) {
      sequence.owning_table = parent.get_id();
      sequence.owning_column = column.id;
      std::vector<TableId>& ids = parent.edit_definition().owned_sequences;
      if (!std::ranges::contains(ids, editor.get_id())) ids.push_back(editor.get_id());
      if (const UserId owner = parent.get_definition().owner;
          owner != editor.get_definition().owner)
        transfer_ownership(editor.edit_definition(), owner);
    }
    editor.finish();
  }
  co_return Status();
}

Task<Status> set_owner_with_sequences(Environment& environment, TableEditor& relation,
                                      UserId owner) {
  const TableDefinition& definition = relation.get_definition();
  if (definition.owner == owner) co_return Status();
  if (definition.sequence && definition.sequence->owning_table != TableId()) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "cannot change owner of sequence \"{}\", which is linked to a table",
                         relation.get_name().name);
  }
  transfer_ownership(relation.edit_definition(), owner);
  CO_ASSIGN_OR_RETURN(const auto owned, co_await lock_owned_sequences(environment, relation));
  for (const TableState& sequence : owned) {
    TableEditor editor(environment.get_transaction(), sequence);
    transfer_ownership(editor.edit_definition(), owner);
    editor.finish();
  }
  co_return Status();
}

}  // namespace fenceline::ddl

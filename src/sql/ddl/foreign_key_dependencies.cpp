#include "sql/ddl/foreign_key_dependencies.h"

#include "sql/ddl/view_dependencies.h"
#include "sql/dialect/foreign_keys/reference_check.h"
#include "sql/query/name_resolution.h"
#include "sql/query/table_constraints.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

template <typename... Alternatives>
bool holds_one_of(const auto& node) {
  return (std::holds_alternative<Alternatives>(node) || ...);
}

bool changes_partitions(const AlterAction& action) {
  return holds_one_of<AddPartition, AttachPartition, DetachPartition, DropPartition,
                      TruncatePartition, ExchangePartition>(action);
}

/// Whether a new content of a partition has the rows of the former one.
bool keeps_rows(const Statement& statement) {
  if (const auto* alter = std::get_if<AlterTable>(&statement))
    return std::ranges::none_of(alter->actions, changes_partitions);
  return holds_one_of<CreateIndex, DropIndex, DropType, SetComment, ChangePrivileges>(statement);
}

/// Returns the partitions of `table` that have rows, and whose content `other` lacks.
TableVersion subtract_partitions(const TableVersion& table, const TableVersion* other) {
  const auto reads_other_value = [&](const ColumnDefinition& column) {
    const std::vector<ColumnDefinition>& others = other->definition->columns;
    const auto same = std::ranges::find(others, column.id, &ColumnDefinition::id);
    return same != others.end() && !are_identical(same->initial_value, column.initial_value);
  };
  // Equal contents then have different rows.
  if (other != nullptr && std::ranges::any_of(table.definition->columns, reads_other_value))
    other = nullptr;
  std::set<Checksum> contents;
  for (std::size_t index = 0; other != nullptr && index < other->partitions.size(); ++index)
    contents.insert(other->partitions.get_view(index).content.compute_identity());
  TableVersion difference{.definition = table.definition, .table_id = table.table_id};
  for (std::size_t index = 0; index < table.partitions.size(); ++index) {
    const ContentView content = table.partitions.get_view(index).content;
    if (!content.is_empty() && !contents.contains(content.compute_identity()))
      difference.partitions.add_partition(table.partitions[index]);
  }
  return difference;
}

/// Selects the rows that can refer to `removed`, which has a part of the referenced table.
ScanConstraints select_references(const ForeignKeyDefinition& key, const TableVersion& removed) {
  ScanConstraints constraints;
  constraints.add_not_null(key.columns.front());
  const auto column =
      std::ranges::find(key.referenced_columns, removed.definition->partition_column);
  if (column == key.referenced_columns.end() || removed.partitions.find_default())
    return constraints;
  KeyRange range = removed.partitions[0].bounds;
  for (std::size_t index = 1; index < removed.partitions.size() && range.upper; ++index) {
    const std::optional<EncodedKey> upper = removed.partitions[index].bounds.upper;
    range.upper = upper ? std::max(upper, range.upper) : std::nullopt;
  }
  constraints.intersect({key.columns[column - key.referenced_columns.begin()], {range}});
  return constraints;
}

/// The effects of one statement on the foreign keys.
class DependencyCheck {
 public:
  DependencyCheck(Environment& environment, const Statement& statement)
      : environment_(environment),
        context_(environment.context),
        statement_(statement),
        replaced_tables_(environment.get_transaction().take_replaced_tables()) {}

  Task<Status> check_tables() {
    const auto is_replaced = [&](TableId id) { return replaced_tables_.contains(id); };
    std::vector<TableId> tables;
    for (const TableEntry* entry : list_dependent_tables(context_)) {
      if (is_replaced(entry->id) || std::ranges::any_of(entry->referenced_tables, is_replaced))
        tables.push_back(entry->id);
    }
    for (const TableId id : tables) {
      CO_ASSIGN_OR_RETURN(const auto table, co_await load_table(id));
      if (!table) continue;
      for (const ForeignKeyDefinition& key : table->version->definition->foreign_keys) {
        if (is_replaced(id) || is_replaced(key.referenced_table))
          CO_RETURN_IF_ERROR(co_await check_key(*table, key));
      }
    }
    co_return check_deferred_events();
  }

 private:
  Task<Result<std::optional<TableState>>> load_table(TableId id) const {
    const TableEntry* entry = find_table_by_id(context_, id);
    if (entry == nullptr) co_return std::nullopt;
    CO_ASSIGN_OR_RETURN(auto version, co_await load_version(context_, *entry));
    co_return TableState{*entry, std::move(version)};
  }

  /// Returns null if the statement has created `table`.
  const TableVersion* find_former_version(const TableState& table) const {
    const auto former = replaced_tables_.find(table.entry.id);
    if (former == replaced_tables_.end()) return table.version.get();
    return former->second ? former->second->version.get() : nullptr;
  }

  /// A restore can give the ID of a column to an unrelated one.
  bool has_columns(const TableState& table, const std::vector<ColumnId>& ids) const {
    const std::vector<ColumnDefinition>& columns = table.version->definition->columns;
    return std::ranges::all_of(ids, [&](ColumnId id) {
      const auto column = std::ranges::find(columns, id, &ColumnDefinition::id);
      if (column == columns.end() || !holds_one_of<RestoreTable>(statement_))
        return column != columns.end();
      const ColumnDefinition& former = find_former_version(table)->definition->get_column(id);
      return column->name == former.name;
    });
  }

  bool has_retyped_column(const TableState& table, const std::vector<ColumnId>& ids) const {
    return replaced_tables_.contains(table.entry.id) && std::ranges::any_of(ids, [&](ColumnId id) {
             return environment_.retyped_columns.contains(id);
           });
  }

  Task<Status> check_key(const TableState& table, const ForeignKeyDefinition& key) {
    const TableVersion* former = find_former_version(table);
    const auto is_known = [&](const ForeignKeyDefinition& other) {
      return other.name == key.name && other.is_enforced == key.is_enforced &&
             other.has_same_condition(key);
    };
    if (former == nullptr || std::ranges::none_of(former->definition->foreign_keys, is_known))
      CO_RETURN_IF_ERROR(
          co_await lock_relation_by_id(context_, key.referenced_table, kNewReferenceLock));
    CO_ASSIGN_OR_RETURN(const auto referenced, co_await load_table(key.referenced_table));
    if (!referenced || !has_columns(table, key.columns) ||
        !has_columns(*referenced, key.referenced_columns) ||
        find_unique_key(*referenced->version->definition, key.referenced_columns) == nullptr) {
      co_return co_await drop_key(table.entry, key);
    }
    CO_RETURN_IF_ERROR(
        check_reference_types(key, *table.version->definition, *referenced->version->definition));
    if (holds_one_of<RestoreTable>(statement_))
      CO_RETURN_IF_ERROR(check_actions(*table.version->definition, key));
    if (!key.is_enforced) co_return Status();
    if (replaced_tables_.contains(table.entry.id))
      CO_RETURN_IF_ERROR(co_await check_installed_rows(table, key));
    if (!replaced_tables_.contains(key.referenced_table)) co_return Status();
    co_return co_await check_removed_rows(table.entry.id, key, *referenced);
  }

  Task<Status> drop_key(const TableEntry& entry, const ForeignKeyDefinition& key) {
    if (!has_cascade_option(statement_)) {
      co_return make_error(ErrorCode::kDependentObjectsStillExist,
                           "cannot remove a table, column or key on which constraint {} of table "
                           "{} depends; drop that constraint first",
                           key.name, entry.name.name);
    }
    CO_ASSIGN_OR_RETURN(const auto table, co_await lock_relation_by_id(context_, entry.id));
    if (!table) co_return Status();
    TableEditor editor = environment_.make_editor(*table);
    std::erase_if(editor.edit_definition().foreign_keys, [&](const ForeignKeyDefinition& other) {
      return other.name == key.name && other.has_same_condition(key);
    });
    editor.finish();
    environment_.notices.push_back(
        {.message =
             fmt::format("drop cascades to constraint {} on table {}", key.name, entry.name.name)});
    co_return Status();
  }

  /// Whether the statement has only moved rows between tables that all have `key` of `table`.
  bool moves_proven_rows(const TableState& table, const ForeignKeyDefinition& key) const {
    const auto* alter = std::get_if<AlterTable>(&statement_);
    const auto proves_key = [&](const std::optional<TableState>& source) {
      return !source ||
             proves_foreign_key(*source->version->definition, *table.version->definition, key);
    };
    return alter != nullptr && std::ranges::all_of(alter->actions, changes_partitions) &&
           !replaced_tables_.contains(key.referenced_table) &&
           context_.transaction->get_references().is_empty() &&
           std::ranges::all_of(std::views::values(replaced_tables_), proves_key);
  }

  Task<Status> check_installed_rows(const TableState& table,
                                    const ForeignKeyDefinition& key) const {
    if (moves_proven_rows(table, key)) co_return Status();
    const TableVersion* former = find_former_version(table);
    const auto is_proof = [&](const ForeignKeyDefinition& other) {
      return other.is_validated && other.has_same_condition(key);
    };
    const bool checks_all_rows =
        key.is_validated && (former == nullptr || has_retyped_column(table, key.columns) ||
                             std::ranges::none_of(former->definition->foreign_keys, is_proof));
    if (!checks_all_rows && keeps_rows(statement_)) co_return Status();
    const auto rows =
        checks_all_rows
            ? table.version
            : std::make_shared<const TableVersion>(subtract_partitions(*table.version, former));
    if (rows->partitions.size() == 0) co_return Status();
    ReferenceCheck check(context_, table.entry.id, key);
    co_return co_await check.validate_rows(rows, ScanConstraints());
  }

  Task<Status> check_removed_rows(TableId table, const ForeignKeyDefinition& key,
                                  const TableState& referenced) const {
    const TableVersion* former = find_former_version(referenced);
    if (former == nullptr ||
        (keeps_rows(statement_) && !has_retyped_column(referenced, key.referenced_columns)))
      co_return Status();
    const TableVersion removed = subtract_partitions(*former, referenced.version.get());
    if (removed.partitions.size() == 0) co_return Status();
    ReferenceCheck check(context_, table, key);
    CO_ASSIGN_OR_RETURN(const TableState rows, co_await check.read_referencing_table());
    Status status = co_await check.validate_rows(rows.version, select_references(key, removed));
    if (!status && status.error().code == ErrorCode::kForeignKeyViolation) {
      status.error().message = fmt::format(
          R"(removing rows of table "{}" violates foreign key constraint "{}" on table "{}")",
          referenced.entry.name.name, key.name, rows.entry.name.name);
    }
    co_return status;
  }

  Status check_deferred_events() const {
    if (holds_one_of<SetComment, ChangePrivileges>(statement_)) return {};
    Transaction& transaction = environment_.get_transaction();
    for (const auto& event : transaction.get_references().deferred.get_events()) {
      const auto table = transaction.get_write_set().find_version(event->referencing_table);
      if (replaced_tables_.contains(event->get_changed_table()) || !table ||
          !event->is_enforced_by(*table->definition)) {
        return make_error(ErrorCode::kObjectInUse,
                          "cannot {} because constraint \"{}\" has pending trigger events; run SET "
                          "CONSTRAINTS ALL IMMEDIATE first",
                          get_command_tag(statement_), event->foreign_key.name);
      }
    }
    return {};
  }

  Environment& environment_;
  StatementContext& context_;
  const Statement& statement_;
  const Transaction::ReplacedTables replaced_tables_;
};

}  // namespace

Task<Status> enforce_foreign_key_dependencies(Environment& environment,
                                              const Statement& statement) {
  DependencyCheck check(environment, statement);
  co_return co_await check.check_tables();
}

bool proves_foreign_key(const TableDefinition& source, const TableDefinition& target,
                        const ForeignKeyDefinition& key) {
  return std::ranges::any_of(source.foreign_keys, [&](ForeignKeyDefinition proof) {
    const std::vector<ColumnId> columns = std::exchange(proof.columns, key.columns);
    return proof.has_same_condition(key) &&
           source.get_column_names(columns) == target.get_column_names(key.columns) &&
           (proof.is_enforced || !key.is_enforced) && (proof.is_validated || !key.is_validated);
  });
}

Task<Result<std::vector<TruncateTarget>>> lock_truncate_targets(Environment& environment,
                                                                const TruncateTable& statement) {
  StatementContext& context = environment.context;
  std::vector<TruncateTarget> targets = statement.targets;
  std::set<TableId> whole_tables;
  std::vector<TableId> unvisited_tables;
  for (const TruncateTarget& target : targets) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    CO_ASSIGN_OR_RETURN(auto table,
                        co_await lock_parent_table(context, target.name, kTruncatePrivilege));
    if (!table) {
      CO_ASSIGN_OR_RETURN(table, co_await lock_table(context, target.name, kTruncatePrivilege));
      whole_tables.insert(table->entry.id);
    }
    unvisited_tables.push_back(table->entry.id);
  }
  while (!unvisited_tables.empty()) {
    CO_ASSIGN_OR_RETURN(const auto references,
                        co_await list_references(context, unvisited_tables.back()));
    unvisited_tables.pop_back();
    for (const TableReference& reference : references) {
      const TableId id = reference.referencing_table;
      if (!(reference.foreign_key.is_enforced || statement.is_cascading) ||
          !whole_tables.insert(id).second)
        continue;
      const TableEntry* entry = find_table_by_id(context, id);
      if (entry == nullptr) continue;
      const TableName name{entry->name.schema, entry->name.name};
      if (!statement.is_cascading) {
        co_return make_error(ErrorCode::kFeatureNotSupported,
                             "cannot truncate a table referenced in a foreign key constraint; "
                             "truncate table \"{}\" at the same time, or use CASCADE",
                             name.name);
      }
      CO_RETURN_IF_ERROR(co_await lock_table(context, name, kTruncatePrivilege));
      if (!resolves_to_table(context, name, id))
        co_return make_concurrent_update_error({name.schema, name.name});
      environment.notices.push_back(
          {.message = fmt::format("truncate cascades to table \"{}\"", name.name)});
      targets.push_back({name});
      unvisited_tables.push_back(id);
    }
  }
  co_return targets;
}

}  // namespace fenceline::ddl

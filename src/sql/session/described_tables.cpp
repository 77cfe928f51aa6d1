#include "sql/session/described_tables.h"

#include <algorithm>
#include <ranges>

#include "sql/copy/copy_input.h"
#include "sql/copy/copy_statement.h"
#include "sql/query/name_resolution.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

/// After this many further entries, those of earlier transactions are discarded.
constexpr std::size_t kMaxAddedCount = 64;

/// Whether `described` has another type than `committed` for the field of `copy` that fills
/// `column`. False for a column that `committed` lacks.
bool has_changed_type(const CopyStatement& copy, const TableDefinition& described,
                      const TableDefinition& committed, ColumnId column) {
  const auto actual = std::ranges::find(committed.columns, column, &ColumnDefinition::id);
  if (actual == committed.columns.end()) return false;
  const bool is_positional =
      copy.columns.empty() && described.columns.size() == committed.columns.size();
  const std::optional<std::size_t> index = is_positional
                                               ? committed.get_column_index(column)
                                               : described.find_column_index(actual->name);
  return index && described.columns[*index].type != actual->type;
}

/// Whether `plan` returns each column of `current` that has another type in `previous`.
bool returns_changed_columns(const QueryPlan& plan, const TableDefinition& previous,
                             const TableDefinition& current) {
  return std::ranges::all_of(current.columns, [&](const ColumnDefinition& column) {
    const std::optional<std::size_t> index = previous.find_column_index(column.name);
    return !index || previous.columns[*index].type == column.type ||
           std::ranges::contains(plan.get_result_columns(), ResultColumn{column.name, column.type});
  });
}

}  // namespace

void DescribedTables::record_plan(const QueryPlan& plan, const StatementContext& context) {
  const std::vector<std::string>& search_path = context.settings->search_path;
  for (const TableDependency& table : plan.get_table_dependencies()) {
    if (context.transaction &&
        context.transaction->get_write_set().has_changed_name_or_columns(table.id))
      continue;
    std::vector<Entry>& entries = entries_[table.name.name];
    const auto has_same_name = [&](const Entry& entry) {
      return entry.table.name == table.name && entry.search_path == search_path;
    };
    std::erase_if(entries, [&](const Entry& entry) {
      return entry.table.definition != table.definition &&
             (entry.is_reported || entry.transaction_number != transaction_number_) &&
             (entry.table.id == table.id || has_same_name(entry)) &&
             returns_changed_columns(plan, *entry.table.definition, *table.definition);
    });
    auto match = std::ranges::find_if(entries, [&](const Entry& entry) {
      return entry.table.id == table.id && has_same_name(entry) &&
             (entry.table.definition == table.definition ||
              entry.table.definition->columns == table.definition->columns);
    });
    if (match == entries.end()) {
      match = entries.insert(match, Entry{table, search_path});
      ++added_count_;
    }
    match->transaction_number = transaction_number_;
    match->is_reported = false;
  }
}

void DescribedTables::end_transaction(bool has_committed_ddl) {
  const bool is_full = added_count_ > kMaxAddedCount;
  if (std::exchange(has_reported_entry_, false) || has_committed_ddl || is_full) {
    absl::erase_if(entries_, [&](auto& group) {
      std::erase_if(group.second, [&](const Entry& entry) {
        return entry.is_reported || has_committed_ddl ||
               (is_full && entry.transaction_number != transaction_number_);
      });
      return group.second.empty();
    });
  }
  if (is_full) added_count_ = 0;
  ++transaction_number_;
}

auto DescribedTables::list_entries(const StatementContext& context, TableId table)
    -> std::vector<Entry*> {
  std::vector<Entry*> matches;
  for (Entry& entry : entries_ | std::views::values | std::views::join) {
    const TableName& name = entry.table.name;
    const bool has_same_schemas =
        !name.schema.empty() || entry.search_path == context.settings->search_path;
    if (entry.table.id == table || (has_same_schemas && resolves_to_table(context, name, table)))
      matches.push_back(&entry);
  }
  return matches;
}

Task<Status> DescribedTables::check_binary_copy(
    StatementContext context, const CopyStatement& copy, const TableState& table,
    std::shared_ptr<const TableDefinition> initial_definition) {
  // The client knows the changes of its own transaction, so compare with the committed definition,
  // which the lock keeps constant.
  const Transaction* writer = std::exchange(context.transaction, nullptr);
  const TableDefinition& current = *table.version->definition;
  std::shared_ptr<const TableDefinition> committed = table.version->definition;
  const bool is_altered = writer->get_write_set().has_changed_name_or_columns(table.entry.id);
  if (is_altered) {
    const TableEntry* entry = context.snapshot->find_table(table.entry.id);
    if (entry == nullptr) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    committed = version->definition;
  }
  if (is_altered || !initial_definition) initial_definition = committed;

  const std::vector<Entry*> entries = list_entries(context, table.entry.id);
  std::vector<const TableDefinition*> descriptions;
  for (const Entry* entry : entries) descriptions.push_back(entry->table.definition.get());
  if (is_altered ||
      !std::ranges::contains(entries, transaction_number_, &Entry::transaction_number))
    descriptions.push_back(initial_definition.get());

  CO_ASSIGN_OR_RETURN(const auto indexes, resolve_copy_columns(copy, current));
  const auto has_other_types = [&](const TableDefinition* described) {
    return described->columns != committed->columns &&
           std::ranges::any_of(indexes, [&](std::size_t index) {
             return has_changed_type(copy, *described, *committed, current.columns[index].id);
           });
  };
  // Rows with another number of fields fail in any case, but with an error that no client retries.
  const auto has_field_count = [&](const TableDefinition* described) {
    return !copy.columns.empty() || described->columns.size() == committed->columns.size();
  };
  if (std::ranges::none_of(descriptions, has_other_types) &&
      std::ranges::any_of(descriptions, has_field_count)) {
    co_return Status();
  }
  for (Entry* entry : entries) entry->is_reported = true;
  has_reported_entry_ = true;
  co_return make_error(ErrorCode::kSerializationFailure,
                       "a change of table \"{}\" has changed the column types of a binary COPY; "
                       "read the types again, and retry the transaction",
                       copy.table);
}

}  // namespace fenceline

#include "sql/query/restored_counters.h"

#include <algorithm>
#include <ranges>

#include "transaction/table_editor.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

const SequenceDefinition* find_sequence(const std::optional<TableState>& relation) {
  if (!relation || !relation->version->definition->sequence) return nullptr;
  return &*relation->version->definition->sequence;
}

/// The names of a table and of one of its columns.
using ColumnName = std::pair<QualifiedName, std::string>;

/// Returns the column that owns `sequence`, in the `state` of a table that `transaction` has
/// opened.
std::optional<ColumnName> find_owning_column(const Transaction& transaction,
                                             const SequenceDefinition& sequence,
                                             std::optional<TableState> OpenTable::* state) {
  const auto& tables = transaction.get_write_set().get_tables();
  const auto entry = tables.find(sequence.owning_table);
  if (entry == tables.end()) return std::nullopt;
  const std::optional<TableState>& table = entry->second.*state;
  if (!table) return std::nullopt;
  const auto& columns = table->version->definition->columns;
  const auto column = std::ranges::find(columns, sequence.owning_column, &ColumnDefinition::id);
  if (column == columns.end()) return std::nullopt;
  return ColumnName(table->entry.name, column->name);
}

/// A committed counter that the commit of a transaction replaces by that of `relation`.
struct Succession {
  SequenceDefinition former;
  TableId relation;
};

/// Omits the sequences whose values repeat anyway, because they cycle or have been reversed.
std::vector<Succession> list_successions(const Transaction& transaction) {
  const auto& tables = transaction.get_write_set().get_tables();
  std::multimap<TableId, const SequenceDefinition*> dropped_by_original_id;
  std::map<QualifiedName, const SequenceDefinition*> dropped_by_name;
  std::multimap<std::optional<ColumnName>, const SequenceDefinition*> dropped_by_column;
  for (const auto& [id, table] : tables) {
    const SequenceDefinition* former = find_sequence(table.base);
    if (former == nullptr || table.current) continue;
    dropped_by_original_id.emplace(former->original_id != TableId() ? former->original_id : id,
                                   former);
    dropped_by_name.emplace(table.base.value().entry.name, former);
    if (const auto column = find_owning_column(transaction, *former, &OpenTable::base))
      dropped_by_column.emplace(column, former);
  }
  std::vector<Succession> successions;
  for (const auto& [id, table] : tables) {
    const SequenceDefinition* sequence = find_sequence(table.current);
    // The transaction only uses a shared sequence, and may not change it.
    if (sequence == nullptr || table.shared) continue;
    const auto add_succession = [&](const SequenceDefinition* former) {
      if (former != nullptr && former->counter_id != sequence->counter_id && !former->is_cyclic &&
          (former->increment > 0) == (sequence->increment > 0))
        successions.push_back({*former, id});
    };
    add_succession(find_sequence(table.base));
    const auto namesake = dropped_by_name.find(table.current.value().entry.name);
    if (namesake != dropped_by_name.end()) add_succession(namesake->second);
    const auto [first, end] = dropped_by_original_id.equal_range(sequence->original_id);
    for (auto entry = first; entry != end; ++entry) add_succession(entry->second);
    const auto [first_owned, end_owned] = dropped_by_column.equal_range(
        find_owning_column(transaction, *sequence, &OpenTable::current));
    for (auto entry = first_owned; entry != end_owned; ++entry) add_succession(entry->second);
  }
  return successions;
}

TableState get_relation(const Transaction& transaction, TableId id) {
  return transaction.get_write_set().get_table(id).current.value();
}

/// The counter of `relation` has not been used.
Status set_first_value(Transaction& transaction, const TableState& relation, Int128 value) {
  if (value == relation.version->definition->sequence.value().first_value) return {};
  if (value != static_cast<std::int64_t>(value)) {
    return make_error(ErrorCode::kSequenceLimitExceeded,
                      "cannot restore sequence \"{}\": it has reached the limit of bigint",
                      relation.entry.name.name);
  }
  TableEditor editor(transaction, relation);
  editor.edit_definition().sequence.value().first_value = static_cast<std::int64_t>(value);
  editor.finish();
  return {};
}

}  // namespace

void RestoredCounters::begin_restore(SequenceAllocator& allocator) {
  if (!rewinds_) rewinds_ = allocator.watch_rewinds();
}

Status RestoredCounters::record_restore(Transaction& transaction, SequenceAllocator& allocator,
                                        const Catalog& catalog,
                                        const std::set<std::string>& earlier_ids) {
  for (const auto& [former, id] : list_successions(transaction)) {
    const TableState relation = get_relation(transaction, id);
    const SequenceDefinition& sequence = relation.version->definition->sequence.value();
    if (earlier_ids.contains(sequence.counter_id) || !check_initial_position(catalog, sequence))
      continue;
    // Only the values that other sessions take from now on can then fail the commit.
    const Int128 value = allocator.find_unused_value(former, sequence.first_value, *rewinds_);
    RETURN_IF_ERROR(set_first_value(transaction, relation, value));
    first_values_[sequence.counter_id] = static_cast<std::int64_t>(value);
  }
  return {};
}

void RestoredCounters::record_copy(const std::string& former_id, const std::string& copy_id) {
  if (const auto entry = first_values_.find(former_id); entry != first_values_.end())
    first_values_[copy_id] = entry->second;
}

Status RestoredCounters::limit_former_counters(Transaction& transaction,
                                               SequenceAllocator& allocator) {
  if (first_values_.empty()) return {};
  for (const auto& [former, id] : list_successions(transaction)) {
    const TableState relation = get_relation(transaction, id);
    const SequenceDefinition& sequence = relation.version->definition->sequence.value();
    const auto entry = first_values_.find(sequence.counter_id);
    if (entry == first_values_.end()) continue;
    std::int64_t& first_value = entry->second;
    const Int128 value = allocator.limit_counter(former, first_value, *rewinds_);
    limited_sequences_.push_back(former);
    if (value == first_value) continue;
    if (sequence.first_value != first_value || allocator.find_position(sequence)) {
      return make_error(ErrorCode::kSerializationFailure,
                        "another session has taken values of sequence \"{}\" that this transaction "
                        "has used after RESTORE; retry the transaction",
                        relation.entry.name.name);
    }
    RETURN_IF_ERROR(set_first_value(transaction, relation, value));
    first_value = static_cast<std::int64_t>(value);
  }
  return {};
}

void RestoredCounters::remove_limits(SequenceAllocator& allocator) {
  for (const SequenceDefinition& former : std::exchange(limited_sequences_, {}))
    allocator.remove_limit(former);
}

std::set<std::string> list_counter_ids(const Transaction& transaction) {
  std::set<std::string> ids;
  for (const OpenTable& table : transaction.get_write_set().get_tables() | std::views::values) {
    if (const SequenceDefinition* sequence = find_sequence(table.current))
      ids.insert(sequence->counter_id);
  }
  return ids;
}

}  // namespace fenceline

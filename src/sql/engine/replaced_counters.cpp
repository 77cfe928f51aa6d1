#include "sql/engine/replaced_counters.h"

#include <ranges>

#include "common/cryptography.h"
#include "transaction/table_editor.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

auto get_options(const SequenceDefinition& sequence) {
  return std::tie(sequence.type, sequence.start, sequence.increment, sequence.minimum,
                  sequence.maximum, sequence.cache_size, sequence.is_cyclic);
}

}  // namespace

void ReplacedCounters::find_altered_sequences(const Transaction& transaction) {
  const std::scoped_lock lock(mutex_);
  for (const OpenTable& table : transaction.get_write_set().get_tables() | std::views::values) {
    if (!table.base || !table.current) continue;
    const auto& committed = table.base->version->definition->sequence;
    const auto& altered = table.current->version->definition->sequence;
    if (committed && altered && committed->counter_id == altered->counter_id &&
        get_options(*committed) != get_options(*altered))
      committed_definitions_.emplace(altered->counter_id, *committed);
  }
}

bool ReplacedCounters::has_shared_counter(const NamedSequence& sequence) const {
  const std::scoped_lock lock(mutex_);
  return committed_definitions_.contains(sequence.definition.counter_id);
}

void ReplacedCounters::replace_counter(NamedSequence& sequence, std::int64_t first_value) {
  const std::scoped_lock lock(mutex_);
  SequenceDefinition& definition = sequence.definition;
  const auto shared = committed_definitions_.find(definition.counter_id);
  if (shared == committed_definitions_.end()) return;
  const SequenceDefinition& committed = shared->second;
  if (committed.increment > 0 ? first_value <= committed.maximum : first_value >= committed.minimum)
    return;
  const auto [entry, is_new] = replacements_.try_emplace(definition.counter_id, sequence);
  if (is_new) {
    entry->second.definition.counter_id = generate_random_bytes(definition.counter_id.size());
    entry->second.definition.first_value = first_value;
  }
  definition = entry->second.definition;
}

void ReplacedCounters::apply_replacement(NamedSequence& sequence) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = replacements_.find(sequence.definition.counter_id);
  if (entry != replacements_.end()) sequence.definition = entry->second.definition;
}

void ReplacedCounters::store_replacements(Transaction& transaction) {
  const std::scoped_lock lock(mutex_);
  const WriteSet& write_set = transaction.get_write_set();
  for (const auto& [shared_id, replacement] : replacements_) {
    // Other statements can run between the fetches of a cursor.
    if (!write_set.is_exclusive(replacement.id)) continue;
    const std::optional<TableState> state = write_set.get_table(replacement.id).current;
    if (!state || state->version->definition->sequence.value().counter_id != shared_id) continue;
    TableEditor editor(transaction, *state);
    SequenceDefinition& definition = editor.edit_definition().sequence.value();
    definition.counter_id = replacement.definition.counter_id;
    definition.first_value = replacement.definition.first_value;
    editor.finish();
  }
}

}  // namespace fenceline

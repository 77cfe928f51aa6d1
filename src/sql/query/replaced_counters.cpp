#include "sql/query/replaced_counters.h"

#include <algorithm>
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

/// Returns null unless `transaction` has locked the sequence `id`, and has not dropped it.
const SequenceDefinition* find_locked_sequence(const Transaction& transaction, TableId id) {
  const WriteSet& write_set = transaction.get_write_set();
  if (!write_set.is_exclusive(id)) return nullptr;
  const std::optional<TableState>& state = write_set.get_table(id).current;
  return state ? &state->version->definition->sequence.value() : nullptr;
}

}  // namespace

void ReplacedCounters::record_alteration(const std::string& former_id,
                                         const NamedSequence& sequence, bool is_copy) {
  const std::scoped_lock lock(mutex_);
  Replacement replacement{former_id, sequence.definition};
  std::vector<Replacement>& replacements = replacements_[sequence.id];
  if (is_copy) restored_counters.record_copy(former_id, sequence.definition.counter_id);
  if (is_copy && !replacements.empty()) replacement.origin = replacements.back().origin;
  replacements.push_back(std::move(replacement));
}

void ReplacedCounters::replace_counter(NamedSequence& sequence, std::int64_t first_value,
                                       const SequenceDefinition& committed) {
  const std::scoped_lock lock(mutex_);
  SequenceDefinition& definition = sequence.definition;
  std::string former_id =
      std::exchange(definition.counter_id, generate_random_bytes(definition.counter_id.size()));
  definition.first_value = first_value;
  replacements_[sequence.id].push_back({std::move(former_id), definition, committed, true});
}

std::optional<SequenceDefinition> ReplacedCounters::find_origin(
    const NamedSequence& sequence) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = replacements_.find(sequence.id);
  if (entry == replacements_.end()) return std::nullopt;
  const Replacement& newest = entry->second.back();
  return newest.definition.counter_id == sequence.definition.counter_id ? newest.origin
                                                                        : std::nullopt;
}

void ReplacedCounters::apply_replacements(NamedSequence& sequence) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = replacements_.find(sequence.id);
  if (entry == replacements_.end()) return;
  for (const Replacement& replacement : entry->second) {
    if (replacement.former_id == sequence.definition.counter_id)
      sequence.definition = replacement.definition;
  }
}

std::vector<SequenceDefinition> ReplacedCounters::list_counters(TableId id) const {
  const std::scoped_lock lock(mutex_);
  std::vector<SequenceDefinition> definitions;
  const auto entry = replacements_.find(id);
  if (entry == replacements_.end()) return definitions;
  for (const Replacement& replacement : entry->second) {
    definitions.push_back(replacement.definition);
    definitions.emplace_back(replacement.definition).counter_id = replacement.former_id;
  }
  return definitions;
}

void ReplacedCounters::store_replacements(Transaction& transaction) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, replacements] : replacements_) {
    const Replacement& newest = replacements.back();
    if (!newest.is_from_setval) continue;
    // Other statements can run between the fetches of a cursor.
    const SequenceDefinition* current = find_locked_sequence(transaction, id);
    if (current == nullptr || current->counter_id != newest.former_id) continue;
    TableEditor editor(transaction, transaction.get_write_set().get_table(id).current.value());
    SequenceDefinition& definition = editor.edit_definition().sequence.value();
    definition.counter_id = newest.definition.counter_id;
    definition.first_value = newest.definition.first_value;
    editor.finish();
  }
}

void ReplacedCounters::roll_back(Transaction& transaction) {
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [id, replacements] : replacements_) {
      const WriteSet& write_set = transaction.get_write_set();
      if (!write_set.is_exclusive(id)) replacements.clear();
      const SequenceDefinition* restored = find_locked_sequence(transaction, id);
      if (restored == nullptr) continue;
      auto undone = std::ranges::find(replacements, restored->counter_id, &Replacement::former_id);
      if (undone != replacements.end() && undone->is_from_setval &&
          get_options(undone->definition) == get_options(*restored))
        ++undone;
      replacements.erase(undone, replacements.end());
    }
    std::erase_if(replacements_, [](const auto& entry) { return entry.second.empty(); });
  }
  store_replacements(transaction);
}

std::map<std::string, SequenceDefinition> find_shared_counters(const Transaction& transaction) {
  std::map<std::string, SequenceDefinition> definitions;
  for (const OpenTable& table : transaction.get_write_set().get_tables() | std::views::values) {
    if (!table.base || !table.current) continue;
    const auto& committed = table.base->version->definition->sequence;
    const auto& altered = table.current->version->definition->sequence;
    if (committed && altered && committed->counter_id == altered->counter_id &&
        get_options(*committed) != get_options(*altered))
      definitions.emplace(altered->counter_id, *committed);
  }
  return definitions;
}

}  // namespace fenceline

#include "sql/query/discarded_counters.h"

#include <set>

#include "sql/query/replaced_counters.h"
#include "transaction/transaction.h"

namespace fenceline {

std::string make_discarded_counter_prefix(TableId sequence) {
  return fmt::format("discarded/{}/", sequence.value);
}

void record_discarded_counters(Transaction& transaction, const ReplacedCounters& counters,
                               SequenceAllocator& allocator) {
  for (const auto& [id, table] : transaction.get_write_set().get_tables()) {
    const std::vector<SequenceDefinition> definitions = counters.list_counters(id);
    if (definitions.empty()) continue;
    std::set<std::string> known_ids;
    for (const std::optional<TableState>& state : {table.base, table.current}) {
      if (state) known_ids.insert(state->version->definition->sequence.value().counter_id);
    }
    for (const SequenceDefinition& sequence : definitions) {
      if (!known_ids.insert(sequence.counter_id).second || !allocator.find_position(sequence))
        continue;
      transaction.get_recorder().record_rewind(
          {make_discarded_counter_prefix(id) + sequence.counter_id, sequence.first_value});
    }
  }
}

}  // namespace fenceline

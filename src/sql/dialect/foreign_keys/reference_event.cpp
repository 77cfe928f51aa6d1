#include "sql/dialect/foreign_keys/reference_event.h"

namespace fenceline {

ReferentialAction ReferenceEvent::get_action() const {
  if (kind == Kind::kNewReference) return ReferentialAction::kNoAction;
  return kind == Kind::kDeletedKey ? foreign_key.delete_action : foreign_key.update_action;
}

bool ReferenceEvent::is_enforced_by(const TableDefinition& definition) const {
  return std::ranges::any_of(definition.foreign_keys, [&](const ForeignKeyDefinition& key) {
    return key.is_enforced && key.name == foreign_key.name && key.has_same_condition(foreign_key);
  });
}

std::size_t ReferenceEvent::get_memory_size() const {
  std::size_t size = 2 * sizeof(*this) + keys.get_memory_size() + foreign_key.comment.size();
  for (const ColumnVector& column : key_changes) size += column.get_memory_size();
  return size;
}

}  // namespace fenceline

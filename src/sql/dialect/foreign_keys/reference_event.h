#pragma once

#include "sql/dialect/foreign_keys/key_set.h"

namespace fenceline {

/// The changes of one kind that one statement has made to the values of one foreign key.
struct ReferenceEvent {
  enum class Kind : std::uint8_t { kNewReference, kDeletedKey, kUpdatedKey };

  TableId get_changed_table() const {
    return kind == Kind::kNewReference ? referencing_table : foreign_key.referenced_table;
  }
  ReferentialAction get_action() const;
  /// Whether `key_changes` is filled.
  bool cascades_update() const {
    return kind == Kind::kUpdatedKey && get_action() == ReferentialAction::kCascade;
  }
  /// Whether `definition`, of the referencing table, still enforces the foreign key.
  bool is_enforced_by(const TableDefinition& definition) const;
  std::size_t get_memory_size() const;

  Kind kind = Kind::kNewReference;
  TableId referencing_table;
  ForeignKeyDefinition foreign_key;
  /// The new values of the referencing rows, or the old ones of the referenced rows.
  KeySet keys;
  /// The columns of the old keys, and then those of the new ones.
  std::vector<ColumnVector> key_changes;
  /// Whether a new row violates MATCH FULL.
  bool has_partial_null = false;
};

}  // namespace fenceline

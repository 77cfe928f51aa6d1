#pragma once

#include <absl/container/btree_set.h>

#include "transaction/spill_file.h"
#include "transaction/transaction.h"

namespace fenceline {

/// Encoded keys in bounded memory. Each chunk is sorted and distinct, and all but the last are on
/// disk.
class KeySet {
 public:
  bool is_empty() const { return get_chunk_count() == 0; }
  std::size_t get_chunk_count() const { return spilled_chunks_.size() + (keys_.empty() ? 0 : 1); }
  std::size_t get_memory_size() const { return memory_size_; }

  void add_key(const EncodedKey& key);
  /// Call it after each batch of keys. Errors: those of `SpillFile`.
  Task<Status> spill_if_full(Transaction& transaction);
  Task<Result<std::vector<EncodedKey>>> read_chunk(Transaction& transaction,
                                                   std::size_t index) const;

 private:
  Status spill_keys(const std::filesystem::path& directory);

  absl::btree_set<EncodedKey> keys_;
  std::size_t memory_size_ = 0;
  std::unique_ptr<SpillFile> file_;
  std::vector<SpilledChunk> spilled_chunks_;
};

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

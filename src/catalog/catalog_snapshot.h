#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "log/table_change.h"

namespace fenceline {

/// Its only row has the users, the schemas and their privileges.
inline const QualifiedName kSystemTableName{"fenceline", "system_definition"};
/// It has the positions of all sequences.
inline const QualifiedName kCounterTableName{"fenceline", "sequence_counters"};

/// Every table's entry at one position of the log. Immutable once shared.
class CatalogSnapshot {
 public:
  Lsn get_lsn() const { return lsn_; }
  /// Two snapshots of one server with equal results have the same names, definitions, partitions
  /// and privileges, so they differ only in rows.
  Lsn get_structure_lsn() const { return structure_lsn_; }

  /// Returns the table that has `name`, or that has an index of that name. Null if there is none.
  const TableEntry* find_relation(const QualifiedName& name) const { return by_name_.find(name); }
  const TableEntry* find_table(TableId id) const { return by_id_.find(id); }

  /// Sorted by ID.
  std::vector<const TableEntry*> list_tables() const;
  /// Returns the entries that have `referenced_tables`, in any order.
  std::vector<const TableEntry*> list_dependent_tables() const;
  /// Returns the tables that were created, changed or dropped since `earlier`. Skips the shards
  /// that both snapshots share.
  std::vector<TableId> list_changed_tables(const CatalogSnapshot& earlier) const;

  /// Returns the next snapshot, which shares all untouched shards with this one.
  CatalogSnapshot apply_changes(Lsn lsn, std::span<const TableChange> changes) const;

 private:
  template <typename Key>
  struct ShardedMap {
    using Shard = absl::flat_hash_map<Key, std::shared_ptr<const TableEntry>>;
    static constexpr std::size_t kShardCount = 128;

    static std::size_t get_shard_index(const Key& key) {
      return (absl::HashOf(key) >> 32) % kShardCount;
    }

    const TableEntry* find(const Key& key) const {
      const std::shared_ptr<Shard>& shard = shards[get_shard_index(key)];
      if (!shard) return nullptr;
      const auto entry = shard->find(key);
      return entry == shard->end() ? nullptr : entry->second.get();
    }

    std::vector<const TableEntry*> list_entries() const {
      std::vector<const TableEntry*> entries;
      for (const auto& shard : shards) {
        if (!shard) continue;
        for (const auto& [key, entry] : *shard) entries.push_back(entry.get());
      }
      return entries;
    }

    /// Copies the shard of `key` if it is still the one in `original`.
    Shard& edit_shard(const Key& key, const ShardedMap& original) {
      const std::size_t index = get_shard_index(key);
      if (shards[index] == original.shards[index]) {
        shards[index] =
            shards[index] ? std::make_shared<Shard>(*shards[index]) : std::make_shared<Shard>();
      }
      return *shards[index];
    }

    std::array<std::shared_ptr<Shard>, kShardCount> shards;
  };

  Lsn lsn_;
  Lsn structure_lsn_;
  ShardedMap<QualifiedName> by_name_;
  ShardedMap<TableId> by_id_;
  ShardedMap<TableId> dependents_;
};

/// The name of the table, and those of its indexes.
std::vector<QualifiedName> list_relation_names(const TableEntry& entry);

}  // namespace fenceline

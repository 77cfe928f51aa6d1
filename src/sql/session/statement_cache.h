#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/memory_budget.h"
#include "sql/session/prepared_statement.h"

namespace fenceline {

/// The most recently used statements of a session, by their text and requested parameter types.
class StatementCache {
 public:
  explicit StatementCache(std::size_t capacity) : capacity_(capacity) {}

  /// Returns null on a miss.
  std::shared_ptr<const PreparedStatement> find(std::string_view sql,
                                                std::span<const DataType> requested_types);

  /// Replaces an entry with the same key. Ignores a statement that would displace many others.
  /// Unless the cache is small, it admits one without parameters only when it recurs, which most
  /// literals never do.
  void insert(std::shared_ptr<const PreparedStatement> statement,
              std::vector<DataType> requested_types, std::size_t memory_size);

 private:
  struct Key {
    std::string_view sql;
    std::span<const DataType> types;

    bool operator==(const Key& other) const;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      for (const DataType& type : key.types) hash = Hash::combine(std::move(hash), type.id);
      return Hash::combine(std::move(hash), key.sql);
    }
  };

  struct Entry {
    Key get_key() const { return {statement->sql, requested_types}; }

    std::shared_ptr<const PreparedStatement> statement;
    std::vector<DataType> requested_types;
    std::size_t memory_size = 0;
  };

  void remove(std::list<Entry>::iterator entry);

  const std::size_t capacity_;
  std::size_t memory_size_ = 0;
  MemoryReservation memory_{"cached plans", MemoryPriority::kOptional};
  /// Hashes of recent statements that were not admitted, direct-mapped.
  std::array<std::uint32_t, 256> recent_hashes_{};
  /// The most recently used entry is first.
  std::list<Entry> entries_;
  absl::flat_hash_map<Key, std::list<Entry>::iterator> index_;
};

}  // namespace fenceline

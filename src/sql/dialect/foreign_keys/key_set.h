#pragma once

#include <absl/container/flat_hash_set.h>

#include "transaction/run_merger.h"
#include "transaction/transaction.h"

namespace fenceline {

/// Encoded keys in bounded memory. They are read in ascending order and without duplicates, so the
/// searches for all chunks together pass once over a table with that order. Errors: those of
/// `SpillFile`; kQueryCanceled.
class KeySet {
 public:
  std::size_t get_memory_size() const { return memory_size_; }

  void add_key(const EncodedKey& key);
  /// Call it after each batch of keys.
  Task<Status> spill_if_full(Transaction& transaction);
  /// Follows the last `add_key`, and precedes the calls below.
  Task<Status> finish_input(Transaction& transaction);

  bool is_empty() const { return get_chunk_count() == 0; }
  std::size_t get_chunk_count() const;
  Task<Result<std::vector<EncodedKey>>> read_chunk(Transaction& transaction,
                                                   std::size_t index) const;

 private:
  Task<Status> spill_keys(Transaction& transaction);
  /// Replaces the first runs with one at the end.
  Task<Status> merge_runs(Transaction& transaction);

  absl::flat_hash_set<EncodedKey> keys_;
  std::size_t memory_size_ = 0;
  std::unique_ptr<SpillFile> file_;
  /// After `finish_input`, none if `keys_` has all keys, and otherwise one.
  std::vector<SortedRun> runs_;
};

}  // namespace fenceline

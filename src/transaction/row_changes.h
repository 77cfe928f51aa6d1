#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "catalog/table_scan.h"
#include "transaction/external_sorter.h"
#include "transaction/key_changes.h"
#include "transaction/partition_directory.h"
#include "transaction/partition_loader.h"
#include "transaction/unique_check.h"

namespace fenceline {

/// A statement with more rows locks their partitions.
inline constexpr std::size_t kMaxKeyLockCount = 2000;

/// What the changes of a statement depend on.
enum class RowDependency : std::uint8_t { kNoTable, kOtherTables, kTargetTable };

/// Applies one statement's row changes to an open table. It enforces NOT NULL, the partition
/// bounds, the primary key and the unique indexes. Few rows become pending rows, under the locks of
/// their keys.
///
/// Otherwise it locks the partitions, as late as possible and in ascending order, and writes
/// blocks. Rows that exceed its buffer are written at once if they arrive in order, and are
/// otherwise sorted first. A *load*, which only inserts into one empty partition, goes through
/// `PartitionLoader` instead for as long as its rows are in order and memory suffices.
class RowChanges {
 public:
  /// A write would shift the row IDs, so with `may_delete` nothing is written before `finish`.
  RowChanges(Transaction& transaction, TableState table, bool may_delete,
             RowDependency dependency = RowDependency::kOtherTables);

  /// No row may be deleted twice. For an update, `replacement` is the index of the new row in the
  /// next call of `insert_rows`. Errors: kOutOfMemory.
  [[nodiscard]] Status delete_row(RowId row, std::optional<std::size_t> replacement = {});
  /// Makes `finish` also lock `row`, which stays unchanged, as for an update. Requires
  /// `may_delete`.
  void lock_row(RowId row);

  /// Declares that the new rows can have values of any partition of the table.
  void set_self_source() { has_self_source_ = true; }

  /// `rows` has every column of the table.
  Task<Status> insert_rows(RowBatch rows);

  /// Writes the remaining changes, and makes them visible to the transaction.
  Task<Status> finish();

 private:
  /// Returns false if the partitions are to be locked and written instead.
  Task<Result<bool>> choose_pending_rows();
  /// Returns the sorted indexes of the partitions of all changed and locked rows.
  std::vector<std::uint32_t> list_used_partitions() const;
  /// Precedes each write. Afterwards `version_` has the newest content of each partition so far.
  Task<Status> open_partitions();
  Status route_rows(const RowBatch& rows);
  /// Updates `move_sources_` for the buffered rows from `first_row`.
  void observe_moves(std::size_t first_row);
  /// Tells the history which partitions receive rows of others, and which lose all rows.
  void record_transfers();
  /// Updates `is_load_` and `is_ascending_` for the buffered rows from `first_row`.
  void observe_rows(std::size_t first_row);
  RowBuffer take_buffer();
  /// Passes the buffer to the loader if it is a whole chunk. Returns false if memory is too short
  /// for that size.
  Task<Result<bool>> continue_load();
  /// Ends the load, whether or not the loader has started. The buffer stays as it is.
  Task<Status> finish_load();
  Task<Status> load_sorted_rows();
  /// Writes the buffer, as the last chunk of the load if the loader has started.
  Task<Status> write_last_rows();
  /// Whether writing the buffer now rewrites little of what this statement has already written.
  Result<bool> check_buffer_order();
  Task<Status> write_sorted_rows();
  Task<Status> write_rows(RowBuffer rows);
  Task<Status> write_partition(std::size_t index, RowBuffer& rows, RowList row_list);
  /// Leaves few index segments in a partition that has mostly rows of this statement.
  Task<Status> compact_loaded_indexes();

  Transaction& transaction_;
  TableEntry entry_;
  TableVersion version_;
  PartitionDirectory directory_;
  const bool may_delete_;
  const RowDependency dependency_;
  /// The indexes of the partitions of all rows so far, and how many of them are open.
  absl::btree_set<std::uint32_t> partitions_;
  std::size_t open_partition_count_ = 0;
  /// Incomplete once they are too many for key locks.
  FoundRows found_rows_;
  bool has_self_source_ = false;
  /// For the next call of `insert_rows`: the index of each updated row, and its former partition.
  std::vector<std::pair<std::size_t, std::uint32_t>> former_partitions_;
  /// By the partition that updated rows have entered: the one that they left, unless it is several.
  std::map<std::uint32_t, std::optional<std::uint32_t>> move_sources_;
  /// Of `lock_row`.
  absl::btree_set<std::uint32_t> locked_partitions_;
  std::size_t locked_row_count_ = 0;
  std::optional<RowBuffer> buffer_;
  /// Ordinals by partition index. They are applied with the first write to their partition.
  std::map<std::size_t, std::vector<std::uint64_t>> deleted_rows_;
  std::size_t deleted_row_count_ = 0;
  MemoryReservation deletion_memory_{"the IDs of changed rows"};
  /// The last sort key that was written to each partition.
  absl::flat_hash_map<std::uint32_t, EncodedKey> last_keys_;
  std::optional<ExternalSorter> sorter_;
  UniqueCheck unique_check_;
  bool is_load_;
  /// The partition of the first row.
  std::optional<std::uint32_t> load_partition_;
  /// During a load, whether each key so far exceeds the previous one, and the last key.
  bool is_ascending_ = true;
  EncodedKey last_load_key_;
  std::size_t load_chunk_size_ = PartitionLoader::kMinChunkSize;
  std::optional<PartitionLoader> loader_;
  /// By partition index, for each partition that was written.
  std::map<std::size_t, std::uint64_t> inserted_row_counts_;
};

}  // namespace fenceline

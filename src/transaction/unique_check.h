#pragma once

#include <map>

#include "block_storage/writer_services.h"
#include "catalog/table_version.h"
#include "schema/column_vector.h"

/// Invariant: no two rows of a table version have equal values, none of them NULL, in the columns
/// of a unique index.
///
/// Those columns include the partition column, so such rows would share a partition. A writer
/// searches the content that it has written, and holds an exclusive lock on that partition or its
/// table, so no concurrent row can be missing from it. Pending rows use unique_changes.h instead.
/// See journal/constraints.md.
namespace fenceline {

/// Replaces `key` with the values in the columns `indexes` of `row`. Returns false if one is NULL.
bool encode_unique_key(EncodedKey& key, const RowBatch& batch, std::span<const std::size_t> indexes,
                       std::size_t row);

std::vector<std::size_t> get_column_indexes(const TableDefinition& definition,
                                            std::span<const ColumnId> columns);

/// By the result of `encode_unique_key`.
using UniqueKeyCounts = std::map<EncodedKey, std::size_t>;
/// The memory of one of its entries, without the bytes of the key.
inline constexpr std::size_t kKeyOverheadSize = 96;

/// Adds to each of `counts` the number of rows with that key. `columns` are the primary key or
/// those of an index.
Task<Status> count_stored_keys(WriterServices services, std::shared_ptr<const TableVersion> table,
                               std::span<const ColumnId> columns, UniqueKeyCounts& counts);

/// Reads the columns of `index` in all of `partition`. Errors: kUniqueViolation.
Task<Status> check_unique_partition(WriterServices services,
                                    std::shared_ptr<const TableVersion> table,
                                    const IndexDefinition& index, std::size_t partition);

/// Checks the unique indexes after the row changes of one statement.
class UniqueCheck {
 public:
  /// `rows` has every column of `definition`.
  void add_rows(const TableDefinition& definition, const RowBatch& rows);

  /// `table` has the added rows, whose number `inserted_row_counts` gives by partition index.
  /// Errors: kUniqueViolation.
  Task<Status> check_table(WriterServices services, const TableVersion& table,
                           const std::map<std::size_t, std::uint64_t>& inserted_row_counts);

 private:
  /// Beyond this size of `keys_`, the changed partitions are read whole.
  static constexpr std::size_t kMaxKeysSize = 16 << 20;

  /// By index name.
  std::map<std::string, UniqueKeyCounts> keys_;
  std::size_t keys_size_ = 0;
};

}  // namespace fenceline

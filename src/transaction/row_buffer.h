#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "block_storage/sorted_rows.h"
#include "common/memory_budget.h"
#include "schema/key_encoding.h"

namespace fenceline {

/// The memory for the rows that one statement writes: half of the server's budget, at most 1 GiB.
std::size_t get_write_memory_size();

struct PartitionRows {
  std::uint32_t partition = 0;
  std::vector<std::uint32_t> rows;
};

/// New rows of any of a table's partitions.
class RowBuffer {
 public:
  explicit RowBuffer(const TableDefinition& definition) : columns(make_empty_columns(definition)) {}

  std::size_t get_size() const;

  /// Reserves memory for the rows and for sorting them. Returns whether more rows may be added:
  /// the size is below `capacity`, and the server is not short of memory. Errors: kOutOfMemory.
  [[nodiscard]] Result<bool> reserve_memory(std::size_t capacity);
  /// For a full buffer that is processed while the next one fills. Returns false if the server is
  /// short of memory: the caller then keeps no other buffer in progress, to stay within its grant.
  bool make_memory_optional();

  /// Allocates for slightly more rows than `other` has, so that filling the buffer moves no value.
  void reserve_like(const RowBuffer& other);

  /// Returns the row numbers of each partition that has rows, both in ascending order.
  std::vector<PartitionRows> group_by_partition() const;

  /// Returns each row's partition index followed by its primary key. Rows without one are numbered
  /// from `first_row_number`, if that is given. Errors: those of `encode_primary_keys`.
  [[nodiscard]] Result<ColumnVector> encode_sort_keys(
      const TableDefinition& definition, std::optional<std::uint64_t> first_row_number) const;
  static void append_partition(EncodedKey& sort_key, std::uint32_t partition);
  static std::uint32_t decode_partition(std::string_view sort_key);

  std::vector<ColumnVector> columns;
  /// The partition index of each row.
  std::vector<std::uint32_t> partitions;

 private:
  static constexpr std::string_view kPurpose = "rows to be written";

  MemoryReservation required_memory_{kPurpose};
  MemoryReservation optional_memory_{kPurpose, MemoryPriority::kOptional};
};

}  // namespace fenceline

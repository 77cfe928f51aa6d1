#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/assertion.h"
#include "common/result.h"
#include "schema/data_type.h"
#include "schema/value.h"

namespace fenceline {

/// The values of one column. Only the vector of `physical_type` is used. A NULL occupies one
/// element, which is zero or empty. Codecs fill the vectors directly.
struct ColumnVector {
  explicit ColumnVector(PhysicalType type) : physical_type(type) {
    if (type == PhysicalType::kBytes) offsets.push_back(0);
  }

  std::size_t size() const;
  std::size_t get_memory_size() const;
  void reserve(std::size_t row_count);

  bool is_null(std::size_t row) const { return row < null_flags.size() && null_flags[row] != 0; }
  std::string_view get_bytes(std::size_t row) const {
    return {bytes.data() + offsets[row], offsets[row + 1] - offsets[row]};
  }
  Value get_value(std::size_t row) const;
  /// Starts loading the beginning of these rows into the processor's cache. For bytes, it has to
  /// await `offsets`.
  void prefetch_rows(std::size_t offset, std::size_t row_count) const;

  void append_null();
  void append_bytes(std::string_view value) {
    bytes.append(value);
    FENCELINE_ASSERT(bytes.size() <= std::numeric_limits<std::uint32_t>::max());
    offsets.push_back(static_cast<std::uint32_t>(bytes.size()));
  }
  void append_value(const Value& value);
  void append_range(const ColumnVector& source, std::size_t offset, std::size_t row_count);
  void append_rows(const ColumnVector& source, std::span<const std::uint32_t> rows);

  PhysicalType physical_type;
  std::vector<std::int64_t> integers;
  std::vector<Int128> wide_integers;
  std::vector<double> doubles;
  /// Value `row` is bytes[offsets[row], offsets[row + 1]). Producers keep `bytes` below 4 GiB.
  std::vector<std::uint32_t> offsets;
  std::string bytes;
  /// Nonzero for NULL. May be shorter than the column: the remaining rows are not NULL.
  std::vector<std::uint8_t> null_flags;
};

/// The rows [offset, offset + row_count) of shared columns. A result can therefore refer to a
/// cached row group without copying it.
struct RowBatch {
  /// The size of the whole columns, which the batch keeps in memory.
  std::size_t get_memory_size() const;

  std::vector<std::shared_ptr<const ColumnVector>> columns;
  std::size_t offset = 0;
  std::size_t row_count = 0;
};

/// Checks the bytes of text in one row, or in one column of a batch. The limit leaves room to merge
/// batches below the 4 GiB of `ColumnVector::offsets`. Errors: kProgramLimitExceeded.
[[nodiscard]] Status check_batch_size(std::size_t byte_count);

/// `columns` must have the same size and must not be empty.
RowBatch make_row_batch(std::vector<ColumnVector> columns);
/// Each row has one value for each of `types`.
RowBatch make_row_batch(std::span<const DataType> types, std::span<const std::vector<Value>> rows);

}  // namespace fenceline

#include "schema/column_vector.h"

#include <algorithm>
#include <utility>

namespace fenceline {
namespace {

/// Calls `function` with the member pointer of the vector that holds values of `type`.
template <typename Function>
void visit_fixed_width_member(PhysicalType type, Function function) {
  if (type == PhysicalType::kInteger) return function(&ColumnVector::integers);
  if (type == PhysicalType::kWideInteger) return function(&ColumnVector::wide_integers);
  function(&ColumnVector::doubles);
}

void prefetch_memory(const void* start, std::size_t size) {
  constexpr std::size_t kCacheLineSize = 64;
  // Beyond this, the processor recognises the sequential access.
  constexpr std::size_t kMaxPrefetchSize = 512;
  for (std::size_t offset = 0; offset < std::min(size + kCacheLineSize, kMaxPrefetchSize);
       offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(start) + std::min(offset, size));
  }
}

template <typename Container>
std::size_t get_allocated_size(const Container& container) {
  return container.capacity() * sizeof(typename Container::value_type);
}

}  // namespace

std::size_t ColumnVector::size() const {
  if (physical_type == PhysicalType::kBytes) return offsets.size() - 1;
  return integers.size() + wide_integers.size() + doubles.size();
}

std::size_t ColumnVector::get_memory_size() const {
  return sizeof(ColumnVector) + get_allocated_size(integers) + get_allocated_size(wide_integers) +
         get_allocated_size(doubles) + get_allocated_size(offsets) + get_allocated_size(bytes) +
         get_allocated_size(null_flags);
}

std::size_t RowBatch::get_memory_size() const {
  std::size_t size = 0;
  for (const auto& column : columns) size += column->get_memory_size();
  return size;
}

void ColumnVector::reserve(std::size_t row_count) {
  if (physical_type == PhysicalType::kBytes) return offsets.reserve(row_count + 1);
  visit_fixed_width_member(physical_type, [&](auto values) { (this->*values).reserve(row_count); });
}

Value ColumnVector::get_value(std::size_t row) const {
  if (is_null(row)) return Null();
  if (physical_type == PhysicalType::kBytes) return std::string(get_bytes(row));
  Value value;
  visit_fixed_width_member(physical_type, [&](auto values) { value = (this->*values)[row]; });
  return value;
}

void ColumnVector::prefetch_rows(std::size_t offset, std::size_t row_count) const {
  if (physical_type == PhysicalType::kBytes) {
    return prefetch_memory(bytes.data() + offsets[offset],
                           offsets[offset + row_count] - offsets[offset]);
  }
  visit_fixed_width_member(physical_type, [&]<typename T>(std::vector<T> ColumnVector::* values) {
    prefetch_memory((this->*values).data() + offset, row_count * sizeof(T));
  });
}

void ColumnVector::append_null() {
  null_flags.resize(size());
  null_flags.push_back(1);
  if (physical_type == PhysicalType::kBytes) return append_bytes("");
  visit_fixed_width_member(physical_type, [&](auto values) { (this->*values).emplace_back(); });
}

void ColumnVector::append_value(const Value& value) {
  if (fenceline::is_null(value)) return append_null();
  FENCELINE_ASSERT(value.index() == std::to_underlying(physical_type));
  if (physical_type == PhysicalType::kBytes) return append_bytes(std::get<std::string>(value));
  visit_fixed_width_member(physical_type, [&]<typename T>(std::vector<T> ColumnVector::* values) {
    (this->*values).push_back(std::get<T>(value));
  });
}

void ColumnVector::append_range(const ColumnVector& source, std::size_t offset,
                                std::size_t row_count) {
  FENCELINE_ASSERT(source.physical_type == physical_type && offset + row_count <= source.size());
  const std::size_t end = offset + row_count;
  if (offset < source.null_flags.size()) {
    null_flags.resize(size());
    null_flags.insert(null_flags.end(), source.null_flags.data() + offset,
                      source.null_flags.data() + std::min(end, source.null_flags.size()));
  }
  if (physical_type == PhysicalType::kBytes) {
    const auto shift = static_cast<std::uint32_t>(bytes.size()) - source.offsets[offset];
    bytes.append(source.bytes, source.offsets[offset],
                 source.offsets[end] - source.offsets[offset]);
    FENCELINE_ASSERT(bytes.size() <= std::numeric_limits<std::uint32_t>::max());
    for (std::size_t row = offset; row < end; ++row) {
      offsets.push_back(source.offsets[row + 1] + shift);
    }
    return;
  }
  visit_fixed_width_member(physical_type, [&](auto values) {
    const auto* first = (source.*values).data();
    (this->*values).insert((this->*values).end(), first + offset, first + end);
  });
}

void ColumnVector::append_rows(const ColumnVector& source, std::span<const std::uint32_t> rows) {
  FENCELINE_ASSERT(source.physical_type == physical_type);
  const std::size_t old_size = size();
  if (!source.null_flags.empty()) {
    null_flags.resize(old_size);
    for (const std::uint32_t row : rows) null_flags.push_back(source.is_null(row) ? 1 : 0);
  }
  if (physical_type == PhysicalType::kBytes) {
    for (const std::uint32_t row : rows) append_bytes(source.get_bytes(row));
    return;
  }
  visit_fixed_width_member(physical_type, [&](auto values) {
    (this->*values).resize(old_size + rows.size());
    std::ranges::transform(rows, (this->*values).data() + old_size,
                           [&](std::uint32_t row) { return (source.*values)[row]; });
  });
}

Status check_batch_size(std::size_t byte_count) {
  constexpr std::size_t kMaxBatchSize = std::size_t{1} << 30;
  if (byte_count <= kMaxBatchSize) return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "a row or a batch of values exceeds the maximum size of {} MiB",
                    kMaxBatchSize >> 20);
}

RowBatch make_row_batch(std::vector<ColumnVector> columns) {
  FENCELINE_ASSERT(!columns.empty());
  RowBatch batch{.row_count = columns.front().size()};
  batch.columns.reserve(columns.size());
  for (ColumnVector& column : columns) {
    FENCELINE_ASSERT(column.size() == batch.row_count);
    batch.columns.push_back(std::make_shared<const ColumnVector>(std::move(column)));
  }
  return batch;
}

RowBatch make_row_batch(std::span<const DataType> types, std::span<const std::vector<Value>> rows) {
  RowBatch batch{.row_count = rows.size()};
  for (std::size_t index = 0; index < types.size(); ++index) {
    ColumnVector column(types[index].get_physical_type());
    for (const std::vector<Value>& row : rows) column.append_value(row[index]);
    batch.columns.push_back(std::make_shared<const ColumnVector>(std::move(column)));
  }
  return batch;
}

}  // namespace fenceline

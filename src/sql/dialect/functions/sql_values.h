#pragma once

#include <bit>
#include <cstdint>
#include <duckdb/common/types/vector.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "schema/data_type.h"
#include "sql/dialect/duckdb_errors.h"
#include "sql/dialect/functions/calendar.h"

/// The C++ types that functions take and return, and how each is held in a DuckDB vector.
namespace fenceline::dialect {

/// The bound on the size of a string that a function builds.
inline constexpr std::size_t kMaxResultLength = std::size_t{64} << 20;

inline void check_result_length(std::size_t length) {
  if (length <= kMaxResultLength) return;
  throw_error(ErrorCode::kProgramLimitExceeded, "requested length {} exceeds {} bytes", length,
              kMaxResultLength);
}

struct Bytea {
  std::string bytes;
};

/// std::optional stands for a value that may be NULL.
template <typename T>
using Array = std::vector<std::optional<T>>;

inline void check_element_count(std::size_t count) {
  check_result_length(count * sizeof(std::int64_t));
}

/// Has the SQL type `kType`, and converts between T and its `Storage` in a vector with `load` and
/// `store`.
template <typename T>
struct SqlTraits;

template <typename T, TypeId Id, typename Stored = T>
struct FixedWidthTraits {
  static constexpr DataType kType{Id};
  using Storage = Stored;
  static T load(Storage value) { return std::bit_cast<T>(value); }
  static Storage store(T value, duckdb::Vector&) { return std::bit_cast<Storage>(value); }
};

// clang-format off
template <> struct SqlTraits<bool> : FixedWidthTraits<bool, TypeId::kBoolean> {};
template <> struct SqlTraits<std::int16_t> : FixedWidthTraits<std::int16_t, TypeId::kSmallint> {};
template <> struct SqlTraits<std::int32_t> : FixedWidthTraits<std::int32_t, TypeId::kInteger> {};
template <> struct SqlTraits<std::int64_t> : FixedWidthTraits<std::int64_t, TypeId::kBigint> {};
template <> struct SqlTraits<float> : FixedWidthTraits<float, TypeId::kReal> {};
template <> struct SqlTraits<double> : FixedWidthTraits<double, TypeId::kDouble> {};
template <> struct SqlTraits<Date> : FixedWidthTraits<Date, TypeId::kDate> {};
template <> struct SqlTraits<Time> : FixedWidthTraits<Time, TypeId::kTime> {};
template <> struct SqlTraits<Timestamp> : FixedWidthTraits<Timestamp, TypeId::kTimestamp> {};
template <> struct SqlTraits<TimestampTz> : FixedWidthTraits<TimestampTz, TypeId::kTimestampTz> {};
template <> struct SqlTraits<Interval> : FixedWidthTraits<Interval, TypeId::kInterval> {};
// clang-format on

template <TypeId Id>
struct StringTraits {
  static constexpr DataType kType{Id};
  using Storage = duckdb::string_t;
  static std::string_view load(const Storage& value) { return {value.GetData(), value.GetSize()}; }
  static Storage store(std::string_view value, duckdb::Vector& output) {
    check_result_length(value.size());
    return duckdb::StringVector::AddStringOrBlob(output, value.data(), value.size());
  }
};

template <>
struct SqlTraits<std::string_view> : StringTraits<TypeId::kText> {};
template <>
struct SqlTraits<std::string> : StringTraits<TypeId::kText> {};

template <>
struct SqlTraits<Bytea> : StringTraits<TypeId::kBytea> {
  static Bytea load(const Storage& value) { return {value.GetString()}; }
  static Storage store(const Bytea& value, duckdb::Vector& output) {
    return StringTraits::store(value.bytes, output);
  }
};

template <>
struct SqlTraits<DateUnit> : StringTraits<TypeId::kText> {
  static DateUnit load(const Storage& value) { return parse_date_unit(StringTraits::load(value)); }
};

template <>
struct SqlTraits<absl::TimeZone> : StringTraits<TypeId::kText> {
  static absl::TimeZone load(const Storage& value) {
    return parse_time_zone(StringTraits::load(value));
  }
};

template <typename T>
struct SqlTraits<std::optional<T>> {
  static constexpr DataType kType = SqlTraits<T>::kType;
};

template <typename T>
struct SqlTraits<Array<T>> {
  static constexpr DataType kType{.id = SqlTraits<T>::kType.id, .is_array = true};
};

/// Reads the rows of a vector in any format. Decodes a constant only once.
template <typename T>
class VectorReader {
 public:
  VectorReader(duckdb::Vector& input, std::size_t row_count) {
    input.ToUnifiedFormat(row_count, format_);
  }

  /// Whether `read` may be called for `row`.
  bool can_read(std::size_t row) const {
    return format_.validity.RowIsValid(format_.sel->get_index(row));
  }

  const T& read(std::size_t row) {
    const std::size_t index = format_.sel->get_index(row);
    if (index != std::exchange(value_index_, index)) {
      using Storage = SqlTraits<T>::Storage;
      value_ = SqlTraits<T>::load(reinterpret_cast<const Storage*>(format_.data)[index]);
    }
    return value_;
  }

 private:
  duckdb::UnifiedVectorFormat format_;
  T value_{};
  std::size_t value_index_ = SIZE_MAX;
};

template <typename T>
class VectorReader<std::optional<T>> {
 public:
  VectorReader(duckdb::Vector& input, std::size_t row_count) : values_(input, row_count) {}
  bool can_read(std::size_t) const { return true; }
  std::optional<T> read(std::size_t row) {
    if (!values_.can_read(row)) return std::nullopt;
    return values_.read(row);
  }

 private:
  VectorReader<T> values_;
};

template <>
struct SqlTraits<duckdb::list_entry_t> : FixedWidthTraits<duckdb::list_entry_t, TypeId::kUnknown> {
};

template <typename T>
class VectorReader<Array<T>> {
 public:
  VectorReader(duckdb::Vector& input, std::size_t row_count)
      : entries_(input, row_count),
        elements_(duckdb::ListVector::GetEntry(input), duckdb::ListVector::GetListSize(input)) {}
  bool can_read(std::size_t row) const { return entries_.can_read(row); }
  Array<T> read(std::size_t row) {
    const duckdb::list_entry_t entry = entries_.read(row);
    Array<T> array;
    for (std::size_t index = 0; index < entry.length; ++index) {
      array.push_back(elements_.read(entry.offset + index));
    }
    return array;
  }

 private:
  VectorReader<duckdb::list_entry_t> entries_;
  VectorReader<std::optional<T>> elements_;
};

/// `output` is flat.
template <typename T>
void write_value(duckdb::Vector& output, std::size_t row, const T& value) {
  duckdb::FlatVector::GetDataUnsafe<typename SqlTraits<T>::Storage>(output)[row] =
      SqlTraits<T>::store(value, output);
}

template <typename T>
void write_value(duckdb::Vector& output, std::size_t row, const std::optional<T>& value);

template <typename T>
void write_value(duckdb::Vector& output, std::size_t row, const Array<T>& array) {
  const std::size_t offset = duckdb::ListVector::GetListSize(output);
  check_element_count(offset + array.size());
  duckdb::ListVector::Reserve(output, offset + array.size());
  for (std::size_t index = 0; index < array.size(); ++index) {
    write_value(duckdb::ListVector::GetEntry(output), offset + index, array[index]);
  }
  duckdb::ListVector::SetListSize(output, offset + array.size());
  write_value(output, row, duckdb::list_entry_t(offset, array.size()));
}

template <typename T>
void write_value(duckdb::Vector& output, std::size_t row, const std::optional<T>& value) {
  if (value) return write_value(output, row, *value);
  duckdb::FlatVector::SetNull(output, row, true);
}

}  // namespace fenceline::dialect

#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "schema/data_type.h"
#include "sql/dialect/functions/calendar.h"
#include "sql/dialect/functions/scalar_kernel.h"
#include "sql/dialect/sql_exception.h"

/// The C++ types that functions take and return, and how each is held in a column.
namespace fenceline::dialect {

/// The bound on the size of a string that a function builds.
inline constexpr std::size_t kMaxResultLength = std::size_t{64} << 20;

inline void check_result_length(std::size_t length) {
  check_statement_limits();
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

/// Has the SQL type `kType`, and `load` and `store`, which access one index of a column.
template <typename T>
struct SqlTraits;

template <typename T, TypeId Id>
struct FixedWidthTraits {
  static constexpr DataType kType{Id};
  static T load(const InputColumn& input, std::size_t index) {
    T value;
    std::memcpy(&value, static_cast<const T*>(input.values) + index, sizeof(T));
    return value;
  }
  static void store(T value, OutputColumn& output, std::size_t row) {
    std::memcpy(static_cast<T*>(output.values) + row, &value, sizeof(T));
  }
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
  static std::string_view load(const InputColumn& input, std::size_t index) {
    return input.read_string(input.values, index);
  }
  static void store(std::string_view value, OutputColumn& output, std::size_t row) {
    check_result_length(value.size());
    output.set_string(row, value);
  }
};

template <>
struct SqlTraits<std::string_view> : StringTraits<TypeId::kText> {};
template <>
struct SqlTraits<std::string> : StringTraits<TypeId::kText> {};

template <>
struct SqlTraits<Bytea> : StringTraits<TypeId::kBytea> {
  static Bytea load(const InputColumn& input, std::size_t index) {
    return {std::string(StringTraits::load(input, index))};
  }
  static void store(const Bytea& value, OutputColumn& output, std::size_t row) {
    StringTraits::store(value.bytes, output, row);
  }
};

template <>
struct SqlTraits<DateUnit> : StringTraits<TypeId::kText> {
  static DateUnit load(const InputColumn& input, std::size_t index) {
    return parse_date_unit(StringTraits::load(input, index));
  }
};

template <>
struct SqlTraits<ZoneName> : StringTraits<TypeId::kText> {
  static ZoneName load(const InputColumn& input, std::size_t index) {
    return ZoneName(StringTraits::load(input, index));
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

/// Reads the rows of `input`, which must outlive it. Decodes a constant only once.
template <typename T>
class ColumnReader {
 public:
  explicit ColumnReader(const InputColumn& input) : input_(input) {}

  /// Whether `read` may be called for `row`.
  bool can_read(std::size_t row) const { return input_.has_value(row); }

  const T& read(std::size_t row) {
    const std::size_t index = input_.get_index(row);
    if (index != std::exchange(value_index_, index)) value_ = SqlTraits<T>::load(input_, index);
    return value_;
  }

 private:
  InputColumn input_;
  T value_{};
  std::size_t value_index_ = SIZE_MAX;
};

template <typename T>
class ColumnReader<std::optional<T>> {
 public:
  explicit ColumnReader(const InputColumn& input) : values_(input) {}
  bool can_read(std::size_t) const { return true; }
  std::optional<T> read(std::size_t row) {
    if (!values_.can_read(row)) return std::nullopt;
    return values_.read(row);
  }

 private:
  ColumnReader<T> values_;
};

template <>
struct SqlTraits<ArraySlice> : FixedWidthTraits<ArraySlice, TypeId::kUnknown> {};

template <typename T>
class ColumnReader<Array<T>> {
 public:
  explicit ColumnReader(const InputColumn& input) : slices_(input), elements_(*input.elements) {}
  bool can_read(std::size_t row) const { return slices_.can_read(row); }
  Array<T> read(std::size_t row) {
    const ArraySlice slice = slices_.read(row);
    Array<T> array;
    for (std::size_t index = 0; index < slice.length; ++index) {
      check_statement_limits();
      array.push_back(elements_.read(slice.offset + index));
    }
    return array;
  }

 private:
  ColumnReader<ArraySlice> slices_;
  ColumnReader<std::optional<T>> elements_;
};

template <typename T>
void write_value(OutputColumn& output, std::size_t row, const T& value) {
  SqlTraits<T>::store(value, output, row);
}

template <typename T>
void write_value(OutputColumn& output, std::size_t row, const std::optional<T>& value);

template <typename T>
void write_value(OutputColumn& output, std::size_t row, const Array<T>& array) {
  const auto [elements, offset] = output.allocate_array(row, array.size());
  for (std::size_t index = 0; index < array.size(); ++index)
    write_value(elements, offset + index, array[index]);
}

template <typename T>
void write_value(OutputColumn& output, std::size_t row, const std::optional<T>& value) {
  if (value) return write_value(output, row, *value);
  output.set_null(row);
}

}  // namespace fenceline::dialect

#include "schema/binary_format.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "common/byte_order.h"
#include "schema/array_text.h"
#include "schema/datetime_text.h"
#include "schema/inet_address.h"
#include "schema/interval_text.h"
#include "schema/number_text.h"
#include "schema/numeric_binary.h"
#include "schema/object_identifier.h"
#include "schema/pg_lsn.h"
#include "schema/text_format.h"

namespace fenceline {
namespace {

using enum TypeId;

const FormatOptions kUnusedOptions;
constexpr char kJsonbVersion = 1;

/// PostgreSQL counts from 2000-01-01.
constexpr std::int64_t kEpochOffsetDays = 10'957;
constexpr std::int64_t kEpochOffsetMicroseconds = kEpochOffsetDays * kMicrosecondsPerDay;

template <typename Wire>
char* write_integer(char* target, const DataType&, const ColumnVector& column, std::size_t row,
                    const FormatOptions&) {
  store_big_endian(target, static_cast<Wire>(column.integers[row]));
  return target + sizeof(Wire);
}

/// On the wire, the extreme values of `Wire` are the infinities.
template <typename Wire, std::int64_t kEpochOffset>
char* write_datetime(char* target, const DataType&, const ColumnVector& column, std::size_t row,
                     const FormatOptions&) {
  using Limits = std::numeric_limits<Wire>;
  const std::int64_t value = column.integers[row];
  store_big_endian(target, value >= Limits::max()    ? Limits::max()
                           : value <= -Limits::max() ? Limits::min()
                                                     : static_cast<Wire>(value - kEpochOffset));
  return target + sizeof(Wire);
}

char* write_decimal(char* target, const DataType& type, const ColumnVector& column, std::size_t row,
                    const FormatOptions&) {
  return write_decimal_binary(target, column.integers[row], type.scale);
}

template <typename Wire>
Result<Value> parse_datetime_binary(std::string_view bytes, std::int64_t epoch_offset,
                                    std::int64_t minimum, std::int64_t limit) {
  using Limits = std::numeric_limits<Wire>;
  const std::int64_t value = load_big_endian<Wire>(bytes.data());
  if (value == Limits::max()) return value;
  if (value == Limits::min()) return value + 1;
  if (value < minimum - epoch_offset || value >= limit - epoch_offset) {
    return make_error(ErrorCode::kDatetimeFieldOverflow, "date/time value={} is out of range",
                      value);
  }
  return value + epoch_offset;
}

std::unexpected<Error> make_binary_error(const DataType& type, std::string_view bytes) {
  return make_error(ErrorCode::kInvalidBinaryRepresentation,
                    "incorrect binary data format for type {}: size={}", type, bytes.size());
}

void append_scalar(std::string& output, const DataType& type, const ColumnVector& column,
                   std::size_t row) {
  if (const ValueWriter write = find_binary_writer(type)) {
    return append_written(
        output, [&](char* target) { return write(target, type, column, row, kUnusedOptions); });
  }
  switch (type.id) {
    case kChar:
      return output.push_back(column.get_bytes(row).empty() ? '\0' : column.get_bytes(row)[0]);
    case kReal:
      return append_big_endian(
          output, std::bit_cast<std::uint32_t>(static_cast<float>(column.doubles[row])));
    case kDouble:
      return append_big_endian(output, std::bit_cast<std::uint64_t>(column.doubles[row]));
    case kNumeric: {
      std::string text;
      append_text(text, type, column, row, {});
      return append_numeric_binary(output, text);
    }
    case kInterval: {
      const auto interval = std::bit_cast<Interval>(column.wide_integers[row]);
      append_big_endian(output, interval.microseconds);
      append_big_endian(output, interval.days);
      return append_big_endian(output, interval.months);
    }
    case kJsonb:
      output.append(1, kJsonbVersion).append(column.get_bytes(row));
      return;
    case kInet:
      output += parse_inet_text(column.get_bytes(row)).value().encode_binary();
      return;
    case kPgLsn:
      return append_big_endian(output, decode_pg_lsn(column.get_bytes(row)));
    default:
      if (is_oid_alias(type))
        return append_big_endian(output, get_alias_oid(column.get_bytes(row)));
      output.append(column.get_bytes(row));
  }
}

Status append_array(std::string& output, DataType type, std::string_view text,
                    std::int32_t lower_bound = 1) {
  type.is_array = false;
  ASSIGN_OR_RETURN(const std::vector<ArrayElement> elements, split_array_text(text));
  append_big_endian<std::int32_t>(output, elements.empty() ? 0 : 1);
  append_big_endian<std::int32_t>(output, std::ranges::contains(elements, ArrayElement()) ? 1 : 0);
  append_big_endian(output, get_type_oid(type));
  if (elements.empty()) return {};
  append_big_endian(output, static_cast<std::int32_t>(elements.size()));
  append_big_endian(output, lower_bound);
  for (const ArrayElement& element : elements) {
    std::string bytes;
    if (element) {
      ColumnVector column(type.get_physical_type());
      RETURN_IF_ERROR(append_parsed_text(column, type, *element, {}));
      RETURN_IF_ERROR(append_binary(bytes, type, column, 0));
    }
    append_big_endian(output, element ? static_cast<std::int32_t>(bytes.size()) : -1);
    output += bytes;
  }
  return {};
}

Result<Value> parse_array(const DataType& type, std::string_view bytes) {
  const DataType element_type = get_element_type(type);
  std::string_view rest = bytes;
  bool is_truncated = false;
  const auto consume_word = [&]() -> std::int32_t {
    is_truncated |= rest.size() < sizeof(std::int32_t);
    if (is_truncated) return 0;
    const auto word = load_big_endian<std::int32_t>(rest.data());
    rest.remove_prefix(sizeof(word));
    return word;
  };
  const std::int32_t dimension_count = consume_word();
  consume_word();  // Whether any element is NULL.
  const auto element_oid = static_cast<std::uint32_t>(consume_word());
  const std::int32_t element_count = dimension_count == 1 ? consume_word() : 0;
  if (dimension_count > 1 || (dimension_count == 1 && consume_word() != 1 && !is_truncated)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "only one-dimensional arrays with lower bound 1 are supported");
  }
  std::vector<ArrayElement> elements;
  for (std::int32_t index = 0; index < element_count && !is_truncated; ++index) {
    const std::int32_t size = consume_word();
    ArrayElement& element = elements.emplace_back();
    if (size == -1) continue;
    if (is_truncated || size < 0 || size > std::ssize(rest)) return make_binary_error(type, bytes);
    const std::string_view element_bytes = rest.substr(0, static_cast<std::size_t>(size));
    ASSIGN_OR_RETURN(const Value value, parse_binary(element_type, element_bytes));
    element = format_text(element_type, value, {});
    rest.remove_prefix(element_bytes.size());
  }
  // As in PostgreSQL, an OID that a database has assigned says nothing about the type.
  const Oid expected_oid = get_type_oid(element_type);
  const bool has_other_type =
      element_oid != expected_oid && std::max(element_oid, expected_oid) < kFirstAssignedOid;
  if (is_truncated || !rest.empty() || has_other_type || dimension_count < 0 || element_count < 0) {
    return make_binary_error(type, bytes);
  }
  return join_array_text(elements);
}

}  // namespace

std::uint32_t get_binary_format_oid(const DataType& type) {
  const bool is_string =
      !type.is_array && std::ranges::contains(std::array{kVarchar, kBpchar, kName, kEnum}, type.id);
  return is_string ? std::to_underlying(kText) : get_type_oid(type);
}

ValueWriter find_binary_writer(const DataType& type) {
  switch (type.is_array ? kText : type.id) {
    case kBoolean:
      return write_integer<std::int8_t>;
    case kSmallint:
      return write_integer<std::int16_t>;
    case kInteger:
    case kOid:
      return write_integer<std::int32_t>;
    case kBigint:
    case kTime:
      return write_integer<std::int64_t>;
    case kNumeric:
      return type.get_physical_type() == PhysicalType::kInteger ? write_decimal : nullptr;
    case kDate:
      return write_datetime<std::int32_t, kEpochOffsetDays>;
    case kTimestamp:
    case kTimestampTz:
      return write_datetime<std::int64_t, kEpochOffsetMicroseconds>;
    default:
      return nullptr;
  }
}

Status append_binary(std::string& output, const DataType& type, const ColumnVector& column,
                     std::size_t row) {
  if (type.is_array) return append_array(output, type, column.get_bytes(row));
  if (type.id == kInt2Vector || type.id == kOidVector) {
    std::string text = fmt::format("{{{}}}", column.get_bytes(row));
    std::ranges::replace(text, ' ', ',');
    return append_array(output, {type.id == kOidVector ? kOid : kSmallint}, text,
                        /*lower_bound=*/0);
  }
  append_scalar(output, type, column, row);
  return {};
}

Status append_parsed_binary(ColumnVector& column, const DataType& type, std::string_view bytes) {
  // The most frequent types need no `Value`.
  const TypeId id = type.is_array ? kUnknown : type.id;
  if (is_text_type(id)) return append_parsed_text(column, type, bytes, kUnusedOptions);
  if (id == kBigint && bytes.size() == sizeof(std::int64_t)) {
    column.integers.push_back(load_big_endian<std::int64_t>(bytes.data()));
    return {};
  }
  if (id == kInteger && bytes.size() == sizeof(std::int32_t)) {
    column.integers.push_back(load_big_endian<std::int32_t>(bytes.data()));
    return {};
  }
  if (id == kNumeric && type.precision != 0) {
    if (const std::optional<Int128> value =
            read_decimal_binary(bytes, type.precision, type.scale)) {
      column.physical_type == PhysicalType::kInteger
          ? column.integers.push_back(static_cast<std::int64_t>(*value))
          : column.wide_integers.push_back(*value);
      return {};
    }
  }
  return parse_binary(type, bytes).transform([&](const Value& value) {
    column.append_value(value);
  });
}

Status append_binary_field(std::string& output, const DataType& type, const ColumnVector& column,
                           std::size_t row) {
  append_big_endian(output, std::int32_t{-1});
  if (column.is_null(row)) return {};
  const std::size_t start = output.size();
  RETURN_IF_ERROR(append_binary(output, type, column, row));
  store_big_endian(&output[start - sizeof(std::int32_t)],
                   static_cast<std::int32_t>(output.size() - start));
  return {};
}

Result<Value> parse_binary(const DataType& type, std::string_view bytes) {
  if (is_catalog_type(type))
    return make_error(ErrorCode::kFeatureNotSupported, "input of type {} is not supported", type);
  if (type.is_array) return parse_array(type, bytes);
  const std::int16_t size = describe_type(type.id).size;
  if (size > 0 && type.id != kName && type.id != kEnum && size != std::ssize(bytes)) {
    return make_binary_error(type, bytes);
  }
  const char* data = bytes.data();
  switch (type.id) {
    case kJsonb:
      if (!bytes.starts_with(kJsonbVersion)) return make_binary_error(type, bytes);
      return parse_text(type, bytes.substr(1), {});
    case kInet:
      return parse_inet_binary(bytes).transform(&InetAddress::format_text);
    case kPgLsn:
      return encode_pg_lsn(load_big_endian<std::uint64_t>(data));
    case kBoolean:
      return std::int64_t{data[0] != 0};
    case kSmallint:
      return std::int64_t{load_big_endian<std::int16_t>(data)};
    case kInteger:
      return std::int64_t{load_big_endian<std::int32_t>(data)};
    case kOid:
      return std::int64_t{load_big_endian<std::uint32_t>(data)};
    case kBigint:
      return load_big_endian<std::int64_t>(data);
    case kReal:
      return double{std::bit_cast<float>(load_big_endian<std::uint32_t>(data))};
    case kDouble:
      return std::bit_cast<double>(load_big_endian<std::uint64_t>(data));
    case kNumeric:
      return parse_numeric_binary(bytes).and_then(
          [&](const std::string& text) { return parse_text(type, text, {}); });
    case kDate:
      return parse_datetime_binary<std::int32_t>(bytes, kEpochOffsetDays, kMinimumDate, kDateLimit);
    case kTimestamp:
    case kTimestampTz:
      return parse_datetime_binary<std::int64_t>(bytes, kEpochOffsetMicroseconds, kMinimumTimestamp,
                                                 kTimestampLimit);
    case kTime: {
      const auto time = load_big_endian<std::int64_t>(data);
      if (time < 0 || time > kMicrosecondsPerDay) return make_binary_error(type, bytes);
      return time;
    }
    case kInterval: {
      const Interval interval{load_big_endian<std::int32_t>(data + 12),
                              load_big_endian<std::int32_t>(data + 8),
                              load_big_endian<std::int64_t>(data)};
      if (is_infinite(interval)) return parse_text(type, "infinity", {});
      return std::bit_cast<Int128>(interval);
    }
    case kBytea:
    case kUuid:
      return std::string(bytes);
    case kChar:
      return parse_text(type, data[0] == '\0' ? "" : bytes, {});
    default:
      return parse_text(type, bytes, {});
  }
}

}  // namespace fenceline

#include "schema/text_format.h"

#include <absl/strings/ascii.h>

#include <bit>

#include "common/allocation_guard.h"
#include "common/utf8.h"
#include "schema/array_text.h"
#include "schema/datetime_text.h"
#include "schema/enum_labels.h"
#include "schema/inet_address.h"
#include "schema/interval_text.h"
#include "schema/json_text.h"
#include "schema/number_text.h"
#include "schema/object_identifier.h"
#include "schema/pg_lsn.h"
#include "schema/string_text.h"
#include "schema/table_definition.h"

namespace fenceline {
namespace {

using enum TypeId;

Result<std::int64_t> parse_boolean(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text));
  const auto abbreviates = [&](std::string_view name) {
    return !word.empty() && word != "o" && name.starts_with(word);
  };
  if (abbreviates("true") || abbreviates("yes") || abbreviates("on") || word == "1") return 1;
  if (abbreviates("false") || abbreviates("no") || abbreviates("off") || word == "0") return 0;
  return make_input_syntax_error(kBoolean, text);
}

Result<std::string> normalize_array_text(DataType type, std::string_view text,
                                         const FormatOptions& options) {
  type.is_array = false;
  ASSIGN_OR_RETURN(std::vector<ArrayElement> elements, split_array_text(text));
  // A number such as 1e131000 is far longer than its input.
  std::size_t size = 0;
  for (ArrayElement& element : elements) {
    if (!element) continue;
    ASSIGN_OR_RETURN(const Value value, parse_text(type, *element, options));
    element = format_text(type, value, options);
    RETURN_IF_ERROR(check_batch_size(size += element->size()));
    RETURN_IF_ERROR(check_allocation());
  }
  RETURN_IF_ERROR(check_allocation(2 * size));
  return join_array_text(elements);
}

Result<std::string> parse_padded_string(const DataType& type, std::string_view text) {
  ASSIGN_OR_RETURN(text, parse_string(type, text));
  return std::string(text).append(
      std::max<std::int64_t>(type.max_length - count_characters(text), 0), ' ');
}

Result<std::string_view> parse_enum_label(const DataType& type, std::string_view text) {
  RETURN_IF_ERROR(validate_text(text));
  if (type.enum_type == nullptr || std::ranges::contains(type.enum_type->labels, text)) return text;
  return make_enum_label_error(type.enum_type->name.name, text);
}

/// Parses `text`, and passes the physical value to `consume`. Serves columns and single values.
template <typename Consume>
Status parse_and_consume(const DataType& type, std::string_view text, const FormatOptions& options,
                         Consume consume) {
  if (type.is_array) return normalize_array_text(type, text, options).transform(consume);
  switch (type.id) {
    case kBoolean:
      return parse_boolean(text).transform(consume);
    case kSmallint:
    case kInteger:
    case kBigint:
    case kOid:
      return parse_integer(type.id, text).transform(consume);
    case kReal:
    case kDouble:
      return parse_float(type.id, text).transform(consume);
    case kNumeric:
      if (type.precision == 0) return normalize_numeric_text(text).transform(consume);
      return parse_decimal(text, type.precision, type.scale).transform([&](Int128 value) {
        if (type.precision > kMaxIntegerPrecision) return consume(value);
        consume(static_cast<std::int64_t>(value));
      });
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return parse_datetime(type.id, text, options).transform(consume);
    case kInterval:
      return parse_interval(text).transform(
          [&](const Interval& interval) { consume(std::bit_cast<Int128>(interval)); });
    case kBytea:
      return parse_bytea(text).transform(consume);
    case kUuid:
      return parse_uuid(text).transform(consume);
    case kBpchar:
      return parse_padded_string(type, text).transform(consume);
    case kEnum:
      return parse_enum_label(type, text).transform(consume);
    case kJson:
      return validate_json_text(text).transform([&] { consume(text); });
    case kJsonb:
      return normalize_jsonb_text(text).transform(consume);
    case kInet:
      return parse_inet_text(text).transform(&InetAddress::format_text).transform(consume);
    case kPgLsn:
      return parse_pg_lsn(text).transform(consume);
    default:
      if (is_catalog_type(type))
        return make_error(ErrorCode::kFeatureNotSupported, "input of type {} is not supported",
                          type);
      return parse_string(type, text).transform(consume);
  }
}

char* write_boolean_text(char* target, std::int64_t value) {
  *target = value != 0 ? 't' : 'f';
  return target + 1;
}

template <auto kWrite>
char* write_integer_value(char* target, const DataType&, const ColumnVector& column,
                          std::size_t row, const FormatOptions&) {
  return kWrite(target, column.integers[row]);
}

char* write_decimal_value(char* target, const DataType& type, const ColumnVector& column,
                          std::size_t row, const FormatOptions&) {
  const bool is_wide = type.precision > kMaxIntegerPrecision;
  return write_decimal_text(target, is_wide ? column.wide_integers[row] : column.integers[row],
                            type.scale);
}

char* write_timestamp_value(char* target, const DataType& type, const ColumnVector& column,
                            std::size_t row, const FormatOptions& options) {
  return write_timestamp_text(target, column.integers[row],
                              type.id == kTimestampTz ? &options.time_zone : nullptr);
}

}  // namespace

ValueWriter find_text_writer(const DataType& type) {
  switch (type.is_array ? kText : type.id) {
    case kBoolean:
      return write_integer_value<write_boolean_text>;
    case kSmallint:
    case kInteger:
    case kBigint:
    case kOid:
      return write_integer_value<write_integer_text>;
    case kNumeric:
      return type.precision == 0 ? nullptr : write_decimal_value;
    case kDate:
      return write_integer_value<write_date_text>;
    case kTime:
      return write_integer_value<write_time_text>;
    case kTimestamp:
    case kTimestampTz:
      return write_timestamp_value;
    default:
      return nullptr;
  }
}

void append_text(std::string& output, const DataType& type, const ColumnVector& column,
                 std::size_t row, const FormatOptions& options) {
  if (const ValueWriter write = find_text_writer(type)) {
    return append_written(output,
                          [&](char* target) { return write(target, type, column, row, options); });
  }
  if (type.is_array && (type.id == kTimestampTz || type.id == kInterval)) {
    // The elements may be held in another time zone or style than that of the session.
    output += normalize_array_text(type, column.get_bytes(row), options)
                  .value_or(std::string(column.get_bytes(row)));
    return;
  }
  switch (type.is_array ? kText : type.id) {
    case kReal:
    case kDouble:
      return append_float_text(output, type.id, column.doubles[row]);
    case kInterval:
      return (options.interval_style == IntervalStyle::kIso8601 ? append_iso_interval_text
                                                                : append_interval_text)(
          output, std::bit_cast<Interval>(column.wide_integers[row]));
    case kBytea:
      return append_bytea_text(output, column.get_bytes(row));
    case kUuid:
      return append_uuid_text(output, column.get_bytes(row));
    default:
      break;
  }
  if (type.id == kPgLsn && !type.is_array) return append_pg_lsn_text(output, column.get_bytes(row));
  output.append(is_oid_alias(type) ? get_alias_text(column.get_bytes(row)) : column.get_bytes(row));
}

std::string format_text(const DataType& type, const Value& value, const FormatOptions& options) {
  ColumnVector column(type.get_physical_type());
  column.append_value(value);
  std::string text;
  append_text(text, type, column, 0, options);
  return text;
}

Status append_parsed_text(ColumnVector& column, const DataType& type, std::string_view text,
                          const FormatOptions& options) {
  return parse_and_consume(type, text, options, [&]<typename T>(const T& value) {
    if constexpr (std::is_same_v<T, std::int64_t>) {
      column.integers.push_back(value);
    } else if constexpr (std::is_same_v<T, Int128>) {
      column.wide_integers.push_back(value);
    } else if constexpr (std::is_same_v<T, double>) {
      column.doubles.push_back(value);
    } else {
      column.append_bytes(value);
    }
  });
}

Result<Value> parse_text(const DataType& type, std::string_view text,
                         const FormatOptions& options) {
  Value result;
  RETURN_IF_ERROR(parse_and_consume(type, text, options, [&]<typename T>(const T& value) {
    if constexpr (std::is_same_v<T, std::string_view>) {
      result = std::string(value);
    } else {
      result = value;
    }
  }));
  return result;
}

}  // namespace fenceline

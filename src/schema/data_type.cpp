#include "schema/data_type.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "common/assertion.h"
#include "schema/table_definition.h"

namespace fenceline {
namespace {

using enum TypeId;

constexpr auto kTypeDescriptions = std::to_array<TypeDescription>({
    {kBoolean, 1000, "bool", "boolean", 1},
    {kBytea, 1001, "bytea", "bytea", -1},
    {kChar, 1002, "char", "\"char\"", 1},
    {kName, 1003, "name", "name", 64},
    {kBigint, 1016, "int8", "bigint", 8},
    {kSmallint, 1005, "int2", "smallint", 2},
    {kInteger, 1007, "int4", "integer", 4},
    {kText, 1009, "text", "text", -1},
    {kOid, 1028, "oid", "oid", 4},
    {kJson, 199, "json", "json", -1},
    {kJsonb, 3807, "jsonb", "jsonb", -1},
    {kInet, 1041, "inet", "inet", -1},
    {kReal, 1021, "float4", "real", 4},
    {kDouble, 1022, "float8", "double precision", 8},
    {kUnknown, 0, "unknown", "unknown", -2},
    {kBpchar, 1014, "bpchar", "character", -1},
    {kVarchar, 1015, "varchar", "character varying", -1},
    {kDate, 1182, "date", "date", 4},
    {kTime, 1183, "time", "time without time zone", 8},
    {kTimestamp, 1115, "timestamp", "timestamp without time zone", 8},
    {kTimestampTz, 1185, "timestamptz", "timestamp with time zone", 8},
    {kInterval, 1187, "interval", "interval", 16},
    {kNumeric, 1231, "numeric", "numeric", -1},
    {kUuid, 2951, "uuid", "uuid", 16},
    {kPgLsn, 3221, "pg_lsn", "pg_lsn", 8},
    {kInt2Vector, 0, "int2vector", "int2vector", -1},
    {kOidVector, 0, "oidvector", "oidvector", -1},
    {kRegproc, 0, "regproc", "regproc", 4},
    {kRegclass, 0, "regclass", "regclass", 4},
    {kRegtype, 0, "regtype", "regtype", 4},
    {kRegnamespace, 0, "regnamespace", "regnamespace", 4},
    {kRecord, 0, "record", "record", -1},
    {kVoid, 0, "void", "void", 4},
});

/// No statement can name it.
constexpr TypeDescription kEnumDescription{kEnum, 2277, "anyenum", "anyenum", 4};

/// PostgreSQL adds the size of a variable-length header to each type modifier.
constexpr std::int32_t kTypeModifierOffset = 4;

}  // namespace

PhysicalType DataType::get_physical_type() const {
  if (is_array) return PhysicalType::kBytes;
  switch (id) {
    case kBoolean:
    case kSmallint:
    case kInteger:
    case kBigint:
    case kOid:
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return PhysicalType::kInteger;
    case kReal:
    case kDouble:
      return PhysicalType::kDouble;
    case kInterval:
      return PhysicalType::kWideInteger;
    case kNumeric:
      if (precision == 0) return PhysicalType::kBytes;
      return precision <= kMaxIntegerPrecision ? PhysicalType::kInteger
                                               : PhysicalType::kWideInteger;
    default:
      return PhysicalType::kBytes;
  }
}

std::span<const TypeDescription> get_type_descriptions() { return kTypeDescriptions; }

const TypeDescription& describe_type(TypeId id) {
  if (id == kEnum) return kEnumDescription;
  const auto description = std::ranges::find(kTypeDescriptions, id, &TypeDescription::id);
  FENCELINE_ASSERT(description != kTypeDescriptions.end());
  return *description;
}

std::uint32_t get_type_oid(const DataType& type) {
  if (type.enum_type != nullptr) return type.enum_type->oid + (type.is_array ? 1 : 0);
  return type.is_array ? describe_type(type.id).array_oid : std::to_underlying(type.id);
}

std::int32_t get_type_modifier(const DataType& type) {
  if (type.precision != 0) return (type.precision << 16 | type.scale) + kTypeModifierOffset;
  if (type.max_length != 0) return static_cast<std::int32_t>(type.max_length) + kTypeModifierOffset;
  return -1;
}

DataType apply_type_modifier(DataType type, std::int32_t modifier) {
  if (modifier < kTypeModifierOffset) return type;
  const auto fields = static_cast<std::uint32_t>(modifier - kTypeModifierOffset);
  if (type.id == kVarchar || type.id == kBpchar) type.max_length = fields;
  if (type.id == kNumeric) {
    type.precision = static_cast<std::uint8_t>(fields >> 16);
    type.scale = static_cast<std::uint8_t>(fields);
  }
  return type;
}

std::optional<DataType> find_type_by_oid(std::uint32_t oid) {
  for (const TypeDescription& description : kTypeDescriptions) {
    if (std::to_underlying(description.id) == oid) return DataType{description.id};
    if (description.array_oid == oid && oid != 0) {
      return DataType{.id = description.id, .is_array = true};
    }
  }
  return std::nullopt;
}

bool is_catalog_type(const DataType& type) {
  return type.id != kUnknown && describe_type(type.id).array_oid == 0;
}

bool is_column_type(const DataType& type) {
  constexpr std::array kOtherTypes = {kChar, kName, kOid, kUnknown, kPgLsn};
  if (type.id == kEnum) return type.enum_type != nullptr;
  if (is_catalog_type(type) || std::ranges::contains(kOtherTypes, type.id)) return false;
  return type.id != kNumeric ||
         (type.precision <= kMaxNumericPrecision && type.scale <= type.precision);
}

bool has_physical_equality(const DataType& type) {
  return has_physical_order(type) ||
         (!type.is_array && (type.id == kEnum || type.id == kInet || type.max_length != 0));
}

bool has_physical_order(const DataType& type) {
  constexpr std::array kOrderedTypes = {kBoolean,   kBytea,       kDate, kTime,
                                        kTimestamp, kTimestampTz, kUuid};
  if (type.is_array || type == DataType{kNumeric}) return false;
  return is_number_type(type.id) || is_text_type(type.id) ||
         std::ranges::contains(kOrderedTypes, type.id);
}

std::string format_as(const DataType& type) {
  std::string text(type.enum_type ? type.enum_type->name.name : describe_type(type.id).sql_name);
  if (type.precision != 0) text += fmt::format("({},{})", type.precision, type.scale);
  if (type.max_length != 0) text += fmt::format("({})", type.max_length);
  if (type.is_array) text += "[]";
  return text;
}

}  // namespace fenceline

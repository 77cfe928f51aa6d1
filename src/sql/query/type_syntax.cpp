#include "sql/query/type_syntax.h"

#include <absl/strings/str_split.h>

namespace fenceline {
namespace {

constexpr std::int64_t kMaxVarcharLength = 10'485'760;
/// Padding makes each short literal this long.
constexpr std::int64_t kMaxPaddedLength = 65'536;
constexpr std::int64_t kTimestampPrecision = 6;

/// PostgreSQL's types that have no TypeId.
constexpr std::string_view kUnsupportedTypes =
    "bigserial bit box cidr circle line lseg macaddr money path point polygon serial "
    "serial2 serial4 serial8 smallserial timetz tsquery tsvector varbit xml daterange int4range "
    "int8range numrange tsrange tstzrange";

Result<TypeId> find_type_id(const TypeSyntax& syntax) {
  const bool has_user_schema = !syntax.schema.empty() && syntax.schema != "pg_catalog";
  const std::string name = has_user_schema ? syntax.schema + "." + syntax.name : syntax.name;
  for (const TypeDescription& type : get_type_descriptions()) {
    if (type.internal_name == name) return type.id;
  }
  for (const std::string_view unsupported_name : absl::StrSplit(kUnsupportedTypes, ' ')) {
    if (unsupported_name == name) {
      return make_error(ErrorCode::kFeatureNotSupported, "type {} is not supported", name);
    }
  }
  return make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", name);
}

Status apply_numeric_modifiers(DataType& type, std::int64_t precision, std::int64_t scale) {
  if (precision < 1) {
    return make_error(ErrorCode::kInvalidParameterValue, "NUMERIC precision {} must be positive",
                      precision);
  }
  if (precision > kMaxNumericPrecision || scale < 0 || scale > precision) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "numeric({},{}) is not supported: 0 <= scale <= precision <= {} is required",
                      precision, scale, kMaxNumericPrecision);
  }
  type.precision = static_cast<std::uint8_t>(precision);
  type.scale = static_cast<std::uint8_t>(scale);
  return {};
}

}  // namespace

bool names_user_type(const TypeSyntax& syntax) {
  const Result<TypeId> id = find_type_id(syntax);
  return !id && id.error().code == ErrorCode::kUndefinedObject;
}

Result<DataType> resolve_type(const TypeSyntax& syntax) {
  DataType type{.is_array = syntax.is_array};
  ASSIGN_OR_RETURN(type.id, find_type_id(syntax));
  if (type.is_array && type.id == TypeId::kUnknown)
    return make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", type);
  const std::vector<std::int64_t>& modifiers = syntax.modifiers;
  if (modifiers.empty()) return type;
  const std::string_view name = describe_type(type.id).sql_name;
  const std::int64_t first = modifiers[0];
  const bool has_fraction = type.id == TypeId::kTime || type.id == TypeId::kInterval ||
                            type.id == TypeId::kTimestamp || type.id == TypeId::kTimestampTz;
  const bool has_length = type.id == TypeId::kVarchar || type.id == TypeId::kBpchar;
  if (type.id == TypeId::kNumeric && modifiers.size() <= 2) {
    RETURN_IF_ERROR(apply_numeric_modifiers(type, first, modifiers.size() == 2 ? modifiers[1] : 0));
  } else if (modifiers.size() > 1) {
    return make_error(ErrorCode::kInvalidParameterValue, "invalid modifiers for type {}", name);
  } else if (type.id == TypeId::kBpchar && first > kMaxPaddedLength) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "length for type character cannot exceed {}", kMaxPaddedLength);
  } else if (has_length && first >= 1 && first <= kMaxVarcharLength) {
    type.max_length = static_cast<std::uint32_t>(first);
  } else if (has_length) {
    return make_error(ErrorCode::kInvalidParameterValue, "modifier {} is out of range for type {}",
                      first, name);
  } else if (!has_fraction || first != kTimestampPrecision) {
    return make_error(ErrorCode::kFeatureNotSupported, "modifier {} is not supported for type {}",
                      first, name);
  }
  return type;
}

}  // namespace fenceline

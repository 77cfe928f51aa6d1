#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "sql/query/grammar.h"
#include "sql/query/type_syntax.h"

namespace fenceline {
namespace {

using namespace grammar;

constexpr std::int64_t kMaxVarcharLength = 10'485'760;
constexpr std::int64_t kTimestampPrecision = 6;
constexpr std::int64_t kMaxRealPrecision = 24;
constexpr std::int64_t kMaxDoublePrecision = 53;

constexpr auto type_syntax = build<TypeSyntax>(
    -"pg_catalog ."_k >>
    (one_of("double precision|character varying|char varying")[store(&TypeSyntax::name)] |
     identifier[store(&TypeSyntax::name)]) >>
    -parenthesized(comma_separated(integer[append(&TypeSyntax::modifiers)])) >>
    -("without time zone"_k | "with time zone"_k[store(&TypeSyntax::has_time_zone, true)]) >>
    flag("[ ]|array"_k, &TypeSyntax::is_array));

constexpr std::array<std::pair<std::string_view, TypeId>, 6> kTypeAliases{{
    {"int", TypeId::kInteger},
    {"decimal", TypeId::kNumeric},
    {"dec", TypeId::kNumeric},
    {"float", TypeId::kDouble},
    {"char varying", TypeId::kVarchar},
    {"char", TypeId::kBpchar},
}};

/// PostgreSQL's types that have no TypeId.
constexpr std::string_view kUnsupportedTypes =
    "bigserial bit box cidr circle inet jsonb line lseg macaddr money path point polygon serial "
    "serial2 serial4 serial8 smallserial timetz tsquery tsvector varbit xml daterange int4range "
    "int8range numrange tsrange tstzrange";

Result<TypeId> find_type_id(const TypeSyntax& syntax) {
  const std::string& name = syntax.name;
  if (name == "timestamp") return syntax.has_time_zone ? TypeId::kTimestampTz : TypeId::kTimestamp;
  if (syntax.has_time_zone) {
    return make_error(ErrorCode::kFeatureNotSupported, "type {} with time zone is not supported",
                      name);
  }
  for (const auto& [alias, id] : kTypeAliases) {
    if (alias == name) return id;
  }
  for (const TypeDescription& type : get_type_descriptions()) {
    if (type.internal_name == name || type.sql_name == name) return type.id;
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

Result<DataType> resolve_type(const TypeSyntax& syntax) {
  DataType type{.is_array = syntax.is_array};
  ASSIGN_OR_RETURN(type.id, find_type_id(syntax));
  const std::vector<std::int64_t>& modifiers = syntax.modifiers;
  if (modifiers.empty()) return type;
  const std::int64_t first = modifiers[0];
  const bool is_timestamp = type.id == TypeId::kTimestamp || type.id == TypeId::kTimestampTz;
  if (type.id == TypeId::kNumeric && modifiers.size() <= 2) {
    RETURN_IF_ERROR(apply_numeric_modifiers(type, first, modifiers.size() == 2 ? modifiers[1] : 0));
  } else if (modifiers.size() > 1) {
    return make_error(ErrorCode::kInvalidParameterValue, "invalid modifiers for type {}",
                      syntax.name);
  } else if (type.id == TypeId::kVarchar && first >= 1 && first <= kMaxVarcharLength) {
    type.max_length = static_cast<std::uint32_t>(first);
  } else if (syntax.name == "float" && first >= 1 && first <= kMaxDoublePrecision) {
    type.id = first <= kMaxRealPrecision ? TypeId::kReal : TypeId::kDouble;
  } else if (type.id == TypeId::kVarchar || syntax.name == "float") {
    return make_error(ErrorCode::kInvalidParameterValue, "modifier {} is out of range for type {}",
                      first, syntax.name);
  } else if (!is_timestamp || first != kTimestampPrecision) {
    return make_error(ErrorCode::kFeatureNotSupported, "type {}({}) is not supported", syntax.name,
                      first);
  }
  return type;
}

std::optional<DataType> TokenCursor::consume_data_type() {
  const Token* const start = position;
  const std::optional<TypeSyntax> syntax = type_syntax.consume(*this);
  if (!syntax) return std::nullopt;
  Result<DataType> type = resolve_type(*syntax);
  if (type) return *type;
  type.error().position = get_position(sql_, start->text);
  return fail(std::move(type).error());
}

}  // namespace fenceline

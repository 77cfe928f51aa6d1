#include "sql/engine/catalog/catalog_types.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "sql/engine/execution_state.h"
#include "sql/engine/system_views.h"
#include "sql/query/lexer.h"

namespace fenceline {
namespace {

using enum TypeId;

constexpr std::array<std::string_view, 4> kFunctionSuffixes = {"in", "out", "recv", "send"};

struct TypeProperties {
  TypeId id;
  /// PostgreSQL's `typcategory`.
  char category;
  /// Each of its I/O functions has this prefix, and one of `kFunctionSuffixes`.
  std::string_view function_prefix;
  std::array<Oid, kFunctionSuffixes.size()> function_oids;
};

constexpr auto kTypeProperties = std::to_array<TypeProperties>({
    {kBoolean, 'B', "bool", {1242, 1243, 2436, 2437}},
    {kBytea, 'U', "bytea", {1244, 31, 2412, 2413}},
    {kChar, 'Z', "char", {1245, 33, 2434, 2435}},
    {kName, 'S', "name", {34, 35, 2422, 2423}},
    {kBigint, 'N', "int8", {460, 461, 2408, 2409}},
    {kSmallint, 'N', "int2", {38, 39, 2404, 2405}},
    {kInteger, 'N', "int4", {42, 43, 2406, 2407}},
    {kText, 'S', "text", {46, 47, 2414, 2415}},
    {kOid, 'N', "oid", {1798, 1799, 2418, 2419}},
    {kJson, 'U', "json_", {321, 322, 323, 324}},
    {kJsonb, 'U', "jsonb_", {3806, 3804, 3805, 3803}},
    {kInet, 'I', "inet_", {910, 911, 2496, 2497}},
    {kReal, 'N', "float4", {200, 201, 2424, 2425}},
    {kDouble, 'N', "float8", {214, 215, 2426, 2427}},
    {kUnknown, 'X', "unknown", {109, 110, 2416, 2417}},
    {kBpchar, 'S', "bpchar", {1044, 1045, 2430, 2431}},
    {kVarchar, 'S', "varchar", {1046, 1047, 2432, 2433}},
    {kDate, 'D', "date_", {1084, 1085, 2468, 2469}},
    {kTime, 'D', "time_", {1143, 1144, 2470, 2471}},
    {kTimestamp, 'D', "timestamp_", {1312, 1313, 2474, 2475}},
    {kTimestampTz, 'D', "timestamptz_", {1150, 1151, 2476, 2477}},
    {kInterval, 'T', "interval_", {1160, 1161, 2478, 2479}},
    {kNumeric, 'N', "numeric_", {1701, 1702, 2460, 2461}},
    {kUuid, 'U', "uuid_", {2952, 2953, 2961, 2962}},
    {kPgLsn, 'U', "pg_lsn_", {3229, 3230, 3238, 3239}},
    {kInt2Vector, 'A', "int2vector", {40, 41, 2410, 2411}},
    {kOidVector, 'A', "oidvector", {54, 55, 2420, 2421}},
    {kRegproc, 'N', "regproc", {44, 45, 2444, 2445}},
    {kRegclass, 'N', "regclass", {2218, 2219, 2452, 2453}},
    {kRegtype, 'N', "regtype", {2220, 2221, 2454, 2455}},
    {kRegnamespace, 'N', "regnamespace", {4084, 4085, 4087, 4088}},
    {kRecord, 'P', "record_", {2290, 2291, 2402, 2403}},
    {kVoid, 'P', "void_", {2298, 2299, 3120, 3121}},
});
constexpr TypeProperties kEnumProperties{kEnum, 'E', "enum_", {3506, 3507, 3532, 3533}};
constexpr TypeProperties kArrayProperties{kUnknown, 'A', "array_", {750, 751, 2400, 2401}};

const std::map<Oid, std::string>& get_function_names() {
  static const auto kNames = [] {
    std::map<Oid, std::string> names;
    const auto add_functions = [&](const TypeProperties& type) {
      for (const auto& [oid, suffix] : std::views::zip(type.function_oids, kFunctionSuffixes))
        names[oid] = fmt::format("{}{}", type.function_prefix, suffix);
    };
    add_functions(kArrayProperties);
    add_functions(kEnumProperties);
    std::ranges::for_each(kTypeProperties, add_functions);
    return names;
  }();
  return kNames;
}

void add_function_rows(const ExecutionState&, ViewRows& rows) {
  for (const auto& [oid, name] : get_function_names())
    rows.add_row({{"oid", oid}, {"proname", name}});
}

Oid get_element_oid(const DataType& type) {
  if (type.is_array) return get_type_oid(get_element_type(type));
  if (type.id == kName) return get_type_oid({kChar});
  if (type.id == kInt2Vector) return get_type_oid({kSmallint});
  return type.id == kOidVector ? get_type_oid({kOid}) : 0;
}

const TypeProperties& get_properties(const DataType& type) {
  if (type.is_array) return kArrayProperties;
  return type.id == kEnum ? kEnumProperties
                          : *std::ranges::find(kTypeProperties, type.id, &TypeProperties::id);
}

/// `declared` is set for an enum type, its array type, and a domain, whose base `type` is.
void add_type_row(const CatalogObjects& objects, ViewRows& rows, const DataType& type,
                  const CatalogType& declared = {}) {
  const TypeDescription& description = describe_type(type.id);
  const TypeProperties& properties = get_properties(type);
  const UserType* user_type = declared.definition;
  const ColumnDefinition* base = user_type && user_type->base ? &*user_type->base : nullptr;
  const char* kind = type.id == kUnknown || properties.category == 'P' ? "p" : "b";
  if (user_type != nullptr && !type.is_array) kind = "e";
  const Value default_expression = base && !base->default_expression.empty()
                                       ? format_default(base->default_expression)
                                       : Value();
  const auto get_function = [&](std::size_t index) {
    const Oid oid = properties.function_oids[index];
    return make_oid_alias(oid, find_function_name(oid));
  };
  rows.add_row(
      {{"oid", base ? user_type->oid : get_type_oid(type)},
       {"typname", fmt::format("{}{}", type.is_array && !base ? "_" : "",
                               user_type ? user_type->name.name : description.internal_name)},
       {"typnamespace", user_type ? objects.schemas.at(user_type->name.schema) : kCatalogSchemaOid},
       {"typowner", declared.owner},
       {"typnotnull", base && !base->is_nullable},
       {"typbasetype", base ? get_declared_type_oid(*base) : 0},
       {"typtypmod", base ? get_declared_modifier(*base) : -1},
       {"typdefault", default_expression},
       {"typdefaultbin", default_expression},
       {"typlen", type.is_array ? -1 : description.size},
       {"typtype", base ? "d" : kind},
       {"typcategory", std::string(1, properties.category)},
       {"typelem", base ? 0 : get_element_oid(type)},
       {"typarray",
        type.is_array || base
            ? 0
            : get_type_oid({.id = type.id, .is_array = true, .enum_type = type.enum_type})},
       {"typinput", get_function(0)},
       {"typoutput", get_function(1)},
       {"typreceive", get_function(2)},
       {"typsend", get_function(3)},
       {"typstorage", get_storage_code(type)},
       {"typcollation", get_collation_oid(type)}});
}

void add_type_rows(const ExecutionState& state, ViewRows& rows) {
  const CatalogObjects& objects = *state.objects;
  for (const TypeProperties& properties : kTypeProperties) {
    add_type_row(objects, rows, {properties.id});
    if (describe_type(properties.id).array_oid != 0)
      add_type_row(objects, rows, {.id = properties.id, .is_array = true});
  }
  for (const auto& [name, declared] : objects.types) {
    const UserType* type = declared.definition;
    add_type_row(objects, rows,
                 type->base ? type->base->type : DataType{.id = kEnum, .enum_type = type},
                 declared);
    if (!type->base)
      add_type_row(objects, rows, {.id = kEnum, .is_array = true, .enum_type = type}, declared);
  }
}

void add_label_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, declared] : state.objects->types) {
    const UserType* type = declared.definition;
    for (const auto& [index, oid] : std::views::enumerate(declared.label_oids)) {
      rows.add_row({{"oid", oid},
                    {"enumtypid", type->oid},
                    {"enumsortorder", Value(static_cast<double>(index + 1))},
                    {"enumlabel", type->labels[index]}});
    }
  }
}

void add_collation_rows(const ExecutionState&, ViewRows& rows) {
  rows.add_row({{"oid", kDefaultCollationOid}, {"collname", "default"}, {"collprovider", "d"}});
  rows.add_row({{"oid", kCCollationOid}, {"collname", "C"}, {"collprovider", "c"}});
}

void add_operator_class_rows(const ExecutionState&, ViewRows& rows) {
  for (const TypeDescription& description : get_type_descriptions()) {
    const DataType type{description.id};
    if (type.id == kJson || !is_column_type(type)) continue;
    rows.add_row({{"oid", get_operator_class_oid(type)},
                  {"opcname", fmt::format("{}_ops", description.internal_name)},
                  {"opcintype", get_type_oid(type)}});
  }
  rows.add_row({{"oid", get_operator_class_oid({kEnum})},
                {"opcname", "enum_ops"},
                {"opcintype", get_type_oid({kEnum})}});
}

}  // namespace

Oid get_declared_type_oid(const ColumnDefinition& column) {
  return column.domain ? column.domain->oid : get_type_oid(column.type);
}

std::int32_t get_declared_modifier(const ColumnDefinition& column) {
  return column.domain ? -1 : get_type_modifier(column.type);
}

std::string format_default(const std::string& expression) {
  constexpr auto kOperators = std::to_array<std::string_view>(
      {"all", "and", "any", "at", "between", "collate", "ilike", "in", "is", "isnull", "like",
       "not", "notnull", "or", "overlaps", "similar", "some"});
  Lexer lexer(expression);
  int depth = 0;
  for (Token token = lexer.read_token(); token.kind != TokenKind::kEnd;
       token = lexer.read_token()) {
    if (token.is_symbol("(") || token.is_symbol("[") || token.is_keyword("case")) ++depth;
    if (token.is_symbol(")") || token.is_symbol("]") || token.is_keyword("end")) --depth;
    if (depth == 0 && std::ranges::any_of(kOperators, std::bind_front(&Token::is_keyword, &token)))
      return "(" + expression + ")";
  }
  return expression;
}

Oid get_collation_oid(const DataType& type) {
  if (type.id == kName) return kCCollationOid;
  return type.id == kText || type.id == kVarchar || type.id == kBpchar ? kDefaultCollationOid : 0;
}

Oid get_operator_class_oid(const DataType& type) {
  // PostgreSQL has no fixed OIDs from here on.
  constexpr Oid kFirstOperatorClassOid = 10000;
  return kFirstOperatorClassOid + std::to_underlying(type.id);
}

std::string get_storage_code(const DataType& type) {
  if (type.is_array) return "x";
  if (type.id == kNumeric || type.id == kInet) return "m";
  return describe_type(type.id).size == -1 && get_element_oid(type) == 0 ? "x" : "p";
}

Oid find_function_oid(std::string_view name) {
  for (const auto& [oid, function_name] : get_function_names()) {
    if (function_name == name) return oid;
  }
  return 0;
}

std::string_view find_function_name(Oid oid) {
  const auto function = get_function_names().find(oid);
  return function == get_function_names().end() ? std::string_view() : function->second;
}

std::vector<SystemView> declare_type_catalogs() {
  return {
      declare_view(
          {"pg_catalog", "pg_type"}, kTypeCatalogOid,
          "oid oid, typname name, typnamespace oid=11, typowner oid=10, typlen int2, typtype char, "
          "typcategory char, typisdefined bool=t, typdelim char=,, typrelid oid, typelem oid, "
          "typarray oid, typinput regproc, typoutput regproc, typreceive regproc, typsend regproc, "
          "typstorage char, typnotnull bool, typbasetype oid, "
          "typtypmod int4=-1, typndims int4, typcollation oid, typdefaultbin text, typdefault "
          "text, typacl text[]",
          add_type_rows),
      declare_view({"pg_catalog", "pg_enum"}, 3501,
                   "oid oid, enumtypid oid, enumsortorder float4, enumlabel name", add_label_rows),
      // Drivers join it with pg_type, so it lists the I/O functions of the types.
      declare_view(
          {"pg_catalog", "pg_proc"}, 1255,
          "oid oid, proname name, pronamespace oid=11, proowner oid=10, prokind char=f, prolang "
          "oid=12, pronargs int2=null, proargtypes oidvector, prorettype oid=null, proacl text[]",
          add_function_rows),
      declare_view({"pg_catalog", "pg_collation"}, 3456,
                   "oid oid, collname name, collnamespace oid=11, collowner oid=10, collprovider "
                   "char, collisdeterministic bool=t, collencoding int4=-1",
                   add_collation_rows),
      declare_view({"pg_catalog", "pg_opclass"}, 2616,
                   "oid oid, opcmethod oid=403, opcname name, opcnamespace oid=11, opcowner "
                   "oid=10, opcintype oid, opcdefault bool=t",
                   add_operator_class_rows),
  };
}

}  // namespace fenceline

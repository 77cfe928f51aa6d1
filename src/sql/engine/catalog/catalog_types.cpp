#include "sql/engine/catalog/catalog_types.h"

#include <algorithm>
#include <array>

#include "sql/engine/execution_state.h"
#include "sql/engine/system_views.h"

namespace fenceline {
namespace {

using enum TypeId;

struct TypeProperties {
  TypeId id;
  /// PostgreSQL's `typcategory`.
  char category;
  std::string_view input_function;
  Oid input_function_oid;
};

constexpr auto kTypeProperties = std::to_array<TypeProperties>({
    {kBoolean, 'B', "boolin", 1242},
    {kBytea, 'U', "byteain", 1244},
    {kChar, 'Z', "charin", 1245},
    {kName, 'S', "namein", 34},
    {kBigint, 'N', "int8in", 460},
    {kSmallint, 'N', "int2in", 38},
    {kInteger, 'N', "int4in", 42},
    {kText, 'S', "textin", 46},
    {kOid, 'N', "oidin", 1798},
    {kJson, 'U', "json_in", 321},
    {kReal, 'N', "float4in", 200},
    {kDouble, 'N', "float8in", 214},
    {kUnknown, 'X', "unknownin", 109},
    {kBpchar, 'S', "bpcharin", 1044},
    {kVarchar, 'S', "varcharin", 1046},
    {kDate, 'D', "date_in", 1084},
    {kTime, 'D', "time_in", 1143},
    {kTimestamp, 'D', "timestamp_in", 1312},
    {kTimestampTz, 'D', "timestamptz_in", 1150},
    {kInterval, 'T', "interval_in", 1160},
    {kNumeric, 'N', "numeric_in", 1701},
    {kUuid, 'U', "uuid_in", 2952},
    {kInt2Vector, 'A', "int2vectorin", 40},
    {kOidVector, 'A', "oidvectorin", 54},
    {kRegproc, 'N', "regprocin", 44},
    {kRegclass, 'N', "regclassin", 2218},
    {kRegtype, 'N', "regtypein", 2220},
    {kRegnamespace, 'N', "regnamespacein", 4084},
    {kRecord, 'P', "record_in", 2290},
    {kVoid, 'P', "void_in", 2298},
});
constexpr TypeProperties kArrayProperties{kUnknown, 'A', "array_in", 750};

Oid get_element_oid(const DataType& type) {
  if (type.is_array) return get_type_oid({type.id});
  if (type.id == kName) return get_type_oid({kChar});
  if (type.id == kInt2Vector) return get_type_oid({kSmallint});
  return type.id == kOidVector ? get_type_oid({kOid}) : 0;
}

void add_type_row(ViewRows& rows, const DataType& type, const TypeProperties& properties) {
  const TypeDescription& description = describe_type(type.id);
  rows.add_row(
      {{"oid", get_type_oid(type)},
       {"typname", fmt::format("{}{}", type.is_array ? "_" : "", description.internal_name)},
       {"typlen", type.is_array ? -1 : description.size},
       {"typtype", type.id == kUnknown || properties.category == 'P' ? "p" : "b"},
       {"typcategory", std::string(1, properties.category)},
       {"typelem", get_element_oid(type)},
       {"typarray", type.is_array ? 0 : description.array_oid},
       {"typinput", make_oid_alias(properties.input_function_oid, properties.input_function)},
       {"typstorage", get_storage_code(type)},
       {"typcollation", get_collation_oid(type)}});
}

void add_type_rows(const ExecutionState&, ViewRows& rows) {
  for (const TypeProperties& properties : kTypeProperties) {
    add_type_row(rows, {properties.id}, properties);
    if (describe_type(properties.id).array_oid != 0)
      add_type_row(rows, {.id = properties.id, .is_array = true}, kArrayProperties);
  }
}

void add_collation_rows(const ExecutionState&, ViewRows& rows) {
  rows.add_row({{"oid", kDefaultCollationOid}, {"collname", "default"}, {"collprovider", "d"}});
  rows.add_row({{"oid", kCCollationOid}, {"collname", "C"}, {"collprovider", "c"}});
}

void add_operator_class_rows(const ExecutionState&, ViewRows& rows) {
  for (const TypeDescription& description : get_type_descriptions()) {
    const DataType type{description.id};
    if (type.id != kNumeric && !is_column_type(type)) continue;
    rows.add_row({{"oid", get_operator_class_oid(type)},
                  {"opcname", fmt::format("{}_ops", description.internal_name)},
                  {"opcintype", get_type_oid(type)}});
  }
}

}  // namespace

Oid get_collation_oid(const DataType& type) {
  if (type.id == kName) return kCCollationOid;
  return type.id == kText || type.id == kVarchar || type.id == kBpchar ? kDefaultCollationOid : 0;
}

Oid get_operator_class_oid(const DataType& type) {
  // PostgreSQL has no fixed OIDs from here on.
  constexpr Oid kFirstOperatorClassOid = 10000;
  return kFirstOperatorClassOid + get_type_oid(type);
}

std::string get_storage_code(const DataType& type) {
  if (type.is_array) return "x";
  if (type.id == kNumeric) return "m";
  return describe_type(type.id).size == -1 && get_element_oid(type) == 0 ? "x" : "p";
}

Oid find_function_oid(std::string_view name) {
  if (name == kArrayProperties.input_function) return kArrayProperties.input_function_oid;
  const auto* type = std::ranges::find(kTypeProperties, name, &TypeProperties::input_function);
  return type == kTypeProperties.end() ? 0 : type->input_function_oid;
}

std::string_view find_function_name(Oid oid) {
  if (oid == kArrayProperties.input_function_oid) return kArrayProperties.input_function;
  const auto* type = std::ranges::find(kTypeProperties, oid, &TypeProperties::input_function_oid);
  return type == kTypeProperties.end() ? "" : type->input_function;
}

std::vector<SystemView> declare_type_catalogs() {
  return {
      declare_view(
          {"pg_catalog", "pg_type"}, 1247,
          "oid oid, typname name, typnamespace oid=11, typowner oid=10, typlen int2, typtype char, "
          "typcategory char, typisdefined bool=t, typdelim char=,, typrelid oid, typelem oid, "
          "typarray oid, typinput regproc, typstorage char, typnotnull bool, typbasetype oid, "
          "typtypmod int4=-1, typndims int4, typcollation oid, typdefault text, typacl text[]",
          add_type_rows),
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

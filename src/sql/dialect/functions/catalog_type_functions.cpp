#include "schema/object_identifier.h"
#include "schema/pg_lsn.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/numeric_traits.h"

namespace fenceline::dialect {
namespace {

/// int2vector and oidvector are arrays whose first subscript is 0.
void add_vector_functions(FunctionRegistry& registry, std::string_view element,
                          std::string_view duckdb_element) {
  const std::string array = fmt::format(
      "CAST(list_filter(string_split({{0}}, ' '), lambda element: element <> '') AS {}[])",
      duckdb_element);
  const std::string length =
      fmt::format("CASE WHEN {{1}} = 1 THEN CAST(len({}) AS INTEGER) END", array);
  const auto add = [&](std::string_view declaration, std::string duckdb_sql) {
    registry.add_sql(fmt::format(fmt::runtime(declaration), element), std::move(duckdb_sql));
  };
  add("unnest({0}vector) {0}[]", array);
  add("array_length({0}vector, int4) int4", length);
  add("array_upper({0}vector, int4) int4", length + " - 1");
  add("generate_subscripts({0}vector, int4) int4[]",
      fmt::format("CAST(range({}) AS INTEGER[])", length));
}

struct PgLsn {
  std::uint64_t position = 0;
};

Numeric subtract_positions(PgLsn left, PgLsn right) {
  return Numeric::from_text(fmt::format("{}", Int128{left.position} - right.position));
}

}  // namespace

template <>
struct SqlTraits<PgLsn> : StringTraits<TypeId::kPgLsn> {
  static PgLsn load(const InputColumn& input, std::size_t index) {
    return {decode_pg_lsn(StringTraits::load(input, index))};
  }
};

void add_catalog_type_functions(FunctionRegistry& registry) {
  registry.add_internal(
      "pg_alias_oid", [](std::string_view alias) -> std::int64_t { return get_alias_oid(alias); });
  registry.add("-", subtract_positions);
  registry.add("pg_wal_lsn_diff", subtract_positions);
  add_vector_functions(registry, "int2", "SMALLINT");
  add_vector_functions(registry, "oid", "UINTEGER");

  // The only function that returns a record: the element `x` and its ordinal `n`, as "(x,n)".
  registry.add_sql("information_schema._pg_expandarray(int2vector) record[]",
                   "list_transform(string_split({0}, ' '), lambda element, ordinal: '(' || element "
                   "|| ',' || ordinal || ')')");
  registry.add_sql(".x(record) int2", "CAST(split_part(trim({0}, '()'), ',', 1) AS SMALLINT)");
  registry.add_sql(".n(record) int4", "CAST(split_part(trim({0}, '()'), ',', 2) AS INTEGER)");
}

}  // namespace fenceline::dialect

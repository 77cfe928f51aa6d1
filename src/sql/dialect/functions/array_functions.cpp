#include "schema/array_text.h"
#include "sql/dialect/functions/function_registry.h"

namespace fenceline::dialect {

void add_array_functions(FunctionRegistry& registry) {
  registry.add_internal("pg_split_array",
                        [](std::string_view text) { return get_or_throw(split_array_text(text)); });
  // DuckDB would count a negative bound from the end.
  registry.add_internal("pg_slice_bound", [](std::int32_t bound) { return std::max(bound, 0); });

  const std::string length =
      "CASE WHEN {1} = 1 AND len({0}) > 0 THEN CAST(len({0}) AS INTEGER) END";
  registry.add_sql("array_length(any[], int4) int4", length);
  registry.add_sql("array_upper(any[], int4) int4", length);
  registry.add_sql("array_lower(any[], int4) int4",
                   "CASE WHEN {1} = 1 AND len({0}) > 0 THEN 1 END");
  registry.add_sql("cardinality(any[]) int4", "CAST(len({0}) AS INTEGER)");
  registry.add_sql("unnest(any[]) any[]", "{0}");
  registry.add_sql("generate_subscripts(any[], int4) int4[]",
                   "CAST(range(1, CASE WHEN {1} = 1 THEN len({0}) + 1 END) AS INTEGER[])");
  for (const std::string_view name : {"||", "array_cat"}) {
    registry.add_sql(fmt::format("{}(any[], any[]) any[]", name),
                     "CASE WHEN {0} IS NULL THEN {1} ELSE list_concat({0}, {1}) END");
  }
  for (const std::string_view name : {"||", "array_append"}) {
    registry.add_sql(fmt::format("{}(any[], any) any[]", name), "list_concat({0}, [{1}])");
  }
  for (const std::string_view name : {"||", "array_prepend"}) {
    registry.add_sql(fmt::format("{}(any, any[]) any[]", name), "list_concat([{0}], {1})");
  }
  // `specialize_array_search` completes these.
  registry.add_sql("array_position(any[], any) int4", "list_position({0}, {1})");
  registry.add_sql("array_remove(any[], any) any[]",
                   // A lambda can read no outer column, so the arguments are passed as a row.
                   "list_transform([row({0}, {1})], lambda operands: list_filter(operands[1], "
                   "lambda element: element IS DISTINCT FROM operands[2]))[1]");
  registry.add_sql("&&(any[], any[]) bool", "list_has_any({0}, {1})");
  registry.add_sql(
      "@>(any[], any[]) bool",
      "(list_has_all({0}, {1}) = (list_position({1}, NULL) IS NULL) AND list_has_all({0}, {1}))");
  registry.add_sql(
      "<@(any[], any[]) bool",
      "(list_has_all({1}, {0}) = (list_position({0}, NULL) IS NULL) AND list_has_all({1}, {0}))");
}

}  // namespace fenceline::dialect

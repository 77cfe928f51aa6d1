#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "sql/dialect/binder/binding_context.h"
#include "sql/dialect/functions/scalar_kernel.h"

namespace fenceline::dialect {

/// Returns the overloads of the allowlisted scalar function or operator `name`.
///
/// The type kUnknown stands for PostgreSQL's anycompatible, and as an array for its
/// anycompatiblearray. A set-returning function returns its rows as an array. The conversions
/// between types are the overloads of "cast".
std::span<const FunctionSignature> find_builtin_functions(std::string_view name);

/// Returns the overload of a function that only generated plans call, such as "pg_like", or null.
const ScalarKernel* find_internal_function(std::string_view name,
                                           std::span<const DataType> argument_types);

inline bool takes_sequence(std::string_view name) {
  return name == "nextval" || name == "currval" || name == "setval";
}

/// Whether two calls of the built-in function `name` with equal arguments may differ.
inline bool is_volatile_function(std::string_view name) {
  if (name.starts_with("pg_")) {
    return name.contains("_advisory_") || name.ends_with("_backend") || name.ends_with("_reset");
  }
  return name == "random" || name == "gen_random_uuid" || name == "uuidv4" || name == "uuidv7" ||
         name == "clock_timestamp" || name == "lastval" || takes_sequence(name);
}

inline bool returns_set(std::string_view name) {
  return name == "generate_series" || name == "generate_subscripts" || name == "unnest" ||
         name == "string_to_table" || name == "regexp_split_to_table" ||
         (name.starts_with("json") &&
          (name.contains("_array_elements") || name.ends_with("_keys"))) ||
         name == "pg_partition_ancestors" || name == "information_schema._pg_expandarray";
}

/// Parses a type of the program's own declarations: an internal name such as "int4[]", or "any".
DataType parse_declared_type(std::string_view name);
/// `declaration` has the form "length(text) int4".
FunctionSignature parse_declaration(std::string_view declaration, std::string duckdb_sql);

/// Packs `type` into the constant that tells a generic function its argument or result type.
constexpr std::int64_t encode_type(const DataType& type) {
  return std::int64_t{type.max_length} << 33 | std::int64_t{type.is_array} << 32 |
         type.scale << 24 | type.precision << 16 | std::to_underlying(type.id);
}

constexpr DataType decode_type(std::int64_t code) {
  return {static_cast<TypeId>(code & 0xFFFF), static_cast<std::uint8_t>(code >> 16),
          static_cast<std::uint8_t>(code >> 24), (code >> 32 & 1) != 0,
          static_cast<std::uint32_t>(code >> 33)};
}

}  // namespace fenceline::dialect

#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "sql/dialect/statement_translation.h"

namespace fenceline::dialect {

/// Returns the overloads of the allowlisted scalar function or operator `name`.
///
/// The type kUnknown stands for PostgreSQL's anycompatible, and as an array for its
/// anycompatiblearray. A set-returning function returns its rows as an array. The conversions
/// between types are the overloads of "cast".
std::span<const FunctionSignature> find_builtin_functions(std::string_view name);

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

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/dialect/statement_translation.h"

/// PostgreSQL's rules for choosing casts, common types and overloads ("Type Conversion" in its
/// manual). They ignore precisions and lengths.
namespace fenceline::dialect {

/// Each context allows the casts of the earlier ones.
enum class CastContext : std::uint8_t { kImplicit, kAssignment, kExplicit };

bool can_cast(const DataType& source, const DataType& target, CastContext context);

/// The type of a UNION or CASE of `types`: text if all are unknown, nothing if there is none.
std::optional<DataType> find_common_type(std::span<const DataType> types);

/// Returns the best of `candidates`, with its polymorphic types replaced.
/// Throws kUndefinedFunction or kAmbiguousFunction.
FunctionSignature resolve_overload(std::string_view name,
                                   std::vector<const FunctionSignature*> candidates,
                                   std::span<const DataType> argument_types);

/// Throws kUndefinedFunction for the function or operator `name`.
[[noreturn]] void throw_undefined_function(std::string_view name,
                                           std::span<const DataType> argument_types);

}  // namespace fenceline::dialect

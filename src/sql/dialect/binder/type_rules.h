#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string_view>

#include "sql/dialect/binder/bound_tree.h"

/// PostgreSQL's rules for choosing casts, common types and overloads ("Type Conversion" in its
/// manual). They ignore precisions and lengths.
namespace fenceline::dialect {

inline constexpr DataType kBooleanType{TypeId::kBoolean};
inline constexpr DataType kIntegerType{TypeId::kInteger};
inline constexpr DataType kBigintType{TypeId::kBigint};
inline constexpr DataType kDoubleType{TypeId::kDouble};
inline constexpr DataType kNumericType{TypeId::kNumeric};
inline constexpr DataType kTextType{TypeId::kText};
inline constexpr DataType kJsonType{TypeId::kJson};
inline constexpr DataType kJsonbType{TypeId::kJsonb};

using TypeList = absl::InlinedVector<DataType, 4>;
using Candidates = absl::InlinedVector<const FunctionSignature*, 32>;

/// Removes the precision, scale and length.
inline DataType get_base_type(const DataType& type) {
  return {.id = type.id, .is_array = type.is_array, .enum_type = type.enum_type};
}
/// Throws kFeatureNotSupported if `type` is an array already.
DataType get_array_type(DataType type);

inline bool has_id(const DataType& type, TypeId id) { return type.id == id && !type.is_array; }
inline bool is_unknown(const DataType& type) { return has_id(type, TypeId::kUnknown); }
inline bool is_integer(const DataType& type) { return !type.is_array && is_integer_type(type.id); }
inline bool is_vector(const DataType& type) {
  return has_id(type, TypeId::kInt2Vector) || has_id(type, TypeId::kOidVector);
}
bool is_string(const DataType& type);

bool can_cast(const DataType& source, const DataType& target, CastContext context);

/// Whether the cast equals the input of the output text of the value, if that input succeeds.
bool converts_through_text(const DataType& source, const DataType& target);

/// The type of a UNION or CASE of `types`: text if all are unknown, nothing if there is none.
std::optional<DataType> find_common_type(std::span<const DataType> types);

/// A signature, and the type that replaces its polymorphic ones.
struct Overload {
  DataType get_argument_type(std::size_t index) const {
    return replace_polymorphic(signature->argument_types[index]);
  }
  DataType get_result_type() const { return replace_polymorphic(signature->result_type); }
  DataType replace_polymorphic(const DataType& type) const {
    if (type.id != TypeId::kUnknown) return type;
    return type.is_array ? get_array_type(element_type) : element_type;
  }

  const FunctionSignature* signature;
  DataType element_type;
};

/// Returns the best of `candidates`. Throws kUndefinedFunction or kAmbiguousFunction.
Overload resolve_overload(std::string_view name, Candidates candidates,
                          std::span<const DataType> argument_types);

/// Throws kUndefinedFunction for the function or operator `name`.
[[noreturn]] void throw_undefined_function(std::string_view name,
                                           std::span<const DataType> argument_types);

}  // namespace fenceline::dialect

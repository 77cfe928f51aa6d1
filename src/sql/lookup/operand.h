#pragma once

#include <optional>
#include <span>
#include <vector>

#include "schema/text_format.h"
#include "sql/lookup/lookup_syntax.h"

/// The literals and parameters that a lookup compares columns with.
namespace fenceline::lookup {

struct Operand {
  /// Absent for a literal.
  std::optional<std::size_t> parameter_index;
  Value literal;
  DataType type;
};

/// Gives `syntax` its type by PostgreSQL's rules: an untyped operand takes `inferred_type`, which
/// is recorded in `parameter_types`. Returns nothing for an invalid literal or a converting cast.
std::optional<Operand> bind_operand(const OperandSyntax& syntax, const DataType& inferred_type,
                                    std::vector<DataType>& parameter_types,
                                    const FormatOptions& options);

/// Whether PostgreSQL's comparison of these types equals one in the column's representation.
bool is_comparable(TypeId column, TypeId operand);

/// Returns the operand in the representation of `column_type`, or nothing if that is not exact.
std::optional<Value> evaluate_operand(const Operand& operand, const DataType& column_type,
                                      std::span<const Value> parameters);

/// Like `evaluate_operand`, for each element of an array.
std::optional<std::vector<Value>> evaluate_array(const Operand& operand,
                                                 const DataType& column_type,
                                                 std::span<const Value> parameters,
                                                 const FormatOptions& options);

}  // namespace fenceline::lookup

#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/column_vector.h"
#include "schema/text_format.h"

/// PostgreSQL's binary format of each type, without the length prefix.
namespace fenceline {

/// Returns the OID of `type`, or that of text for each type whose binary format is its text.
std::uint32_t get_binary_format_oid(const DataType& type);

/// Returns the writer that `append_binary` uses for `type`, or null if it uses none.
ValueWriter find_binary_writer(const DataType& type);

/// The value must not be NULL. Only an array can fail: its elements are parsed from its text.
Status append_binary(std::string& output, const DataType& type, const ColumnVector& column,
                     std::size_t row);

/// Appends a field of a binary COPY row: the length, or -1 for NULL, and the value.
Status append_binary_field(std::string& output, const DataType& type, const ColumnVector& column,
                           std::size_t row);

/// Appends the value of `bytes` to `column`, or changes nothing.
[[nodiscard]] Status append_parsed_binary(ColumnVector& column, const DataType& type,
                                          std::string_view bytes);
[[nodiscard]] Result<Value> parse_binary(const DataType& type, std::string_view bytes);

}  // namespace fenceline

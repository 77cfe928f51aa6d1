#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/column_vector.h"
#include "schema/format_options.h"

/// PostgreSQL's input and output text of each type, with DateStyle ISO.
namespace fenceline {

/// Writes a value that is not NULL into the `kMaxWrittenSize` bytes at `target`, and returns its
/// end.
using ValueWriter = char* (*)(char* target, const DataType& type, const ColumnVector& column,
                              std::size_t row, const FormatOptions& options);

/// Returns the writer that `append_text` uses for `type`, or null if it uses none.
ValueWriter find_text_writer(const DataType& type);

/// Whether both the text and the binary format of a value of `type` are its bytes.
inline bool is_sent_verbatim(const DataType& type) {
  return !type.is_array && is_text_type(type.id);
}

/// The value must not be NULL.
void append_text(std::string& output, const DataType& type, const ColumnVector& column,
                 std::size_t row, const FormatOptions& options);
std::string format_text(const DataType& type, const Value& value, const FormatOptions& options);

/// Appends the value of `text` to `column`, or changes nothing. Rounds a numeric to its scale.
/// Errors have PostgreSQL's codes. A date whose field order is ambiguous is an error.
[[nodiscard]] Status append_parsed_text(ColumnVector& column, const DataType& type,
                                        std::string_view text, const FormatOptions& options);
[[nodiscard]] Result<Value> parse_text(const DataType& type, std::string_view text,
                                       const FormatOptions& options);

/// Errors: kCharacterNotInRepertoire if `text` is not UTF-8 or contains a zero byte.
[[nodiscard]] Status validate_text(std::string_view text);

}  // namespace fenceline

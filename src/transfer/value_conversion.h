#pragma once

#include <string_view>

#include "schema/text_format.h"
#include "transfer/sql_client.h"

namespace fenceline::transfer {

/// Returns kUnknown for an array, whose text no rule for its element type applies to.
inline TypeId get_scalar_id(const DataType& type) {
  return type.is_array ? TypeId::kUnknown : type.id;
}

bool is_datetime_type(TypeId id);
/// Text or `bytea`: whitespace is part of a value, and a value can be empty.
bool is_string_type(TypeId id);

/// Errors: kNotNullViolation.
[[nodiscard]] Status append_null_value(ColumnVector& output, const TableColumn& column);

/// The error for `text`, such as `\N`, that may be NULL or text.
std::unexpected<Error> make_ambiguous_null_error(std::string_view text);

/// Parses `text` as COPY does, with two differences. An integer may have a fraction of zeros. A
/// time of day, a UTC offset or a fraction of a microsecond that `type` would discard is an error.
/// The offset 0 is redundant only if it is also that of `options.time_zone`.
[[nodiscard]] Status append_text_value(ColumnVector& output, const DataType& type,
                                       std::string_view text, const FormatOptions& options);

/// Whether `text` is a value of `type` with some decimal separator or date order.
bool is_valid_in_any_notation(const DataType& type, std::string_view text);

/// Whether `text` is words, as opposed to a value of `type`, a misspelled one, or a text for NULL.
bool is_prose_for_type(const DataType& type, std::string_view text);

}  // namespace fenceline::transfer

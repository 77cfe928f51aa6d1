#pragma once

#include <string_view>

#include "schema/text_format.h"
#include "transfer/sql_client.h"

namespace fenceline::transfer {

bool is_datetime_type(TypeId id);

/// Errors: kNotNullViolation.
[[nodiscard]] Status append_null_value(ColumnVector& output, const TableColumn& column);

/// The error for `text`, such as `\N`, that may be NULL or text.
std::unexpected<Error> make_ambiguous_null_error(std::string_view text);

/// Parses `text` as COPY does, with two differences. An integer may have a fraction of zeros. A
/// time of day, a UTC offset or a fraction of a microsecond that `type` would discard is an error.
[[nodiscard]] Status append_text_value(ColumnVector& output, const DataType& type,
                                       std::string_view text, const FormatOptions& options);

}  // namespace fenceline::transfer

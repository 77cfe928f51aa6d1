#pragma once

#include <string>

#include "schema/column_vector.h"
#include "sql/copy/copy_format.h"

/// Encodes COPY output. Each function appends complete CopyData messages, one for each row.
namespace fenceline {

/// The header line or the header of the binary format, if `format` has one.
void append_copy_header(std::string& output, const CopyFormat& format);
void append_copy_rows(std::string& output, const CopyFormat& format, const RowBatch& batch);
void append_copy_trailer(std::string& output, const CopyFormat& format);

}  // namespace fenceline

#pragma once

#include <string>

#include "schema/column_vector.h"
#include "sql/copy/copy_format.h"

/// Encodes COPY output. The output consists of complete CopyData messages, one for each row.
namespace fenceline {

/// Inserts the header line, if `format` has one, before the messages at `offset`. The header of the
/// binary format becomes part of the first of them, which must exist: drivers expect a row or the
/// trailer in every message.
void insert_copy_header(std::string& output, std::size_t offset, const CopyFormat& format);
/// Errors: kProgramLimitExceeded; those of `append_binary` and of the thread's `AllocationGuard`.
Status append_copy_rows(std::string& output, const CopyFormat& format, const RowBatch& batch);
void append_copy_trailer(std::string& output, const CopyFormat& format);

}  // namespace fenceline

#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/data_type.h"

/// PostgreSQL's `pg_lsn`, which no column can have. A value is held as bytes: 16 hexadecimal
/// digits, whose order is that of the numbers.
namespace fenceline {

std::string encode_pg_lsn(std::uint64_t position);
std::uint64_t decode_pg_lsn(std::string_view value);

/// Reads text such as "16/B374D848". Errors: kInvalidTextRepresentation.
[[nodiscard]] Result<std::string> parse_pg_lsn(std::string_view text);
void append_pg_lsn_text(std::string& output, std::string_view value);

}  // namespace fenceline

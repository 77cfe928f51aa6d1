#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "schema/result_column.h"
#include "schema/table_definition.h"
#include "schema/text_format.h"
#include "sql/copy/copy_statement.h"

namespace fenceline {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

enum class CopyEncoding : std::uint8_t { kText, kCsv, kBinary };
enum class CopyHeader : std::uint8_t { kAbsent, kPresent, kMatched };

inline constexpr std::string_view kBinaryCopySignature{"PGCOPY\n\377\r\n\0", 11};

struct CopyColumn {
  std::string name;
  DataType type;
  bool is_nullable = true;
  bool is_always_quoted = false;  ///< FORCE_QUOTE
  bool is_never_null = false;     ///< FORCE_NOT_NULL
  bool has_quoted_nulls = false;  ///< FORCE_NULL
};

/// How the rows of one COPY are represented.
struct CopyFormat {
  CopyEncoding encoding = CopyEncoding::kText;
  CopyHeader header = CopyHeader::kAbsent;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  std::vector<CopyColumn> columns;
  FormatOptions value_options;
  /// Whether a leading U+FEFF is a character of the first value, as in PostgreSQL.
  bool keeps_byte_order_mark = false;
};

/// Returns the index in `table` of each column that `statement` transfers.
[[nodiscard]] Result<std::vector<std::size_t>> resolve_copy_columns(const CopyStatement& statement,
                                                                    const TableDefinition& table);

/// Validates the options of `statement`, which transfers `columns`.
[[nodiscard]] Result<CopyFormat> make_copy_format(const CopyStatement& statement,
                                                  std::span<const ResultColumn> columns,
                                                  const FormatOptions& value_options);

}  // namespace fenceline

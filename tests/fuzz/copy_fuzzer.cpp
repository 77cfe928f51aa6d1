// Input: the options of COPY, a semicolon, and the data. The rows must not depend on how the data
// is divided into messages.

#include <optional>
#include <vector>

#include "fuzzer.h"
#include "sql/copy/chunk_parser.h"
#include "sql/copy/chunk_splitter.h"

namespace fenceline {
namespace {

using Rows = std::vector<std::vector<Value>>;

Result<CopyFormat> parse_format(std::string_view options) {
  const std::string sql = fmt::format("COPY t FROM STDIN {}", options);
  const std::vector<ResultColumn> columns{{"a", {TypeId::kText}}, {"b", {TypeId::kInteger}}};
  RETURN_IF_ERROR(validate_text(sql));
  ASSIGN_OR_RETURN(const std::vector<Token> tokens, read_tokens(sql));
  ASSIGN_OR_RETURN(const CopyStatement statement, parse_copy_statement(sql, tokens));
  return make_copy_format(statement, columns, {});
}

/// Returns nothing after an error.
std::optional<Rows> decode_rows(const CopyFormat& format, std::string_view data,
                                std::size_t message_size) {
  ChunkSplitter splitter(format, message_size);
  Rows rows;
  bool is_first = true;
  bool has_end_marker = false;
  for (std::size_t offset = 0;; offset += message_size) {
    const bool is_last = offset >= data.size();
    const Result<std::optional<std::string>> chunk =
        is_last ? splitter.finish() : splitter.append_data(data.substr(offset, message_size));
    if (!chunk) return std::nullopt;
    if (!*chunk) continue;
    const ParsedChunk parsed = parse_chunk(format, **chunk, std::exchange(is_first, false));
    if (parsed.error || (has_end_marker && parsed.row_count > 0)) return std::nullopt;
    for (std::size_t row = 0; row < parsed.row_count; ++row) {
      rows.push_back({parsed.columns[0].get_value(row), parsed.columns[1].get_value(row)});
    }
    if (has_end_marker && parsed.is_end_of_data) return std::nullopt;
    has_end_marker |= parsed.is_end_of_data;
    // Text after the end marker is ignored. Binary data after it is an error.
    if (is_last || (has_end_marker && format.encoding != CopyEncoding::kBinary)) return rows;
  }
}

}  // namespace

void check_input(std::string_view input) {
  const std::size_t separator = input.find(';');
  if (separator == std::string_view::npos) return;
  const Result<CopyFormat> format = parse_format(input.substr(0, separator));
  if (!format) return;
  const std::string_view data = input.substr(separator + 1);
  const std::optional<Rows> expected = decode_rows(*format, data, data.size() + 1);
  for (const std::size_t message_size : {1, 7}) {
    FENCELINE_ASSERT(decode_rows(*format, data, message_size) == expected);
  }
}

}  // namespace fenceline

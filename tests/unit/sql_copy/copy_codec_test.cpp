#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "common/byte_order.h"
#include "sql/copy/chunk_parser.h"
#include "sql/copy/chunk_splitter.h"
#include "sql/copy/row_encoder.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using Rows = std::vector<std::vector<Value>>;

const std::vector<DataType> kTypes{{TypeId::kText}, {TypeId::kBigint}};

Result<CopyFormat> parse_format(std::string_view options) {
  const std::string sql = fmt::format("COPY t FROM STDIN {}", options);
  const std::vector<ResultColumn> columns{{"a", kTypes[0]}, {"b", kTypes[1]}};
  ASSIGN_OR_RETURN(const CopyStatement statement,
                   parse_copy_statement(sql, expect_ok(read_tokens(sql))));
  return make_copy_format(statement, columns, {});
}

/// Returns the payloads of the CopyData messages for `rows`.
std::string encode_rows(const CopyFormat& format, const Rows& rows) {
  std::string messages;
  append_copy_rows(messages, format, make_row_batch(kTypes, rows));
  append_copy_trailer(messages, format);
  insert_copy_header(messages, 0, format);
  std::string data;
  for (std::size_t offset = 0; offset < messages.size();) {
    const auto size = load_big_endian<std::uint32_t>(&messages[offset + 1]);
    data.append(messages, offset + 5, size - 4);
    offset += 1 + size;
  }
  return data;
}

Rows decode_rows(const CopyFormat& format, std::string_view data, std::size_t message_size) {
  ChunkSplitter splitter(format, 1);
  std::vector<std::string> chunks;
  for (std::size_t offset = 0; offset < data.size(); offset += message_size) {
    if (auto chunk = expect_ok(splitter.append_data(data.substr(offset, message_size))))
      chunks.push_back(*chunk);
  }
  chunks.push_back(expect_ok(splitter.finish()));
  Rows rows;
  for (const std::string& chunk : chunks) {
    const ParsedChunk parsed = parse_chunk(format, chunk, &chunk == chunks.data());
    if (parsed.error) throw std::runtime_error(parsed.error->error.message);
    for (std::size_t row = 0; row < parsed.row_count; ++row) {
      rows.push_back({parsed.columns[0].get_value(row), parsed.columns[1].get_value(row)});
    }
  }
  return rows;
}

TEST(CopyCodec, reads_back_its_output_wherever_the_messages_end) {
  EXPECT_TRUE(rc::check([] {
    const CopyFormat format = expect_ok(parse_format(
        *rc::gen::element<std::string>("", "(DELIMITER ',', NULL '', HEADER match)", "CSV HEADER",
                                       "BINARY", "CSV QUOTE '''' ESCAPE '\\' NULL 'N'")));
    const auto text = rc::gen::scale(
        0.1, rc::gen::container<std::string>(rc::gen::elementOf(std::string("\\\n\r\t\"',.N"))));
    Rows rows;
    for (const std::string& value : *rc::gen::container<std::vector<std::string>>(text)) {
      rows.push_back(
          {value.empty() ? Value() : Value(value), static_cast<std::int64_t>(rows.size())});
    }
    RC_ASSERT(decode_rows(format, encode_rows(format, rows), *rc::gen::inRange(1, 40)) == rows);
  }));
}

TEST(CopyCodec, gives_whole_rows_or_an_error_for_damaged_input) {
  EXPECT_TRUE(rc::check([] {
    const CopyFormat format =
        expect_ok(parse_format(*rc::gen::element<std::string>("", "CSV", "BINARY")));
    std::string data = encode_rows(format, Rows(20, {std::string("a\"\\\n"), std::int64_t{1}}));
    data[*rc::gen::inRange<std::size_t>(0, data.size())] = *rc::gen::arbitrary<char>();
    data.resize(*rc::gen::inRange<std::size_t>(0, data.size()));
    ChunkSplitter splitter(format, 1);
    const Result<std::optional<std::string>> first = splitter.append_data(data);
    const Result<std::string> last = splitter.finish();
    if (!first || !last) return;
    for (const std::string& chunk : {first->value_or(""), *last}) {
      const ParsedChunk parsed = parse_chunk(format, chunk, false);
      if (parsed.error) RC_ASSERT(validate_text(parsed.error->error.message).has_value());
      if (!parsed.error) RC_ASSERT(parsed.columns[1].size() == parsed.row_count);
    }
  }));
}

TEST(CopyCodec, skips_a_header_extension_that_spans_messages) {
  const CopyFormat format = expect_ok(parse_format("BINARY"));
  const Rows rows{{std::string("a"), std::int64_t{1}}};
  std::string data = encode_rows(format, rows);
  data.replace(kBinaryCopySignature.size() + 7, 1,
               "\x09"
               "extension");
  EXPECT_TRUE(decode_rows(format, data, 1) == rows);
}

TEST(CopyCodec, distinguishes_null_from_an_empty_string) {
  const Rows rows{{Value(), Value()}, {std::string(), std::int64_t{1}}};
  const CopyFormat format = expect_ok(parse_format("(FORMAT csv)"));
  EXPECT_EQ(encode_rows(format, rows), ",\n\"\",1\n");
  EXPECT_TRUE(decode_rows(format, "\xEF\xBB\xBF,\r\n\"\",1", 100) == rows);
}

TEST(CopyCodec, locates_an_error_by_line_and_column) {
  const CopyFormat format = expect_ok(parse_format("CSV HEADER"));
  const std::optional<ChunkError> error =
      parse_chunk(format, "a,b\n\"x\ny\",1\nz,oops\n", true).error;
  ASSERT_TRUE(error);
  EXPECT_EQ(error->error.code, ErrorCode::kInvalidTextRepresentation);
  EXPECT_EQ(error->line, 4);
  EXPECT_EQ(error->column, "b");
  for (const std::string line : {"x\n", "x,1,2\n", "\"x,1\n", "x,1\ry,2\r"}) {
    EXPECT_EQ(parse_chunk(format, line, false).error.value().error.code,
              ErrorCode::kBadCopyFileFormat)
        << line;
  }
}

TEST(CopyCodec, refuses_inconsistent_options) {
  EXPECT_EQ(get_error_code(parse_format("(FORMAT csv, FORMAT text)")), ErrorCode::kSyntaxError);
  EXPECT_EQ(get_error_code(parse_format("(QUOTE 'x')")), ErrorCode::kFeatureNotSupported);
  EXPECT_EQ(get_error_code(parse_format("CSV DELIMITER '\"'")), ErrorCode::kInvalidParameterValue);
  EXPECT_EQ(get_error_code(parse_format("CSV FORCE NULL c")), ErrorCode::kInvalidColumnReference);
}

}  // namespace
}  // namespace fenceline

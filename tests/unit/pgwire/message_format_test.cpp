#include <algorithm>
#include <ranges>

#include "common/byte_order.h"
#include "pgwire/backend_messages.h"
#include "schema/binary_format.h"
#include "support/value_generator.h"

namespace fenceline::pgwire {
namespace {

using Fields = std::vector<std::optional<std::string>>;

/// The parameters of Bind and the columns of DataRow have this form.
std::string encode_fields(const Fields& fields) {
  std::string bytes;
  append_big_endian(bytes, static_cast<std::uint16_t>(fields.size()));
  for (const std::optional<std::string>& field : fields) {
    append_big_endian(bytes, field ? static_cast<std::uint32_t>(field->size()) : ~0U);
    bytes += field.value_or("");
  }
  return bytes;
}

FormatCodes draw_format_codes(int field_count) {
  const int count = *rc::gen::element(0, 1, field_count);
  const std::vector<bool> entries = draw_list(count, count, draw_boolean);
  return {{entries.begin(), entries.end()}};
}

std::string encode_format_codes(const FormatCodes& codes) {
  std::string bytes;
  append_big_endian(bytes, static_cast<std::uint16_t>(codes.entries.size()));
  for (const bool is_binary : codes.entries)
    append_big_endian<std::uint16_t>(bytes, is_binary ? 1 : 0);
  return bytes;
}

std::string encode_frame(char type, std::string_view body) {
  std::string frame(1, type);
  append_big_endian(frame, static_cast<std::uint32_t>(body.size() + 4));
  return frame.append(body);
}

TEST(MessageFormat, decodes_bind_only_when_complete) {
  check_property([] {
    const std::string portal = draw_name();
    const std::string statement = draw_name();
    const Fields parameters = draw_list(
        0, 12, [] { return draw_boolean() ? std::optional(draw_bytes()) : std::nullopt; });
    const FormatCodes parameter_formats = draw_format_codes(static_cast<int>(parameters.size()));
    const FormatCodes result_formats = draw_format_codes(20);
    const std::string body = portal + '\0' + statement + '\0' +
                             encode_format_codes(parameter_formats) + encode_fields(parameters) +
                             encode_format_codes(result_formats);
    const std::string input = encode_frame('B', body);
    RC_ASSERT(!find_frame(input.substr(0, draw_integer(input.size())), true, kMaxMessageSize)
                   .value()
                   .has_value());
    RC_ASSERT(!decode_bind(body.substr(0, draw_integer(body.size()))).has_value());

    const std::string longer_input = input + draw_bytes();
    const Frame frame = find_frame(longer_input, true, kMaxMessageSize).value().value();
    RC_ASSERT(frame.size == input.size());
    const BindMessage message = decode_bind(frame.body).value();
    RC_ASSERT(message.portal_name == portal && message.statement_name == statement);
    RC_ASSERT(std::ranges::equal(message.parameters, parameters, std::equal_to()));
    RC_ASSERT(message.parameter_formats.entries == parameter_formats.entries);
    RC_ASSERT(message.result_formats.entries == result_formats.entries);
  });
}

TEST(MessageFormat, encodes_data_rows_as_their_values_are_encoded) {
  check_property([] {
    const std::size_t row_count = 1 + draw_integer<std::size_t>(8);
    const std::vector<ResultColumn> columns = draw_list(1, 5, [] {
      using enum TypeId;
      // The values of these types have no further range limit.
      return ResultColumn{"value",
                          {*rc::gen::element(kBoolean, kSmallint, kInteger, kBigint, kReal, kDouble,
                                             kText, kBytea, kUuid)}};
    });
    std::vector<ColumnVector> values;
    for (const ResultColumn& column : columns)
      values.push_back(draw_column(column.type, row_count));
    RowBatch batch = make_row_batch(values);
    batch.offset = draw_integer(row_count);
    batch.row_count -= batch.offset;
    const FormatCodes formats = draw_format_codes(static_cast<int>(columns.size()));

    std::string expected;
    for (std::size_t row = batch.offset; row < row_count; ++row) {
      Fields fields(columns.size());
      for (std::size_t index = 0; index < columns.size(); ++index) {
        if (values[index].is_null(row)) continue;
        if (formats.is_binary(index)) {
          append_binary(fields[index].emplace(), columns[index].type, values[index], row);
        } else {
          fields[index] = format_text(columns[index].type, values[index].get_value(row), {});
        }
      }
      expected += encode_frame('D', encode_fields(fields));
    }
    std::string actual;
    append_data_rows(actual, columns, formats, {}, batch);
    RC_ASSERT(actual == expected);
  });
}

}  // namespace
}  // namespace fenceline::pgwire

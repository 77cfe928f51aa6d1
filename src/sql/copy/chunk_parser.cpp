#include "sql/copy/chunk_parser.h"

#include <cstdint>
#include <optional>

#include "common/byte_order.h"
#include "common/utf8.h"
#include "schema/binary_format.h"
#include "sql/copy/field_reader.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxMessageSize = 300;
/// Four times the limit of a row's input.
constexpr std::size_t kMaxParsedSize = std::size_t{256} << 20;

class ChunkParser {
 public:
  explicit ChunkParser(const CopyFormat& format) : format_(format) {
    for (const CopyColumn& column : format.columns) {
      if (!has_physical_order(column.type)) expanding_indexes_.push_back(result_.columns.size());
      result_.columns.emplace_back(column.type.get_physical_type());
    }
  }

  ParsedChunk parse(const std::string& chunk, bool is_first) && {
    Status status = format_.encoding == CopyEncoding::kBinary ? parse_binary_rows(chunk)
                                                              : parse_lines(chunk, is_first);
    if (!status) {
      status.error().message = std::string(truncate_text(status.error().message, kMaxMessageSize));
      result_.error = {std::move(status).error(), result_.line_count + 1,
                       std::string(failed_column_)};
    }
    return std::move(result_);
  }

 private:
  Status parse_lines(const std::string& chunk, bool is_first) {
    FieldReader reader(format_, chunk);
    bool is_header = is_first && format_.header != CopyHeader::kAbsent;
    if (is_first && format_.header == CopyHeader::kMatched &&
        (reader.is_at_end() || reader.is_at_end_marker())) {
      return make_error(ErrorCode::kBadCopyFileFormat,
                        "HEADER MATCH requires a header line, but the input is empty");
    }
    for (; !reader.is_at_end() && !reader.is_at_end_marker(); is_header = false) {
      RETURN_IF_ERROR(is_header ? parse_header(reader) : parse_line(reader));
      if (!expanding_indexes_.empty()) RETURN_IF_ERROR(check_parsed_size());
      result_.line_count = reader.get_line_count();
    }
    result_.is_end_of_data = !reader.is_at_end();
    return {};
  }

  Status check_parsed_size() const {
    std::size_t size = 0;
    for (const std::size_t index : expanding_indexes_) size += result_.columns[index].bytes.size();
    if (size <= kMaxParsedSize) return {};
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "the values of adjacent rows expand to more than {} MiB",
                      kMaxParsedSize >> 20);
  }

  Status parse_header(FieldReader& reader) const {
    const bool is_matched = format_.header == CopyHeader::kMatched;
    std::size_t field_count = 0;
    for (FieldReader::Field field; !field.is_last_in_row; ++field_count) {
      RETURN_IF_ERROR(reader.read_field(field));
      if (is_matched && field_count < format_.columns.size() &&
          field.text != format_.columns[field_count].name) {
        RETURN_IF_ERROR(validate_text(field.text));
        return make_error(
            ErrorCode::kBadCopyFileFormat,
            "column name mismatch in header line field {}: got \"{}\", expected \"{}\"",
            field_count + 1, field.text, format_.columns[field_count].name);
      }
    }
    if (!is_matched || field_count == format_.columns.size()) return {};
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "wrong number of fields in header line: got {}, expected {}", field_count,
                      format_.columns.size());
  }

  /// As in PostgreSQL, extra fields are reported first, and a NULL in a NOT NULL column last.
  Status parse_line(FieldReader& reader) {
    FieldReader::Field field;
    std::optional<std::size_t> violating_index;
    for (std::size_t index = 0; index < format_.columns.size(); ++index) {
      const CopyColumn& column = format_.columns[index];
      if (field.is_last_in_row) {
        return make_error(ErrorCode::kBadCopyFileFormat, "missing data for column \"{}\"",
                          column.name);
      }
      RETURN_IF_ERROR(reader.read_field(field));
      const bool is_null = field.is_null_text
                               ? !column.is_never_null
                               : column.has_quoted_nulls && field.text == format_.null_text;
      if (is_null) {
        if (!column.is_nullable && !violating_index) violating_index = index;
        result_.columns[index].append_null();
      } else if (Status status = append_parsed_text(result_.columns[index], column.type, field.text,
                                                    format_.value_options);
                 !status) [[unlikely]] {
        // The message quotes the field, so it must be valid text.
        if (Status validity = validate_text(field.text); !validity) status = std::move(validity);
        RETURN_IF_ERROR(skip_to_line_end(reader, field, format_.columns.size() - index - 1));
        failed_column_ = column.name;
        return status;
      }
    }
    if (!field.is_last_in_row) return skip_to_line_end(reader, field, 0);
    if (violating_index) return append_null(*violating_index);
    ++result_.row_count;
    return {};
  }

  /// Fails if more than `max_field_count` fields follow `field`.
  static Status skip_to_line_end(FieldReader& reader, FieldReader::Field field,
                                 std::size_t max_field_count) {
    for (std::size_t field_count = 0; !field.is_last_in_row; ++field_count) {
      if (field_count == max_field_count)
        return make_error(ErrorCode::kBadCopyFileFormat, "extra data after last expected column");
      RETURN_IF_ERROR(reader.read_field(field));
    }
    return {};
  }

  static Result<std::string_view> consume_bytes(std::string_view& input, std::size_t size) {
    if (input.size() < size)
      return make_error(ErrorCode::kBadCopyFileFormat, "unexpected EOF in COPY data");
    const std::string_view bytes = input.substr(0, size);
    input.remove_prefix(size);
    return bytes;
  }

  template <typename Integer>
  static Result<Integer> consume_integer(std::string_view& input) {
    ASSIGN_OR_RETURN(const std::string_view bytes, consume_bytes(input, sizeof(Integer)));
    return load_big_endian<Integer>(bytes.data());
  }

  Status parse_binary_rows(std::string_view input) {
    for (; !input.empty(); result_.line_count = ++result_.row_count) {
      ASSIGN_OR_RETURN(const auto field_count, consume_integer<std::int16_t>(input));
      if (field_count == -1) {
        result_.is_end_of_data = true;
        if (input.empty()) return {};
        return make_error(ErrorCode::kBadCopyFileFormat, "received copy data after EOF marker");
      }
      if (std::cmp_not_equal(field_count, format_.columns.size())) {
        return make_error(ErrorCode::kBadCopyFileFormat, "row field count is {}, expected {}",
                          field_count, format_.columns.size());
      }
      for (std::size_t index = 0; index < format_.columns.size(); ++index) {
        failed_column_ = format_.columns[index].name;
        RETURN_IF_ERROR(parse_binary_field(input, index));
      }
      failed_column_ = {};
      if (!expanding_indexes_.empty()) RETURN_IF_ERROR(check_parsed_size());
    }
    return {};
  }

  Status parse_binary_field(std::string_view& input, std::size_t index) {
    ASSIGN_OR_RETURN(const auto size, consume_integer<std::int32_t>(input));
    if (size < -1) return make_error(ErrorCode::kBadCopyFileFormat, "invalid field size {}", size);
    if (size == -1) return append_null(index);
    ASSIGN_OR_RETURN(const std::string_view bytes, consume_bytes(input, size));
    return append_parsed_binary(result_.columns[index], format_.columns[index].type, bytes);
  }

  Status append_null(std::size_t index) {
    const CopyColumn& column = format_.columns[index];
    if (!column.is_nullable) {
      failed_column_ = column.name;
      return add_subject(
          make_error(ErrorCode::kNotNullViolation,
                     "null value in column \"{}\" violates not-null constraint", column.name),
          {.column = column.name});
    }
    result_.columns[index].append_null();
    return {};
  }

  const CopyFormat& format_;
  ParsedChunk result_;
  /// The columns whose values can be far longer than their input, as 1e131000 is.
  std::vector<std::size_t> expanding_indexes_;
  std::string_view failed_column_;
};

}  // namespace

ParsedChunk parse_chunk(const CopyFormat& format, const std::string& chunk, bool is_first) {
  return ChunkParser(format).parse(chunk, is_first);
}

}  // namespace fenceline

#include "sql/copy/row_encoder.h"

#include <absl/strings/charset.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/allocation_guard.h"
#include "common/byte_order.h"
#include "schema/binary_format.h"

namespace fenceline {
namespace {

constexpr std::string_view kControlCharacters = "\b\f\n\r\t\v";
constexpr std::string_view kControlLetters = "bfnrtv";
/// Covers the text of each type that is not held as bytes.
constexpr absl::CharSet kNumberCharacters =
    absl::CharSet::AsciiAlphanumerics() | absl::CharSet(" +-.:");

/// Appends what `append_content` appends, after its size. `extra_size` is added to that number.
void append_with_size(std::string& output, std::size_t extra_size, auto append_content) {
  const std::size_t size_offset = output.size();
  output.append(sizeof(std::int32_t), '\0');
  append_content();
  const std::size_t size = output.size() - size_offset - sizeof(std::int32_t) + extra_size;
  store_big_endian(output.data() + size_offset, static_cast<std::int32_t>(size));
}

void append_message(std::string& output, auto append_content) {
  output.push_back('d');
  append_with_size(output, sizeof(std::int32_t), append_content);
}

/// Escapes or quotes the fields of the text and CSV formats.
class FieldEscaper {
 public:
  explicit FieldEscaper(const CopyFormat& format)
      : format_(format),
        is_csv_(format.encoding == CopyEncoding::kCsv),
        special_characters_(absl::CharSet::Char(format.delimiter) |
                            absl::CharSet::Char(is_csv_ ? format.quote : '\\') |
                            absl::CharSet(is_csv_ ? "\r\n" : kControlCharacters)),
        are_numbers_plain_(
            !kNumberCharacters.contains(format.delimiter) &&
            (!is_csv_ || (format.null_text.empty() && !kNumberCharacters.contains(format.quote)))) {
  }

  /// False if `escape_field` would change no value of `column`.
  bool may_change(const CopyColumn& column, const ColumnVector& values) const {
    return values.physical_type == PhysicalType::kBytes || column.is_always_quoted ||
           !are_numbers_plain_;
  }

  /// The field is the part of `output` from `start` on.
  void escape_field(std::string& output, std::size_t start, bool is_always_quoted) {
    const std::string_view field = std::string_view(output).substr(start);
    // COPY FROM skips a byte order mark at the start of its input, unless it is quoted or escaped.
    const bool has_mark = field.starts_with(kByteOrderMark);
    const bool needs_quotes = is_csv_ && (is_always_quoted || field == format_.null_text ||
                                          (format_.columns.size() == 1 && field == "\\."));
    const auto is_special = [&](char character) { return special_characters_.contains(character); };
    if (!needs_quotes && !has_mark && std::ranges::none_of(field, is_special)) return;
    original_.assign(field);
    output.resize(start);
    if (has_mark && !is_csv_) output.push_back('\\');
    is_csv_ ? append_quoted(output) : append_escaped(output);
  }

 private:
  void append_quoted(std::string& output) const {
    output.push_back(format_.quote);
    for (const char character : original_) {
      if (character == format_.quote || character == format_.escape)
        output.push_back(format_.escape);
      output.push_back(character);
    }
    output.push_back(format_.quote);
  }

  void append_escaped(std::string& output) const {
    for (char character : original_) {
      if (special_characters_.contains(character)) {
        output.push_back('\\');
        const std::size_t index = kControlCharacters.find(character);
        if (index != std::string_view::npos) character = kControlLetters[index];
      }
      output.push_back(character);
    }
  }

  const CopyFormat& format_;
  const bool is_csv_;
  const absl::CharSet special_characters_;
  const bool are_numbers_plain_;
  std::string original_;
};

/// Call this after each field. The row begins at `start` of `output`.
Status check_row_size(const std::string& output, std::size_t start) {
  // Leaves room for the headers within the 32-bit length of a message.
  constexpr std::size_t kMaxRowSize = (std::size_t{2} << 30) - 64;
  if (output.size() - start <= kMaxRowSize) [[likely]]
    return check_allocation();
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "a row of COPY exceeds the maximum message size of 2 GiB");
}

Status append_line(std::string& output, const CopyFormat& format, const RowBatch& batch,
                   std::size_t row, FieldEscaper& escaper) {
  const std::size_t row_start = output.size();
  for (std::size_t index = 0; index < format.columns.size(); ++index) {
    const CopyColumn& column = format.columns[index];
    if (batch.columns[index]->is_null(row)) {
      output.append(format.null_text);
    } else {
      const std::size_t start = output.size();
      append_text(output, column.type, *batch.columns[index], row, format.value_options);
      if (escaper.may_change(column, *batch.columns[index]))
        escaper.escape_field(output, start, column.is_always_quoted);
    }
    output.push_back(format.delimiter);
    RETURN_IF_ERROR(check_row_size(output, row_start));
  }
  output.back() = '\n';
  return {};
}

Status append_binary_row(std::string& output, const CopyFormat& format, const RowBatch& batch,
                         std::size_t row) {
  const std::size_t row_start = output.size();
  append_big_endian(output, static_cast<std::int16_t>(format.columns.size()));
  for (std::size_t index = 0; index < format.columns.size(); ++index) {
    RETURN_IF_ERROR(
        append_binary_field(output, format.columns[index].type, *batch.columns[index], row));
    RETURN_IF_ERROR(check_row_size(output, row_start));
  }
  return {};
}

}  // namespace

void insert_copy_header(std::string& output, std::size_t offset, const CopyFormat& format) {
  std::string header;
  if (format.encoding == CopyEncoding::kBinary) {
    // No flags and no header extension.
    header.append(kBinaryCopySignature).append(2 * sizeof(std::int32_t), '\0');
    char* const length = &output[offset + 1];
    store_big_endian(
        length, static_cast<std::uint32_t>(load_big_endian<std::uint32_t>(length) + header.size()));
    offset += 1 + sizeof(std::uint32_t);
  } else if (format.header != CopyHeader::kAbsent) {
    FieldEscaper escaper(format);
    append_message(header, [&] {
      for (const CopyColumn& column : format.columns) {
        header.append(column.name);
        escaper.escape_field(header, header.size() - column.name.size(), false);
        header.push_back(format.delimiter);
      }
      header.back() = '\n';
    });
  }
  output.insert(offset, header);
}

Status append_copy_rows(std::string& output, const CopyFormat& format, const RowBatch& batch) {
  FieldEscaper escaper(format);
  for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
    Status status;
    append_message(output, [&] {
      status = format.encoding == CopyEncoding::kBinary
                   ? append_binary_row(output, format, batch, row)
                   : append_line(output, format, batch, row, escaper);
    });
    RETURN_IF_ERROR(status);
  }
  return {};
}

void append_copy_trailer(std::string& output, const CopyFormat& format) {
  if (format.encoding != CopyEncoding::kBinary) return;
  append_message(output, [&] { append_big_endian(output, std::int16_t{-1}); });
}

}  // namespace fenceline

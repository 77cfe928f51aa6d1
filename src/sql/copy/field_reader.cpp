#include "sql/copy/field_reader.h"

#include "sql/query/escape_sequence.h"

namespace fenceline {

FieldReader::FieldReader(const CopyFormat& format, const std::string& input)
    : format_(format),
      position_(input.data()),
      end_(input.data() + input.size()),
      special_character_(format.encoding == CopyEncoding::kCsv ? format.quote : '\\') {
  // The string's terminating zero makes a bounds check for each character unnecessary.
  for (const char character : {format.delimiter, special_character_, '\n', '\r', '\0'}) {
    ends_plain_text_[static_cast<unsigned char>(character)] = true;
  }
}

bool FieldReader::is_at_end_marker() const {
  if (*position_ != '\\' || format_.encoding != CopyEncoding::kText) return false;
  const std::string_view rest(position_, end_);
  return rest == "\\." || rest.starts_with("\\.\n") || rest.starts_with("\\.\r\n");
}

Status FieldReader::read_field(Field& field) {
  const char* const start = position_;
  skip_plain_characters();
  field.text = {start, position_};
  if (*position_ == special_character_) [[unlikely]] {
    unescaped_.assign(field.text);
    while (*position_ == special_character_) {
      ++position_;
      RETURN_IF_ERROR(format_.encoding == CopyEncoding::kCsv ? unquote_csv() : unescape_text());
      const char* const plain_start = position_;
      skip_plain_characters();
      unescaped_.append(plain_start, position_);
    }
    field.text = unescaped_;
  }
  field.is_null_text = std::string_view(start, position_) == format_.null_text;
  return consume_separator(field);
}

void FieldReader::skip_plain_characters() {
  const char* position = position_;
  while (!ends_plain_text_[static_cast<unsigned char>(*position)]) ++position;
  position_ = position;
}

Status FieldReader::unescape_text() {
  if (is_at_end()) return {};
  if (*position_ == '.') {
    return make_error(ErrorCode::kBadCopyFileFormat, "end-of-copy marker is not alone on its line");
  }
  std::string_view rest(position_, end_);
  unescaped_.push_back(consume_byte_escape(rest));
  position_ = rest.data();
  return {};
}

Status FieldReader::unquote_csv() {
  while (!is_at_end()) {
    const char character = *position_++;
    if (character == format_.escape &&
        (*position_ == format_.quote || *position_ == format_.escape)) {
      unescaped_.push_back(*position_++);
    } else if (character == format_.quote) {
      return {};
    } else {
      if (character == '\n') ++line_count_;
      unescaped_.push_back(character);
    }
  }
  return make_error(ErrorCode::kBadCopyFileFormat, "unterminated CSV quoted field");
}

Status FieldReader::consume_separator(Field& field) {
  field.is_last_in_row = *position_ != format_.delimiter;
  if (!field.is_last_in_row) {
    ++position_;
    return {};
  }
  if (position_[0] == '\r' && position_[1] == '\n') ++position_;
  if (*position_ == '\r') {
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "carriage return found in data; lines must end with LF or CRLF");
  }
  if (!is_at_end()) {
    if (*position_ == '\0') return validate_text({position_, 1});
    ++position_;
  }
  ++line_count_;
  return {};
}

}  // namespace fenceline

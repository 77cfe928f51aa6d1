#include "transfer/csv_reader.h"

#include <arrow/buffer.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <cstring>

#include "transfer/arrow_status.h"

namespace fenceline::transfer {
namespace {

constexpr std::int64_t kBlockSize = 256 << 10;

std::uint64_t count_line_terminators(std::string_view text) {
  const auto line_feed_count = std::ranges::count(text, '\n');
  return line_feed_count + (text.ends_with('\r') ? std::ranges::count(text, '\r') : 0);
}

}  // namespace

Result<CsvReader> CsvReader::open(const std::filesystem::path& path, const std::string& encoding,
                                  const CsvSyntax& syntax) {
  CsvReader reader;
  reader.syntax_ = syntax;
  ASSIGN_OR_RETURN(reader.file_, from_arrow(arrow::io::ReadableFile::Open(path)));
  ASSIGN_OR_RETURN(reader.file_size_, from_arrow(reader.file_->GetSize()));
  ASSIGN_OR_RETURN(const auto prefix, from_arrow(reader.file_->ReadAt(
                                          0, std::min<std::int64_t>(4, reader.file_size_))));

  UErrorCode code = U_ZERO_ERROR;
  std::int32_t mark_size = 0;
  const char* marked_encoding = ucnv_detectUnicodeSignature(
      prefix->data_as<char>(), static_cast<std::int32_t>(prefix->size()), &mark_size, &code);
  reader.file_offset_ = mark_size;
  reader.converter_.reset(
      ucnv_open(marked_encoding != nullptr ? marked_encoding : encoding.c_str(), &code));
  ucnv_setToUCallBack(reader.converter_.get(), UCNV_TO_U_CALLBACK_STOP, nullptr, nullptr, nullptr,
                      &code);
  if (U_FAILURE(code) != 0)
    return make_error(ErrorCode::kInvalidParameterValue, "unknown encoding {:?}", encoding);
  if (ucnv_getType(reader.converter_.get()) == UCNV_UTF8) reader.converter_.reset();
  return reader;
}

Status CsvReader::read_block() {
  text_.erase(0, std::exchange(text_offset_, 0));
  ASSIGN_OR_RETURN(const auto block, from_arrow(file_->ReadAt(file_offset_, kBlockSize)));
  file_offset_ += block->size();
  is_file_read_ = block->size() < kBlockSize;
  if (converter_) {
    // The converter keeps an incomplete character until the next block.
    std::u16string units(2 * kBlockSize, 0);
    char16_t* target = units.data();
    const char* source = block->data_as<char>();
    UErrorCode code = U_ZERO_ERROR;
    ucnv_toUnicode(converter_.get(), &target, target + units.size(), &source,
                   source + block->size(), nullptr, static_cast<UBool>(is_file_read_), &code);
    icu::UnicodeString(units.data(), static_cast<std::int32_t>(target - units.data()))
        .toUTF8String(text_);
    if (U_FAILURE(code) != 0) {
      return make_error(ErrorCode::kCharacterNotInRepertoire,
                        "line {}: invalid byte sequence for the file's encoding",
                        line_ + count_line_terminators(text_));
    }
  } else {
    text_.append(std::string_view(*block));
  }
  has_added_terminator_ = is_file_read_ && !text_.empty() && !text_.ends_with('\n');
  if (has_added_terminator_) text_ += '\n';
  return {};
}

std::unexpected<Error> CsvReader::make_record_size_error() const {
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "line {}: the record exceeds {} bytes, or a quoted field has no closing quote",
                    line_, syntax_.max_record_size);
}

Result<std::string_view> CsvReader::peek_lines(std::size_t minimum_size) {
  for (std::size_t search_offset = minimum_size;;) {
    const std::string_view unread = std::string_view(text_).substr(text_offset_);
    const auto end = static_cast<std::size_t>(
        std::find_if(unread.begin() + std::min(search_offset, unread.size()), unread.end(),
                     [](char character) { return character == '\n' || character == '\r'; }) -
        unread.begin());
    // The next byte decides whether a carriage return is a terminator by itself.
    if (end + 1 < unread.size()) {
      return unread.substr(0, end + (unread.substr(end).starts_with("\r\n") ? 2 : 1));
    }
    if (is_file_read_) return unread;
    if (unread.size() > syntax_.max_record_size) return make_record_size_error();
    search_offset = std::max(search_offset, end);
    RETURN_IF_ERROR(read_block());
  }
}

Result<bool> CsvReader::read_record(CsvRecord& record) {
  for (std::size_t minimum_size = 0;;) {
    ASSIGN_OR_RETURN(const std::string_view lines, peek_lines(minimum_size));
    if (lines.empty()) return status_.transform([] { return false; });
    if (const auto record_size = parse_csv_record(lines, syntax_, record.fields)) {
      record.line = line_;
      record_text_ = lines.substr(0, *record_size);
      line_ += count_line_terminators(record_text_);
      text_offset_ += *record_size;
      return true;
    }
    if (lines.size() > syntax_.max_record_size) return make_record_size_error();
    if (lines.size() < minimum_size) {
      return make_error(ErrorCode::kBadCopyFileFormat,
                        "line {}: a quoted field has no closing quote{}", line_,
                        syntax_.has_escapes ? ", or the file ends with a backslash" : "");
    }
    // Doubling must not pass the limit while the record may still end below it.
    const std::size_t remaining_size =
        syntax_.max_record_size - std::min(lines.size(), syntax_.max_record_size);
    minimum_size = lines.size() + std::min(lines.size(), remaining_size / 2 + 1);
  }
}

std::string_view CsvReader::read_plain_lines() {
  const char* const start = text_.c_str() + text_offset_;
  const char* end = start;
  while (true) {
    end += std::strcspn(end, "\"\\\r");
    if (end[0] != '\r' || end[1] != '\n') break;
    end += 2;
  }
  std::string_view lines(start, end);
  lines = lines.substr(0, lines.rfind('\n') + 1);
  text_offset_ += lines.size();
  line_ += count_line_terminators(lines);
  return lines;
}

CsvReader CsvReader::split_records(std::size_t size) {
  CsvReader part;
  part.syntax_ = syntax_;
  part.first_line_ = part.line_ = line_;
  part.is_file_read_ = true;
  part.text_.reserve(size + kBlockSize);
  for (CsvRecord record; part.text_.size() < size;) {
    part.text_ += read_plain_lines();
    const Result<bool> has_record = read_record(record);
    if (!has_record) {
      part.status_ = std::unexpected(has_record.error());
      is_file_read_ = true;
      text_offset_ = text_.size();
    }
    if (!has_record.value_or(false)) break;
    part.text_ += record_text_;
  }
  return part;
}

Result<std::string_view> CsvReader::read_line() {
  ASSIGN_OR_RETURN(const std::string_view line, peek_lines(0));
  text_offset_ += line.size();
  ++line_;
  return line;
}

double CsvReader::get_progress() const {
  return is_file_read_ ? 1 : static_cast<double>(file_offset_) / static_cast<double>(file_size_);
}

}  // namespace fenceline::transfer

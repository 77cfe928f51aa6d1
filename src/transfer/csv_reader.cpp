#include "transfer/csv_reader.h"

#include <absl/strings/str_split.h>
#include <arrow/buffer.h>
#include <arrow/csv/parser.h>
#include <unicode/unistr.h>

#include <algorithm>

#include "transfer/arrow_status.h"

namespace fenceline::transfer {
namespace {

constexpr std::int64_t kBlockSize = 256 << 10;
constexpr std::size_t kMaxRecordSize = 16 << 20;

std::uint64_t count_line_terminators(std::string_view text) {
  const auto line_feed_count = std::ranges::count(text, '\n');
  return line_feed_count + (text.ends_with('\r') ? std::ranges::count(text, '\r') : 0);
}

/// Constructing Arrow's parser costs more than this whole function.
void split_unquoted_line(std::string_view line, char delimiter, CsvRecord& record) {
  line.remove_suffix(line.ends_with("\r\n") ? 2 : 1);
  std::size_t count = 0;
  for (const std::string_view text : absl::StrSplit(line, delimiter)) {
    if (count == record.fields.size()) record.fields.emplace_back();
    record.fields[count].text = text;
    record.fields[count++].is_quoted = false;
  }
  record.fields.resize(count);
}

}  // namespace

Result<CsvReader> CsvReader::open(const std::filesystem::path& path, const std::string& encoding,
                                  char delimiter) {
  CsvReader reader;
  reader.parse_options_.delimiter = delimiter;
  reader.parse_options_.ignore_empty_lines = false;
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
  if (is_file_read_ && !text_.empty() && !text_.ends_with('\n')) text_ += '\n';
  return {};
}

Result<std::string_view> CsvReader::peek_lines(std::size_t minimum_size) {
  while (true) {
    const std::string_view unread = std::string_view(text_).substr(text_offset_);
    const auto end = static_cast<std::size_t>(
        std::find_if(unread.begin() + std::min(minimum_size, unread.size()), unread.end(),
                     [](char character) { return character == '\n' || character == '\r'; }) -
        unread.begin());
    // The next byte decides whether a carriage return is a terminator by itself.
    if (end + 1 < unread.size()) {
      return unread.substr(0, end + (unread.substr(end).starts_with("\r\n") ? 2 : 1));
    }
    if (is_file_read_) return unread;
    if (unread.size() > kMaxRecordSize) {
      return make_error(
          ErrorCode::kProgramLimitExceeded,
          "line {}: the record exceeds {} bytes, or a quoted field has no closing quote", line_,
          kMaxRecordSize);
    }
    RETURN_IF_ERROR(read_block());
  }
}

Result<bool> CsvReader::read_record(CsvRecord& record) {
  for (std::size_t minimum_size = 0;;) {
    ASSIGN_OR_RETURN(const std::string_view lines, peek_lines(minimum_size));
    if (lines.empty()) return false;
    if (minimum_size == 0 && !lines.contains(parse_options_.quote_char)) {
      split_unquoted_line(lines, parse_options_.delimiter, record);
      record.line = line_++;
      text_offset_ += lines.size();
      return true;
    }
    arrow::csv::BlockParser parser(parse_options_, /*num_cols=*/-1, /*first_row=*/-1,
                                   /*max_num_rows=*/1);
    std::uint32_t record_size = 0;
    const arrow::Status status = parser.Parse(lines, &record_size);
    // Invalid means that there is no complete record: `lines` ends inside a quoted field.
    if (status.IsInvalid()) {
      if (lines.size() < minimum_size) {
        return make_error(ErrorCode::kBadCopyFileFormat,
                          "line {}: a quoted field has no closing quote", line_);
      }
      minimum_size = 2 * lines.size();
      continue;
    }
    RETURN_IF_ERROR(from_arrow(status));
    record.line = line_;
    record.fields.resize(parser.num_cols());
    auto field = record.fields.begin();
    RETURN_IF_ERROR(from_arrow(
        parser.VisitLastRow([&](const std::uint8_t* data, std::uint32_t size, bool is_quoted) {
          field->text.assign(reinterpret_cast<const char*>(data), size);
          field++->is_quoted = is_quoted;
          return arrow::Status::OK();
        })));
    line_ += count_line_terminators(lines.substr(0, record_size));
    text_offset_ += record_size;
    return true;
  }
}

double CsvReader::get_progress() const {
  return is_file_read_ ? 1 : static_cast<double>(file_offset_) / static_cast<double>(file_size_);
}

}  // namespace fenceline::transfer

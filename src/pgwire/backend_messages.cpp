#include "pgwire/backend_messages.h"

#include <algorithm>
#include <exception>
#include <utility>

#include "common/allocation_guard.h"
#include "common/byte_order.h"
#include "common/metrics.h"
#include "common/utf8.h"
#include "pgwire/sqlstate.h"
#include "schema/binary_format.h"
#include "schema/number_text.h"
#include "schema/string_text.h"

namespace fenceline::pgwire {
namespace {

constexpr std::size_t kLengthSize = sizeof(std::int32_t);
/// A report may quote any input, and is sent even if the memory budget is exhausted.
constexpr std::size_t kMaxReportFieldSize = 32 << 10;

Status check_message_size(std::size_t size) {
  if (std::in_range<std::int32_t>(size)) [[likely]]
    return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "a result row of {} bytes exceeds the maximum message size of 2 GiB", size);
}

/// Appends the header of a message, and fills in its length when destroyed. An exception removes
/// the message, so that an error can follow.
class MessageWriter {
 public:
  MessageWriter(std::string& output, char type) : output_(output), start_(output.size() + 1) {
    const char header[1 + kLengthSize] = {type};
    output.append(header, sizeof(header));
  }
  ~MessageWriter() {
    store_big_endian(&output_[start_], static_cast<std::int32_t>(output_.size() - start_));
    if (std::uncaught_exceptions() > 0) output_.resize(start_ - 1);
  }

  void write_int16(std::integral auto value) {
    append_big_endian(output_, static_cast<std::int16_t>(value));
  }
  void write_int32(std::integral auto value) {
    append_big_endian(output_, static_cast<std::int32_t>(value));
  }
  /// Ends `text` at a zero byte, which would otherwise end the field and begin another.
  void write_string(std::string_view text) {
    output_.append(text.substr(0, text.find('\0'))).push_back('\0');
  }

 private:
  std::string& output_;
  std::size_t start_;
};

/// Appends to a string through a pointer, without the cost of one call for each field. An exception
/// removes all that it has appended.
class OutputCursor {
 public:
  explicit OutputCursor(std::string& output)
      : output_(output),
        start_(output.size()),
        position_(output.data() + output.size()),
        end_(position_) {}
  ~OutputCursor() { output_.resize(std::uncaught_exceptions() > 0 ? start_ : get_offset()); }

  /// Returns the position, at which `size` bytes can be written.
  char* reserve_bytes(std::size_t size) {
    if (static_cast<std::size_t>(end_ - position_) < size) [[unlikely]]
      grow_output(size);
    return position_;
  }
  void set_position(char* position) { position_ = position; }
  std::size_t get_offset() const { return static_cast<std::size_t>(position_ - output_.data()); }

  Status write_field(std::string_view bytes) {
    RETURN_IF_ERROR(begin_field(bytes.size()));
    position_ = std::ranges::copy(bytes, position_).out;
    return {};
  }

  /// Converts `bytes` in parts, since a temporary copy of the text would not be reserved.
  Status write_bytea_text(std::string_view bytes) {
    constexpr std::size_t kPrefixSize = 2;
    constexpr std::size_t kPartSize = 16 << 10;
    RETURN_IF_ERROR(begin_field(kPrefixSize + 2 * bytes.size()));
    std::string text;
    for (std::size_t offset = 0; offset == 0 || offset < bytes.size(); offset += kPartSize) {
      text.clear();
      append_bytea_text(text, bytes.substr(offset, kPartSize));
      position_ += text.copy(position_, text.size(), offset == 0 ? 0 : kPrefixSize);
    }
    return {};
  }

 private:
  /// Writes the length of a field, and makes room for its `size` bytes.
  Status begin_field(std::size_t size) {
    if (static_cast<std::size_t>(end_ - position_) < kLengthSize + size) [[unlikely]]
      RETURN_IF_ERROR(check_allocation(2 * get_offset() + size));
    store_big_endian(reserve_bytes(kLengthSize + size), static_cast<std::int32_t>(size));
    position_ += kLengthSize;
    return {};
  }

  void grow_output(std::size_t size) {
    const std::size_t offset = get_offset();
    output_.resize(offset);
    output_.reserve(offset + size);
    output_.resize_and_overwrite(output_.capacity(),
                                 [](char*, std::size_t new_size) { return new_size; });
    position_ = output_.data() + offset;
    end_ = output_.data() + output_.size();
  }

  std::string& output_;
  std::size_t start_;
  char* position_;
  char* end_;
};

/// How one column of a batch is sent.
struct FieldEncoder {
  Status write_field(OutputCursor& cursor, std::size_t row, const FormatOptions& options) const {
    char* const target = cursor.reserve_bytes(kLengthSize + kMaxWrittenSize);
    char* const start = target + kLengthSize;
    if (column.is_null(row)) {
      store_big_endian(target, std::int32_t{-1});
      cursor.set_position(start);
    } else if (writer != nullptr) {
      char* const end = writer(start, type, column, row, options);
      store_big_endian(target, static_cast<std::int32_t>(end - start));
      cursor.set_position(end);
    } else if (is_sent_verbatim(type) || (is_bytea() && is_binary)) {
      return cursor.write_field(column.get_bytes(row));
    } else if (is_bytea()) {
      return cursor.write_bytea_text(column.get_bytes(row));
    } else {
      std::string bytes;
      if (is_binary) {
        RETURN_IF_ERROR(append_binary(bytes, type, column, row));
      } else {
        append_text(bytes, type, column, row, options);
      }
      return cursor.write_field(bytes);
    }
    return {};
  }

  std::size_t estimate_size(std::size_t row) const {
    const std::size_t size =
        column.physical_type == PhysicalType::kBytes ? column.get_bytes(row).size() : 0;
    return kLengthSize + kMaxWrittenSize + (is_bytea() && !is_binary ? 2 * size : size);
  }

  bool is_bytea() const { return type.id == TypeId::kBytea && !type.is_array; }

  const DataType& type;
  const ColumnVector& column;
  bool is_binary;
  ValueWriter writer = is_binary ? find_binary_writer(type) : find_text_writer(type);
};

Status write_rows(std::string& output, std::span<const FieldEncoder> encoders,
                  const FormatOptions& options, const RowBatch& batch) {
  constexpr std::size_t kHeaderSize = 1 + kLengthSize + sizeof(std::int16_t);
  OutputCursor cursor(output);
  // One allocation for a long row takes a third of the memory that doubling would.
  if (batch.row_count == 1 && AllocationGuard::get_current() != nullptr) {
    std::size_t size = kHeaderSize;
    for (const FieldEncoder& encoder : encoders) size += encoder.estimate_size(batch.offset);
    RETURN_IF_ERROR(check_message_size(size));
    RETURN_IF_ERROR(check_allocation(size));
    cursor.reserve_bytes(size);
  }
  for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
    char* const header = cursor.reserve_bytes(kHeaderSize);
    const std::size_t length_offset = cursor.get_offset() + 1;
    header[0] = 'D';
    store_big_endian(header + 1 + kLengthSize, static_cast<std::int16_t>(encoders.size()));
    cursor.set_position(header + kHeaderSize);
    for (const FieldEncoder& encoder : encoders)
      RETURN_IF_ERROR(encoder.write_field(cursor, row, options));
    const std::size_t length = cursor.get_offset() - length_offset;
    RETURN_IF_ERROR(check_message_size(length));
    store_big_endian(&output[length_offset], static_cast<std::int32_t>(length));
  }
  return {};
}

void append_report(std::string& output, char type, std::string_view severity,
                   std::string_view sqlstate, const Error& report) {
  if (type == 'E') {
    get_counter("fenceline_errors_total", "Errors sent to clients",
                {{"sqlstate", std::string(sqlstate)}})
        .Increment();
  }
  MessageWriter writer(output, type);
  const auto write_field = [&](char field, std::string_view text) {
    output.push_back(field);
    writer.write_string(truncate_text(text, kMaxReportFieldSize));
  };
  write_field('S', severity);
  write_field('V', severity);
  write_field('C', sqlstate);
  write_field('M', report.message);
  if (!report.detail.empty()) write_field('D', report.detail);
  if (report.position != 0) write_field('P', fmt::to_string(report.position));
  if (const ErrorSubject* subject = report.subject.get()) {
    if (!subject->schema.empty()) write_field('s', subject->schema);
    if (!subject->table.empty()) write_field('t', subject->table);
    if (!subject->column.empty()) write_field('c', subject->column);
    if (!subject->data_type.empty()) write_field('d', subject->data_type);
    if (!subject->constraint.empty()) write_field('n', subject->constraint);
  }
  // The JDBC driver prepares a statement again only if the error names this PostgreSQL routine.
  if (report.message == kChangedResultTypeMessage) write_field('R', "RevalidateCachedQuery");
  output.push_back('\0');
}

}  // namespace

void append_empty_message(std::string& output, EmptyMessage message) {
  const MessageWriter writer(output, std::to_underlying(message));
}

void append_authentication(std::string& output, AuthenticationStep step, std::string_view data) {
  MessageWriter writer(output, 'R');
  writer.write_int32(std::to_underlying(step));
  output.append(data);
}

void append_protocol_negotiation(std::string& output,
                                 std::span<const std::string> unknown_options) {
  constexpr std::int32_t kNewestVersion = 3 << 16;
  MessageWriter writer(output, 'v');
  writer.write_int32(kNewestVersion);
  writer.write_int32(unknown_options.size());
  for (const std::string& option : unknown_options) writer.write_string(option);
}

void append_backend_key(std::string& output, const CancelKey& key) {
  MessageWriter writer(output, 'K');
  writer.write_int32(key.process_id);
  writer.write_int32(key.secret);
}

void append_parameter_status(std::string& output, std::string_view name, std::string_view value) {
  MessageWriter writer(output, 'S');
  writer.write_string(name);
  writer.write_string(value);
}

void append_ready_for_query(std::string& output, char transaction_status) {
  const MessageWriter writer(output, 'Z');
  output.push_back(transaction_status);
}

void append_command_complete(std::string& output, std::string_view tag) {
  MessageWriter(output, 'C').write_string(tag);
}

void append_error(std::string& output, const Error& error, bool is_fatal) {
  append_report(output, 'E', is_fatal ? "FATAL" : "ERROR", get_sqlstate(error.code), error);
}

void append_fatal_error(std::string& output, std::string_view sqlstate, std::string_view message) {
  append_report(output, 'E', "FATAL", sqlstate, Error{.message = std::string(message)});
}

void append_notice(std::string& output, std::string_view severity, std::string_view sqlstate,
                   std::string_view message) {
  append_report(output, 'N', severity, sqlstate, Error{.message = std::string(message)});
}

void append_parameter_description(std::string& output, std::span<const DataType> types) {
  MessageWriter writer(output, 't');
  writer.write_int16(types.size());
  for (const DataType& type : types) writer.write_int32(get_type_oid(type));
}

void append_row_description(std::string& output, std::span<const ResultColumn> columns,
                            const FormatCodes& formats) {
  constexpr std::size_t kAttributeSize = 19;
  MessageWriter writer(output, 'T');
  writer.write_int16(columns.size());
  OutputCursor cursor(output);
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const ResultColumn& column = columns[index];
    const std::string_view name = std::string_view(column.name).substr(0, column.name.find('\0'));
    char* target = std::ranges::copy(name, cursor.reserve_bytes(name.size() + kAttributeSize)).out;
    const auto write_integer = [&]<typename T>(T value) {
      store_big_endian(target, value);
      target += sizeof(T);
    };
    *target++ = '\0';
    write_integer(std::int32_t{0});  // No source table,
    write_integer(std::int16_t{0});  // and no source column.
    write_integer(get_type_oid(column.type));
    write_integer(column.type.is_array ? std::int16_t{-1} : describe_type(column.type.id).size);
    write_integer(std::int32_t{column.type_modifier});
    write_integer(std::int16_t{formats.is_binary(index)});
    cursor.set_position(target);
  }
}

Status append_data_rows(std::string& output, std::span<const ResultColumn> columns,
                        const FormatCodes& formats, const FormatOptions& options,
                        const RowBatch& batch) {
  absl::InlinedVector<FieldEncoder, 16> encoders;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    encoders.push_back({columns[index].type, *batch.columns[index], formats.is_binary(index)});
  }
  const std::size_t previous_size = output.size();
  Status status = write_rows(output, encoders, options, batch);
  if (!status) {
    output.resize(previous_size);
    output.shrink_to_fit();
  }
  return status;
}

void append_copy_response(std::string& output, bool is_input, bool is_binary,
                          std::size_t column_count) {
  MessageWriter writer(output, is_input ? 'G' : 'H');
  output.push_back(is_binary ? 1 : 0);
  writer.write_int16(column_count);
  for (std::size_t index = 0; index < column_count; ++index) writer.write_int16(is_binary ? 1 : 0);
}

}  // namespace fenceline::pgwire

#include "pgwire/backend_messages.h"

#include <algorithm>
#include <utility>

#include "common/byte_order.h"
#include "pgwire/sqlstate.h"
#include "schema/binary_format.h"

namespace fenceline::pgwire {
namespace {

constexpr std::size_t kLengthSize = sizeof(std::int32_t);

/// Appends the header of a message, and fills in its length when destroyed.
class MessageWriter {
 public:
  MessageWriter(std::string& output, char type) : output_(output), start_(output.size() + 1) {
    const char header[1 + kLengthSize] = {type};
    output.append(header, sizeof(header));
  }
  ~MessageWriter() {
    store_big_endian(&output_[start_], static_cast<std::int32_t>(output_.size() - start_));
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

void append_report(std::string& output, char type, std::string_view severity,
                   std::string_view sqlstate, const Error& report) {
  MessageWriter writer(output, type);
  const auto write_field = [&](char field, std::string_view text) {
    output.push_back(field);
    writer.write_string(text);
  };
  write_field('S', severity);
  write_field('V', severity);
  write_field('C', sqlstate);
  write_field('M', report.message);
  if (!report.detail.empty()) write_field('D', report.detail);
  if (report.position != 0) write_field('P', fmt::to_string(report.position));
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
  MessageWriter writer(output, 'T');
  writer.write_int16(columns.size());
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const DataType& type = columns[index].type;
    writer.write_string(columns[index].name);
    writer.write_int32(0);  // No source table,
    writer.write_int16(0);  // and no source column.
    writer.write_int32(get_type_oid(type));
    writer.write_int16(type.is_array ? -1 : describe_type(type.id).size);
    writer.write_int32(columns[index].type_modifier);
    writer.write_int16(formats.is_binary(index) ? 1 : 0);
  }
}

void append_data_rows(std::string& output, std::span<const ResultColumn> columns,
                      const FormatCodes& formats, const FormatOptions& options,
                      const RowBatch& batch) {
  for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
    MessageWriter writer(output, 'D');
    writer.write_int16(columns.size());
    for (std::size_t index = 0; index < columns.size(); ++index) {
      const ColumnVector& column = *batch.columns[index];
      writer.write_int32(-1);
      if (column.is_null(row)) continue;
      const std::size_t start = output.size();
      if (formats.is_binary(index)) {
        append_binary(output, columns[index].type, column, row);
      } else {
        append_text(output, columns[index].type, column, row, options);
      }
      store_big_endian(&output[start - kLengthSize],
                       static_cast<std::int32_t>(output.size() - start));
    }
  }
}

void append_copy_response(std::string& output, bool is_input, bool is_binary,
                          std::size_t column_count) {
  MessageWriter writer(output, is_input ? 'G' : 'H');
  output.push_back(is_binary ? 1 : 0);
  writer.write_int16(column_count);
  for (std::size_t index = 0; index < column_count; ++index) writer.write_int16(is_binary ? 1 : 0);
}

}  // namespace fenceline::pgwire

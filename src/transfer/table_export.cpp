#include "transfer/table_export.h"

#include <absl/strings/ascii.h>
#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <fmt/ranges.h>
#include <parquet/arrow/writer.h>

#include <future>
#include <ranges>

#include "common/file.h"
#include "transfer/arrow_conversion.h"
#include "transfer/arrow_status.h"
#include "transfer/csv_dialect.h"
#include "transfer/csv_record.h"
#include "transfer/output_file.h"
#include "transfer/progress_bar.h"
#include "transfer/spreadsheet_format.h"
#include "transfer/sql_client.h"

namespace fenceline::transfer {
namespace {

constexpr std::int64_t kBufferSize = 1 << 20;
/// With the library's limit, a column of distinct values fills a dictionary for most of a row
/// group.
constexpr std::int64_t kMaxDictionarySize = 64 << 10;

/// Replaces the first `old_size` bytes of the file with `prefix`, which is not shorter.
Status replace_file_prefix(const std::string& path, std::int64_t old_size,
                           std::string_view prefix) {
  const File file(path);
  const std::uint64_t shift = prefix.size() - old_size;
  bool is_written = true;
  for (auto end = static_cast<std::int64_t>(file.get_size()); is_written && end > old_size;) {
    const std::int64_t size = std::min(kBufferSize, end - old_size);
    end -= size;
    const std::optional<std::string> block = file.read(end, size);
    is_written = block && file.write(end + shift, "", *block);
  }
  if (is_written && file.write(0, "", prefix)) return {};
  return make_error(ErrorCode::kIoError, "{}: cannot rewrite the header; check the free disk space",
                    path);
}

struct CopySource {
  /// A table, or a query in parentheses.
  std::string sql;
  std::vector<TableColumn> columns;
};

/// Returns the columns that `COPY table` writes, which omit the generated ones. Only the end of its
/// connection stops a COPY after the header, so this opens another one.
Result<std::vector<std::string>> fetch_copied_column_names(const std::string& dsn,
                                                           const std::string& table) {
  ASSIGN_OR_RETURN(SqlClient client, SqlClient::connect(dsn));
  std::vector<CsvField> fields;
  const auto read_header = [&](std::string_view record) -> Status {
    parse_csv_record(record, {}, fields);
    return make_error(ErrorCode::kBadCopyFileFormat, "the server sent a malformed COPY header");
  };
  const Result<std::uint64_t> result = client.receive_copy(
      fmt::format("COPY {} TO STDOUT (FORMAT csv, HEADER)", table), read_header);
  if (!result && fields.empty()) return std::unexpected(result.error());
  return fields | std::views::transform(&CsvField::text) | std::ranges::to<std::vector>();
}

/// Uses no catalog. Those describe today's columns under `fenceline.as_of`, and omit the partition
/// tables of a parent that has other partitions.
Result<CopySource> describe_by_query(SqlClient& client, const std::string& dsn,
                                     const std::string& table) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, fetch_copied_column_names(dsn, table));
  auto expressions =
      names | std::views::transform(quote_identifier) | std::ranges::to<std::vector>();
  const auto format_query = [&] {
    return fmt::format("SELECT {} FROM {}", fmt::join(expressions, ", "), table);
  };
  ASSIGN_OR_RETURN(std::vector<TableColumn> columns, client.describe_query(format_query()));
  for (const auto& [column, expression] : std::views::zip(columns, expressions)) {
    if (is_column_type(column.type)) continue;
    // An enum or an array, which every format writes as text.
    column.type = DataType{TypeId::kText};
    expression = fmt::format("{0}::text AS {0}", expression);
  }
  return CopySource{fmt::format("({})", format_query()), std::move(columns)};
}

/// Starts a transaction in which a COPY fails if the columns change after their description.
Result<CopySource> pin_columns(SqlClient& client, const std::string& dsn,
                               const std::string& table) {
  RETURN_IF_ERROR(client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ"));
  ASSIGN_OR_RETURN(
      const auto rows,
      client.fetch_rows(
          "SELECT current_setting('fenceline.as_of') = '' AND to_regclass($1::text) IS NOT NULL",
          {table}));
  if (rows.at(0).at(0) != "t") return describe_by_query(client, dsn, table);
  ASSIGN_OR_RETURN(std::vector<TableColumn> columns, client.describe_table(table));
  return CopySource{table, std::move(columns)};
}

/// Passes the header and each row, as one record of COPY's CSV format, to `write_record`.
Result<std::uint64_t> receive_csv(SqlClient& client, const std::string& table, auto write_record) {
  ProgressBar progress_bar;
  std::uint64_t record_count = 0;
  return client.receive_copy(fmt::format("COPY {} TO STDOUT (FORMAT csv, HEADER)", table),
                             [&](std::string_view record) {
                               progress_bar.show_progress(record_count++);
                               return write_record(record);
                             });
}

Result<std::uint64_t> write_spreadsheet(SqlClient& client, const CopySource& source,
                                        const OutputStream& output) {
  SpreadsheetFormatter formatter(source.columns);
  return receive_csv(client, source.sql, [&](std::string_view record) {
    return from_arrow(output->Write(formatter.format_record(record)));
  });
}

/// `output` writes to the file `path`.
Result<std::uint64_t> write_csv(SqlClient& client, const std::string& table,
                                const OutputStream& output, const std::string& path) {
  std::string header;
  std::optional<HeaderMatcher> header_matcher;
  bool requires_mark = false;
  const auto write_record = [&](std::string_view record) {
    if (!header_matcher) {
      header = record;
      header_matcher = make_header_matcher(record);
      // Import looks for escapes in every line but the first.
      requires_mark = record.substr(record.find_first_of("\r\n")).contains('\\');
    } else {
      requires_mark = requires_mark || requires_export_mark(*header_matcher, record);
    }
    return from_arrow(output->Write(record));
  };
  ASSIGN_OR_RETURN(const std::uint64_t row_count, receive_csv(client, table, write_record));
  if (!requires_mark) return row_count;
  RETURN_IF_ERROR(from_arrow(output->Flush()));
  RETURN_IF_ERROR(replace_file_prefix(path, std::ssize(header), add_export_mark(header)));
  return row_count;
}

Result<std::shared_ptr<arrow::RecordBatch>> make_record_batch(std::span<const TableColumn> columns,
                                                              std::span<const ColumnVector> rows) {
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const auto& [column, values] : std::views::zip(columns, rows)) {
    ASSIGN_OR_RETURN(arrays.emplace_back(), to_arrow_array(column.type, values));
    fields.push_back(arrow::field(column.name, arrays.back()->type()));
  }
  return arrow::RecordBatch::Make(arrow::schema(fields), std::ssize(rows.front()), arrays);
}

Result<std::uint64_t> write_parquet(SqlClient& client, const CopySource& source,
                                    const OutputStream& output) {
  ProgressBar progress_bar;
  std::uint64_t row_count = 0;
  std::unique_ptr<parquet::arrow::FileWriter> writer;
  const auto write_rows = [&](const std::vector<ColumnVector>& rows) -> Status {
    ASSIGN_OR_RETURN(const auto batch, make_record_batch(source.columns, rows));
    if (!writer) {
      const auto properties = parquet::WriterProperties::Builder()
                                  .compression(arrow::Compression::ZSTD)
                                  ->dictionary_pagesize_limit(kMaxDictionarySize)
                                  ->enable_page_checksum()
                                  ->build();
      ASSIGN_OR_RETURN(
          writer, from_arrow(parquet::arrow::FileWriter::Open(
                      *batch->schema(), arrow::default_memory_pool(), output, properties,
                      parquet::ArrowWriterProperties::Builder().set_use_threads(true)->build())));
    }
    row_count += batch->num_rows();
    progress_bar.show_progress(row_count);
    // Only the columns of a buffered row group are encoded in parallel.
    RETURN_IF_ERROR(from_arrow(writer->NewBufferedRowGroup()));
    return from_arrow(writer->WriteRecordBatch(*batch));
  };
  // One batch is compressed while the next one is received.
  std::future<Status> pending_write;
  const auto start_write = [&](std::vector<ColumnVector> rows) -> Status {
    if (pending_write.valid()) RETURN_IF_ERROR(pending_write.get());
    pending_write = std::async(std::launch::async, write_rows, std::move(rows));
    return {};
  };
  RETURN_IF_ERROR(client.receive_rows(source.sql, source.columns, start_write));
  RETURN_IF_ERROR(pending_write.get());
  RETURN_IF_ERROR(from_arrow(writer->Close()));
  return row_count;
}

}  // namespace

Result<std::uint64_t> export_table(const ExportRequest& request) {
  const std::string extension = absl::AsciiStrToLower(request.path.extension().string());
  if (extension != ".csv" && extension != ".parquet") {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "{}: the extension must be .csv or .parquet", request.path.string());
  }
  if (request.is_for_spreadsheet && extension != ".csv") {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "{}: --spreadsheet requires the extension .csv", request.path.string());
  }
  const auto write_rows = [&](const OutputStream& output,
                              const std::string& path) -> Result<std::uint64_t> {
    ASSIGN_OR_RETURN(SqlClient client, SqlClient::connect(request.dsn));
    const std::string table = quote_table_name(request.table);
    if (extension == ".csv" && !request.is_for_spreadsheet)
      return write_csv(client, table, output, path);
    ASSIGN_OR_RETURN(const CopySource source, pin_columns(client, request.dsn, table));
    if (request.is_for_spreadsheet) return write_spreadsheet(client, source, output);
    return write_parquet(client, source, output);
  };
  std::uint64_t row_count = 0;
  const auto write_content = [&](const OutputStream& output, const std::string& path) -> Status {
    ASSIGN_OR_RETURN(row_count, write_rows(output, path));
    return {};
  };
  RETURN_IF_ERROR(write_file_atomically(request.path, request.may_overwrite, write_content));
  return row_count;
}

}  // namespace fenceline::transfer

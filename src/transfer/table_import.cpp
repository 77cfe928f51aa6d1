#include "transfer/table_import.h"

#include <algorithm>
#include <deque>
#include <future>
#include <random>

#include "transfer/input_file.h"
#include "transfer/progress_bar.h"
#include "transfer/row_source.h"

namespace fenceline::transfer {
namespace {

/// Copies the files of a request into one table.
class FileLoader {
 public:
  FileLoader(const ImportRequest& request, SqlClient& client, std::string target,
             std::vector<TableColumn> columns)
      : request_(request),
        client_(client),
        target_(std::move(target)),
        columns_(std::move(columns)) {}

  Result<std::uint64_t> load_files(std::span<const InputFile> inputs) {
    for (const InputFile& input : inputs) total_size_ += static_cast<double>(input.get_size());
    for (const InputFile& input : inputs) {
      if (Status status = load_file(input); !status) {
        status.error().message.insert(0, input.get_name().string() + ": ");
        return std::unexpected(std::move(status).error());
      }
    }
    return row_count_;
  }

 private:
  Status load_file(const InputFile& input) {
    ASSIGN_OR_RETURN(const InputFile pinned_input, input.pin_content());
    Status status = copy_rows(pinned_input);
    // A concurrent write is also the cause of any malformed record.
    RETURN_IF_ERROR(pinned_input.check_unchanged());
    return status;
  }

  Status copy_rows(const InputFile& input) {
    const std::filesystem::path& path = input.get_name();
    ASSIGN_OR_RETURN(const InputFile content, input.decompress());
    RETURN_IF_ERROR(content.check_complete());
    const auto open_source = content.is_parquet() ? open_parquet_source : open_csv_source;
    ASSIGN_OR_RETURN(auto file,
                     open_source(content.get_content_path(), columns_, request_.options));
    ASSIGN_OR_RETURN(const auto source,
                     add_path_columns(std::move(file), path, columns_, request_.options));
    const auto size = static_cast<double>(input.get_size());
    RETURN_IF_ERROR(client_.start_copy(target_, source->get_columns()));
    RETURN_IF_ERROR(send_rows(*source, size));
    loaded_size_ += size;
    RETURN_IF_ERROR(client_.finish_copy());
    for (const TableColumn& column : columns_) {
      if (!std::ranges::contains(source->get_columns(), column.name, &TableColumn::name)) {
        progress_bar_.print_line(fmt::format("{}: no column {:?}; the rows get its default",
                                             path.string(), column.name));
      }
    }
    return {};
  }

  /// One batch is read, several are encoded, and one is sent at the same time.
  Status send_rows(RowSource& source, double file_size) {
    constexpr std::size_t kMaxEncodingCount = 4;
    const auto start_read = [&] {
      return std::async(std::launch::async, &RowSource::read_rows, &source);
    };
    std::deque<std::future<std::string>> encodings;
    const auto send_batches = [&](std::size_t remaining_count) -> Status {
      for (; encodings.size() > remaining_count; encodings.pop_front())
        RETURN_IF_ERROR(client_.send_copy_data(encodings.front().get()));
      return {};
    };
    for (auto pending_read = start_read();;) {
      ASSIGN_OR_RETURN(std::vector<ColumnVector> rows, pending_read.get());
      if (rows.front().size() == 0) return send_batches(0);
      row_count_ += rows.front().size();
      progress_bar_.show_progress(row_count_,
                                  (loaded_size_ + file_size * source.get_progress()) / total_size_);
      pending_read = start_read();
      encodings.push_back(
          std::async(std::launch::async, encode_copy_rows, source.get_columns(), std::move(rows)));
      RETURN_IF_ERROR(send_batches(kMaxEncodingCount));
    }
  }

  const ImportRequest& request_;
  SqlClient& client_;
  std::string target_;
  std::vector<TableColumn> columns_;
  ProgressBar progress_bar_;
  double total_size_ = 0;
  double loaded_size_ = 0;
  std::uint64_t row_count_ = 0;
};

/// The name is in the schema of `table`, and differs between concurrent imports.
Result<std::string> make_staging_table_name(SqlClient& client, const std::string& table) {
  ASSIGN_OR_RETURN(const std::string schema, client.fetch_schema_name(table));
  std::random_device random;
  return fmt::format("{}.import_{:08x}{:08x}", quote_identifier(schema), random(), random());
}

/// Exchanges the partition with `staging_table`, which has `row_count` rows, and drops that table.
/// Returns the number of rows that the partition had.
Result<std::uint64_t> replace_partition(SqlClient& client, const ImportRequest& request,
                                        const std::string& staging_table, std::uint64_t row_count) {
  if (row_count == 0) {
    return make_error(
        ErrorCode::kDataException,
        "the files have no rows; to empty partition {:?}, use ALTER TABLE ... TRUNCATE PARTITION",
        request.partition);
  }
  RETURN_IF_ERROR(client.execute(fmt::format("ALTER TABLE {} EXCHANGE PARTITION {} WITH TABLE {}",
                                             quote_table_name(request.table),
                                             quote_identifier(request.partition), staging_table)));
  // A count before the exchange, which takes the table's lock, would miss a concurrent writer's
  // rows.
  ASSIGN_OR_RETURN(const std::uint64_t replaced_row_count,
                   client.fetch_integer("SELECT count(*) FROM " + staging_table));
  if (2 * row_count < replaced_row_count && !request.may_shrink) {
    return make_error(ErrorCode::kDataException,
                      "the files have {} rows, fewer than half of the {} rows of partition {:?}; "
                      "check that they are complete, and pass --allow-shrink",
                      row_count, replaced_row_count, request.partition);
  }
  RETURN_IF_ERROR(client.execute("DROP TABLE " + staging_table));
  return replaced_row_count;
}

}  // namespace

Result<ImportSummary> import_files(const ImportRequest& request) {
  // No lock is held while the writer of a pipe is waited for.
  ASSIGN_OR_RETURN(const std::vector<InputFile> inputs, open_input_files(request.paths));
  ASSIGN_OR_RETURN(SqlClient client, SqlClient::connect(request.dsn));
  const std::string table = quote_table_name(request.table);
  const bool replaces_partition = !request.partition.empty();
  std::string target = table;
  RETURN_IF_ERROR(client.execute("BEGIN"));
  if (replaces_partition) {
    ASSIGN_OR_RETURN(target, make_staging_table_name(client, table));
    RETURN_IF_ERROR(client.create_staging_table(target, table));
  }
  ASSIGN_OR_RETURN(const auto columns, client.describe_table(target));
  ImportSummary summary;
  ASSIGN_OR_RETURN(summary.row_count,
                   FileLoader(request, client, target, columns).load_files(inputs));
  // Only the first COPY locks the table, and binary values do not carry their types.
  ASSIGN_OR_RETURN(const auto locked_columns, client.describe_table(target));
  if (locked_columns != columns) {
    return make_error(ErrorCode::kSerializationFailure,
                      "the columns of {} changed during the import; retry it", table);
  }
  if (replaces_partition) {
    ASSIGN_OR_RETURN(summary.replaced_row_count,
                     replace_partition(client, request, target, summary.row_count));
  }
  RETURN_IF_ERROR(client.commit());
  return summary;
}

}  // namespace fenceline::transfer

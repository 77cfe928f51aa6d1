#include "transfer/table_import.h"

#include <algorithm>
#include <fstream>
#include <future>
#include <random>

#include "transfer/progress_bar.h"
#include "transfer/row_source.h"

namespace fenceline::transfer {
namespace {

bool is_parquet_file(const std::filesystem::path& path) {
  std::string magic(4, '\0');
  std::ifstream(path, std::ios::binary).read(magic.data(), std::ssize(magic));
  return magic == "PAR1";
}

/// Copies the files of a request into one table.
class FileLoader {
 public:
  FileLoader(const ImportRequest& request, SqlClient& client, std::string target,
             std::vector<TableColumn> columns)
      : request_(request),
        client_(client),
        target_(std::move(target)),
        columns_(std::move(columns)) {}

  Result<std::uint64_t> load_files() {
    for (const auto& path : request_.paths)
      total_size_ += static_cast<double>(std::filesystem::file_size(path));
    for (const auto& path : request_.paths) {
      if (Status status = load_file(path); !status) {
        status.error().message.insert(0, path.string() + ": ");
        return std::unexpected(std::move(status).error());
      }
    }
    return row_count_;
  }

 private:
  Status load_file(const std::filesystem::path& path) {
    const auto open_source = is_parquet_file(path) ? open_parquet_source : open_csv_source;
    ASSIGN_OR_RETURN(const auto source, open_source(path, columns_, request_.options));
    const auto size = static_cast<double>(std::filesystem::file_size(path));
    RETURN_IF_ERROR(client_.start_copy(target_, source->get_columns()));
    // One batch is read while the previous one is sent.
    const auto start_read = [&] {
      return std::async(std::launch::async, &RowSource::read_rows, source.get());
    };
    for (auto pending_read = start_read();;) {
      ASSIGN_OR_RETURN(const std::vector<ColumnVector> rows, pending_read.get());
      if (rows.front().size() == 0) break;
      const double progress = source->get_progress();
      pending_read = start_read();
      RETURN_IF_ERROR(client_.send_rows(source->get_columns(), rows));
      row_count_ += rows.front().size();
      progress_bar_.show_progress(row_count_, (loaded_size_ + size * progress) / total_size_);
    }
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
std::string make_staging_table_name(std::string_view table) {
  std::random_device random;
  return quote_table_name(fmt::format("{}import_{:08x}{:08x}", table.substr(0, table.find('.') + 1),
                                      random(), random()));
}

}  // namespace

Result<std::uint64_t> import_files(const ImportRequest& request) {
  ASSIGN_OR_RETURN(SqlClient client, SqlClient::connect(request.dsn));
  const std::string table = quote_table_name(request.table);
  const bool replaces_partition = !request.partition.empty();
  const std::string target = replaces_partition ? make_staging_table_name(request.table) : table;
  RETURN_IF_ERROR(client.execute("BEGIN"));
  if (replaces_partition) {
    RETURN_IF_ERROR(
        client.execute(fmt::format("CREATE TABLE {} (LIKE {} INCLUDING ALL)", target, table)));
  }
  ASSIGN_OR_RETURN(const auto columns, client.describe_table(target));
  ASSIGN_OR_RETURN(const std::uint64_t row_count,
                   FileLoader(request, client, target, columns).load_files());
  // Only the first COPY locks the table, and binary values do not carry their types.
  ASSIGN_OR_RETURN(const auto locked_columns, client.describe_table(target));
  if (locked_columns != columns) {
    return make_error(ErrorCode::kSerializationFailure,
                      "the columns of {} changed during the import; retry it", table);
  }
  if (replaces_partition) {
    if (row_count == 0) {
      return make_error(
          ErrorCode::kDataException,
          "the files have no rows; to empty partition {:?}, use ALTER TABLE ... TRUNCATE PARTITION",
          request.partition);
    }
    RETURN_IF_ERROR(client.execute(
        fmt::format("ALTER TABLE {0} EXCHANGE PARTITION {1} WITH TABLE {2}; DROP TABLE {2}", table,
                    quote_identifier(request.partition), target)));
  }
  RETURN_IF_ERROR(client.commit());
  return row_count;
}

}  // namespace fenceline::transfer

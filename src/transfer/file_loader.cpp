#include "transfer/file_loader.h"

#include <algorithm>
#include <deque>
#include <future>

#include "transfer/row_source.h"

namespace fenceline::transfer {
namespace {

/// The server sorts each COPY by itself, so one for each file would rewrite the blocks of the
/// earlier files. Up to this total size that costs little, and the server's errors then concern one
/// file.
constexpr std::uintmax_t kMaxSeparateCopySize = 4 << 20;
/// Beyond the next file, downloads run ahead within these limits.
constexpr std::size_t kMaxDownloadCount = 8;
constexpr std::uintmax_t kMaxDownloadSize = 256 << 20;

Status add_context(Status status, const std::string& name) {
  if (!status) status.error().message.insert(0, name + ": ");
  return status;
}

class FileLoader {
 public:
  FileLoader(SqlClient& client, std::string target, std::span<const InputFile> inputs,
             const ImportOptions& options, ImportProgress& progress)
      : client_(client),
        target_(std::move(target)),
        inputs_(inputs),
        options_(options),
        progress_(progress) {}

  Result<std::uint64_t> load_files() {
    ASSIGN_OR_RETURN(columns_, client_.describe_table(target_));
    const bool shares_copy = sum_sizes(inputs_) > kMaxSeparateCopySize;
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      context_ = inputs_[index].get_name();
      Status status = load_file(index);
      if (status && (!shares_copy || index + 1 == inputs_.size())) status = finish_copy();
      RETURN_IF_ERROR(add_context(std::move(status), context_));
    }
    // Only the first COPY locks the table, and binary values do not carry their types.
    ASSIGN_OR_RETURN(const auto locked_columns, client_.describe_table(target_));
    if (locked_columns == columns_) return row_count_;
    return make_error(ErrorCode::kSerializationFailure,
                      "the columns of {} changed during the import; retry it", target_);
  }

  void revert_progress() { progress_.add_work(-row_count_, -loaded_size_); }

 private:
  Result<InputFile> pin_input(std::size_t index) {
    if (!inputs_[index].is_remote()) return inputs_[index].pin_content();
    for (std::size_t count = downloads_.size();
         count < std::min(kMaxDownloadCount, inputs_.size() - index) &&
         (count < 2 || sum_sizes(inputs_.subspan(index, count + 1)) <= kMaxDownloadSize);
         ++count) {
      downloads_.push_back(
          std::async(std::launch::async, &InputFile::pin_content, &inputs_[index + count]));
    }
    Result<InputFile> input = downloads_.front().get();
    downloads_.pop_front();
    return input;
  }

  Status load_file(std::size_t index) {
    ASSIGN_OR_RETURN(const InputFile pinned_input, pin_input(index));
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
    ASSIGN_OR_RETURN(auto file, open_source(content.get_content_path(), columns_, options_));
    ASSIGN_OR_RETURN(const auto source,
                     add_path_columns(std::move(file), path, columns_, options_));
    if (!std::ranges::equal(source->get_columns(), copied_columns_)) {
      if (!copied_columns_.empty()) RETURN_IF_ERROR(finish_copy());
      copied_columns_.assign(source->get_columns().begin(), source->get_columns().end());
      first_copied_name_ = path;
      RETURN_IF_ERROR(client_.start_copy(target_, copied_columns_));
    }
    last_copied_name_ = path;
    RETURN_IF_ERROR(send_rows(*source, static_cast<double>(input.get_size())));
    for (const TableColumn& column : columns_) {
      if (!std::ranges::contains(copied_columns_, column.name, &TableColumn::name)) {
        notices_.push_back(fmt::format("{}: no column {:?}; the rows get its default",
                                       path.string(), column.name));
      }
    }
    return {};
  }

  Status finish_copy() {
    copied_columns_.clear();
    if (Status status = client_.finish_copy(); !status) {
      context_ = first_copied_name_;
      if (last_copied_name_ != first_copied_name_) context_ += " to " + last_copied_name_;
      return status;
    }
    for (const std::string& notice : std::exchange(notices_, {})) progress_.print_line(notice);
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
    const double initial_size = loaded_size_;
    for (auto pending_read = start_read();;) {
      ASSIGN_OR_RETURN(std::vector<ColumnVector> rows, pending_read.get());
      if (rows.front().size() == 0) return send_batches(0);
      const double loaded_size = initial_size + file_size * source.get_progress();
      progress_.add_work(std::ssize(rows.front()), loaded_size - loaded_size_);
      row_count_ += std::ssize(rows.front());
      loaded_size_ = loaded_size;
      pending_read = start_read();
      encodings.push_back(
          std::async(std::launch::async, encode_copy_rows, source.get_columns(), std::move(rows)));
      RETURN_IF_ERROR(send_batches(kMaxEncodingCount));
    }
  }

  SqlClient& client_;
  const std::string target_;
  const std::span<const InputFile> inputs_;
  const ImportOptions& options_;
  ImportProgress& progress_;
  std::vector<TableColumn> columns_;
  /// Of the next inputs, in their order.
  std::deque<std::future<Result<InputFile>>> downloads_;
  /// The files that an error concerns.
  std::string context_;
  /// Empty unless a COPY is open.
  std::vector<TableColumn> copied_columns_;
  std::string first_copied_name_;
  std::string last_copied_name_;
  std::vector<std::string> notices_;
  double loaded_size_ = 0;
  std::int64_t row_count_ = 0;
};

}  // namespace

std::uintmax_t sum_sizes(std::span<const InputFile> inputs) {
  std::uintmax_t size = 0;
  for (const InputFile& input : inputs) size += input.get_size();
  return size;
}

void ImportProgress::add_work(std::int64_t row_count, double size) {
  const std::scoped_lock lock(mutex_);
  row_count_ += row_count;
  size_ += size;
  bar_.show_progress(row_count_, size_ / total_size_);
}

Result<std::uint64_t> load_files(SqlClient& client, const std::string& quoted_name,
                                 std::span<const InputFile> inputs, const ImportOptions& options,
                                 ImportProgress& progress) {
  FileLoader loader(client, quoted_name, inputs, options, progress);
  Result<std::uint64_t> row_count = loader.load_files();
  if (!row_count) loader.revert_progress();
  return row_count;
}

}  // namespace fenceline::transfer

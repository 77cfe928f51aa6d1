#pragma once

#include <mutex>

#include "transfer/import_options.h"
#include "transfer/input_file.h"
#include "transfer/progress_bar.h"
#include "transfer/sql_client.h"

namespace fenceline::transfer {

std::uintmax_t sum_sizes(std::span<const InputFile> inputs);

/// The progress of all loads of one import. Thread-safe.
class ImportProgress {
 public:
  explicit ImportProgress(std::uintmax_t total_size)
      : total_size_(static_cast<double>(total_size)) {}

  /// `size` counts bytes of the files. Both are negative for the work of a load that failed.
  void add_work(std::int64_t row_count, double size);
  void print_line(std::string_view text) const { bar_.print_line(text); }

 private:
  const double total_size_;
  std::mutex mutex_;
  ProgressBar bar_;
  std::int64_t row_count_ = 0;
  double size_ = 0;
};

/// Copies `inputs` into the table `quoted_name`, within the open transaction of `client`. Returns
/// the number of rows. Errors name their files.
Result<std::uint64_t> load_files(SqlClient& client, const std::string& quoted_name,
                                 std::span<const InputFile> inputs, const ImportOptions& options,
                                 ImportProgress& progress);

}  // namespace fenceline::transfer

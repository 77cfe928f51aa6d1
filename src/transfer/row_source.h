#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "transfer/import_options.h"
#include "transfer/sql_client.h"

namespace fenceline::transfer {

/// The rows of one file, converted to the types of a table. Errors name the position in the file.
class RowSource {
 public:
  virtual ~RowSource() = default;

  /// The table's columns that the file has, in the order of the file. Never empty.
  virtual std::span<const TableColumn> get_columns() const = 0;
  /// Returns vectors without rows at the end of the file.
  virtual Result<std::vector<ColumnVector>> read_rows() = 0;
  /// From 0 to 1.
  virtual double get_progress() const = 0;
};

/// `options` must outlive the source.
Result<std::unique_ptr<RowSource>> open_csv_source(const std::filesystem::path& path,
                                                   std::span<const TableColumn> table,
                                                   const ImportOptions& options);
Result<std::unique_ptr<RowSource>> open_parquet_source(const std::filesystem::path& path,
                                                       std::span<const TableColumn> table,
                                                       const ImportOptions& options);

/// Appends the columns of `table` that `file` lacks and that a directory of `path` names, as
/// `region=us` does in a Hive-partitioned data set.
Result<std::unique_ptr<RowSource>> add_path_columns(std::unique_ptr<RowSource> file,
                                                    const std::filesystem::path& path,
                                                    std::span<const TableColumn> table,
                                                    const ImportOptions& options);

}  // namespace fenceline::transfer

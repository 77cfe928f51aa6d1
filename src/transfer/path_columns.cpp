#include <absl/strings/str_split.h>
#include <arrow/util/uri.h>

#include <algorithm>
#include <ranges>

#include "transfer/column_mapping.h"
#include "transfer/input_file.h"
#include "transfer/row_source.h"
#include "transfer/value_conversion.h"

namespace fenceline::transfer {
namespace {

Result<Value> parse_directory_value(const std::string& encoded_text, const TableColumn& column,
                                    const ImportOptions& options) {
  ColumnVector values(column.type.get_physical_type());
  if (encoded_text == "__HIVE_DEFAULT_PARTITION__" || encoded_text == options.null_text) {
    RETURN_IF_ERROR(append_null_value(values, column));
  } else if (encoded_text == "NULL" && !options.null_text) {
    return make_ambiguous_null_error(encoded_text);
  } else {
    RETURN_IF_ERROR(append_text_value(values, column.type, arrow::util::UriUnescape(encoded_text),
                                      options.value_options));
  }
  return values.get_value(0);
}

/// Appends constant columns to those of another source.
class PathColumnSource final : public RowSource {
 public:
  explicit PathColumnSource(std::unique_ptr<RowSource> file)
      : file_(std::move(file)),
        columns_(file_->get_columns().begin(), file_->get_columns().end()) {}

  /// Ignores a `column` that the file has.
  Status add_column(const TableColumn& column, const std::string& encoded_text,
                    const ImportOptions& options) {
    if (std::ranges::contains(file_->get_columns(), column)) return {};
    if (std::ranges::contains(columns_, column))
      return make_error(ErrorCode::kDuplicateColumn, "the path names this column twice");
    ASSIGN_OR_RETURN(values_.emplace_back(), parse_directory_value(encoded_text, column, options));
    columns_.push_back(column);
    return {};
  }

  std::span<const TableColumn> get_columns() const override { return columns_; }
  double get_progress() const override { return file_->get_progress(); }

  Result<std::vector<ColumnVector>> read_rows() override {
    ASSIGN_OR_RETURN(std::vector<ColumnVector> rows, file_->read_rows());
    const std::size_t row_count = rows.front().size();
    for (const Value& value : values_) {
      ColumnVector& output = rows.emplace_back(columns_[rows.size()].type.get_physical_type());
      for (std::size_t row = 0; row < row_count; ++row) output.append_value(value);
    }
    return rows;
  }

 private:
  std::unique_ptr<RowSource> file_;
  std::vector<TableColumn> columns_;
  /// One for each of `columns_` that the file lacks.
  std::vector<Value> values_;
};

}  // namespace

Result<std::unique_ptr<RowSource>> add_path_columns(std::unique_ptr<RowSource> file,
                                                    const std::filesystem::path& path,
                                                    std::span<const TableColumn> table,
                                                    const ImportOptions& options) {
  if (path == "-") return file;
  auto source = std::make_unique<PathColumnSource>(std::move(file));
  const auto full_path =
      is_object_url(path) ? path : std::filesystem::absolute(path).lexically_normal();
  for (const auto& directory : full_path.parent_path()) {
    const std::vector<std::string> parts =
        absl::StrSplit(directory.native(), absl::MaxSplits('=', 1));
    if (parts.size() != 2) continue;
    const std::string name = arrow::util::UriUnescape(parts[0]);
    const TableColumn* column = find_column(table, name);
    if (column == nullptr || is_ignored_column(options, name)) continue;
    if (const Status status = source->add_column(*column, parts[1], options); !status) {
      return make_error(status.error().code, "directory {:?}: {}", directory.native(),
                        status.error().message);
    }
  }
  return source;
}

}  // namespace fenceline::transfer

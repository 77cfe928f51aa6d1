#include <arrow/array.h>
#include <arrow/io/file.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>

#include <cmath>

#include "transfer/arrow_conversion.h"
#include "transfer/arrow_status.h"
#include "transfer/column_mapping.h"
#include "transfer/row_source.h"
#include "transfer/value_conversion.h"

namespace fenceline::transfer {
namespace {

constexpr std::int64_t kBatchRowCount = 8192;

/// Whether `value` is a whole float to which no other integer rounds.
bool is_exact_integer(const DataType& type, const Value& value) {
  const auto* number = std::get_if<double>(&value);
  return number != nullptr && std::trunc(*number) == *number &&
         std::abs(*number) < (type.id == TypeId::kReal ? 0x1p24 : 0x1p53);
}

class ParquetSource final : public RowSource {
 public:
  explicit ParquetSource(const ImportOptions& options) : options_(options) {}

  Status open_file(const std::filesystem::path& path, std::span<const TableColumn> table) {
    parquet::ReaderProperties file_properties;
    file_properties.enable_buffered_stream();
    file_properties.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties properties;
    properties.set_batch_size(kBatchRowCount);
    properties.set_pre_buffer(false);
    properties.set_arrow_extensions_enabled(true);
    properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
    parquet::arrow::FileReaderBuilder builder;
    RETURN_IF_ERROR(from_arrow(builder.OpenFile(path, /*memory_map=*/false, file_properties)));
    ASSIGN_OR_RETURN(file_, from_arrow(builder.properties(properties)->Build()));
    ASSIGN_OR_RETURN(batches_, from_arrow(file_->GetRecordBatchReader()));

    const arrow::Schema& schema = *batches_->schema();
    ASSIGN_OR_RETURN(mapping_, map_columns(schema.field_names(), table, options_));
    for (const std::size_t index : mapping_.field_indexes) {
      const arrow::Field& field = *schema.fields()[index];
      const std::optional<DataType> type = find_equivalent_type(*field.type());
      if (!type) {
        return make_error(ErrorCode::kFeatureNotSupported,
                          "column {} ({:?}) has the unsupported type {}", index + 1, field.name(),
                          field.type()->ToString());
      }
      file_types_.push_back(*type);
    }
    return {};
  }

  std::span<const TableColumn> get_columns() const override { return mapping_.columns; }

  double get_progress() const override {
    return static_cast<double>(row_count_ + 1) /
           static_cast<double>(file_->parquet_reader()->metadata()->num_rows() + 1);
  }

  Result<std::vector<ColumnVector>> read_rows() override {
    std::vector<ColumnVector> rows = make_column_vectors(mapping_.columns);
    ASSIGN_OR_RETURN(const auto batch, from_arrow(batches_->Next()));
    if (!batch) return rows;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const std::size_t field_index = mapping_.field_indexes[index];
      const arrow::Array& array = *batch->columns()[field_index];
      for (std::int64_t row = 0; row < batch->num_rows(); ++row) {
        const Status status = get_arrow_value(array, row).and_then([&](const Value& value) {
          return append_value(rows[index], mapping_.columns[index], file_types_[index], value);
        });
        if (!status) {
          return make_error(status.error().code, "row {}, column {} ({:?}): {:.300}",
                            row_count_ + row + 1, field_index + 1, mapping_.columns[index].name,
                            status.error().message);
        }
      }
    }
    row_count_ += batch->num_rows();
    return rows;
  }

 private:
  Status append_value(ColumnVector& output, const TableColumn& column, const DataType& file_type,
                      const Value& value) const {
    if (is_null(value)) return append_null_value(output, column);
    if (file_type == column.type) {
      output.append_value(value);
      return {};
    }
    // Writers such as pandas store an integer column that has NULLs as floats.
    if (is_integer_type(column.type.id) && is_exact_integer(file_type, value)) {
      return append_text_value(output, column.type,
                               fmt::to_string(static_cast<std::int64_t>(std::get<double>(value))),
                               options_.value_options);
    }
    // Some writers do not mark strings as UTF-8.
    const DataType text_type = file_type.id == TypeId::kBytea ? DataType{TypeId::kText} : file_type;
    return append_text_value(output, column.type, format_text(text_type, value, FormatOptions()),
                             options_.value_options);
  }

  const ImportOptions& options_;
  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::unique_ptr<arrow::RecordBatchReader> batches_;
  ColumnMapping mapping_;
  /// One for each column of `mapping_`.
  std::vector<DataType> file_types_;
  std::int64_t row_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<RowSource>> open_parquet_source(const std::filesystem::path& path,
                                                       std::span<const TableColumn> table,
                                                       const ImportOptions& options) {
  auto source = std::make_unique<ParquetSource>(options);
  RETURN_IF_ERROR(source->open_file(path, table));
  return source;
}

}  // namespace fenceline::transfer

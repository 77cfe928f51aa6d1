#include <arrow/array.h>
#include <arrow/io/file.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>
#include <parquet/page_index.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "transfer/arrow_conversion.h"
#include "transfer/arrow_status.h"
#include "transfer/column_mapping.h"
#include "transfer/parquet_calendar.h"
#include "transfer/parquet_metadata.h"
#include "transfer/row_source.h"
#include "transfer/value_conversion.h"

namespace fenceline::transfer {
namespace {

constexpr std::int64_t kBatchRowCount = 8192;
constexpr std::int64_t kBatchSize = 8 << 20;

/// The footer of concatenated files is that of the last one, but its offsets address the first one.
Status check_single_file(const std::filesystem::path& path, const parquet::FileMetaData& metadata) {
  constexpr std::string_view kBoundary = "PAR1PAR1";
  std::int64_t offset = 0;
  for (int group_index = 0; group_index < metadata.num_row_groups(); ++group_index) {
    const auto group = metadata.RowGroup(group_index);
    for (int index = 0; index < group->num_columns(); ++index) {
      const auto chunk = group->ColumnChunk(index);
      const std::int64_t start = chunk->dictionary_page_offset() > 0
                                     ? chunk->dictionary_page_offset()
                                     : chunk->data_page_offset();
      std::int64_t end = 0;
      if (!__builtin_add_overflow(start, chunk->total_compressed_size(), &end))
        offset = std::max(offset, end);
      // The column indexes, which hold values, precede the offset indexes.
      if (const auto location = chunk->GetOffsetIndexLocation())
        offset = std::max(offset, location->offset);
    }
  }
  ASSIGN_OR_RETURN(const auto file, from_arrow(arrow::io::ReadableFile::Open(path)));
  ASSIGN_OR_RETURN(const std::int64_t file_size, from_arrow(file->GetSize()));
  for (const std::int64_t end = file_size - 8 - metadata.size(); offset < end;
       offset += kBatchSize) {
    const std::int64_t size = std::min(end - offset, kBatchSize + std::ssize(kBoundary));
    ASSIGN_OR_RETURN(const auto bytes, from_arrow(file->ReadAt(offset, size)));
    if (!std::string_view(*bytes).contains(kBoundary)) continue;
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "consists of several Parquet files; import each as its own file");
  }
  return {};
}

/// Whether `value` is a whole float to which no other integer rounds.
bool is_exact_integer(const DataType& type, double value) {
  return std::trunc(value) == value &&
         std::abs(value) < (type.id == TypeId::kReal ? 0x1p24 : 0x1p53);
}

/// Returns all digits of the float `value` if `column_type` holds them. Its shortest text would be
/// another number, or have an exponent.
std::optional<std::string> format_exact_float(const DataType& file_type, const Value& value,
                                              const DataType& column_type) {
  const auto* number = std::get_if<double>(&value);
  if (number == nullptr || !std::isfinite(*number)) return std::nullopt;
  if (get_scalar_id(column_type) == TypeId::kNumeric && column_type.precision != 0) {
    // A binary fraction of n digits has n decimal digits.
    const double scaled = std::ldexp(*number, column_type.scale);
    if (std::trunc(scaled) == scaled)
      return fmt::format("{:.{}f}", *number, int{column_type.scale});
  }
  // Writers such as pandas store an integer column that has NULLs as floats.
  if ((is_integer_type(get_scalar_id(column_type)) || is_text_type(get_scalar_id(column_type))) &&
      is_exact_integer(file_type, *number))
    return fmt::format("{:.0f}", *number);
  return std::nullopt;
}

/// Returns the number of rows that have about `kBatchSize` bytes in the widest row group.
std::int64_t choose_batch_row_count(const parquet::FileMetaData& metadata) {
  std::int64_t row_size = 1;
  for (int index = 0; index < metadata.num_row_groups(); ++index) {
    const auto row_group = metadata.RowGroup(index);
    if (row_group->num_rows() > 0)
      row_size = std::max(row_size, row_group->total_byte_size() / row_group->num_rows());
  }
  return std::clamp<std::int64_t>(kBatchSize / row_size, 1, kBatchRowCount);
}

/// Arrow's reader truncates INT96 timestamps to microseconds without an error.
Status check_int96_precision(parquet::ParquetFileReader& file, int leaf_index) {
  std::vector<parquet::Int96> values(kBatchRowCount);
  std::vector<std::int16_t> definition_levels(kBatchRowCount);
  for (int index = 0; index < file.metadata()->num_row_groups(); ++index) {
    const auto row_group = file.RowGroup(index);
    const auto column =
        std::static_pointer_cast<parquet::Int96Reader>(row_group->Column(leaf_index));
    while (column->HasNext()) {
      std::int64_t value_count = 0;
      column->ReadBatch(kBatchRowCount, definition_levels.data(), nullptr, values.data(),
                        &value_count);
      for (const parquet::Int96& value : std::span(values).first(value_count)) {
        if (parquet::DecodeInt96Timestamp(value).nanoseconds % 1000 == 0) continue;
        return make_error(ErrorCode::kDatetimeFieldOverflow,
                          "has a timestamp with a fraction of a microsecond in row group {}",
                          index + 1);
      }
    }
  }
  return {};
}

struct FieldType {
  DataType type;
  WriterCalendar writer;
};

/// Returns the type of the values of `field`. Errors: `column` would get other values than the
/// writer had. Their messages continue a sentence about the field.
Result<FieldType> resolve_field_type(parquet::ParquetFileReader& file, const arrow::Field& field,
                                     const OriginalType& original, const TableColumn& column,
                                     const ImportOptions& options) {
  const auto refuse_type = [](std::string_view name) {
    return make_error(ErrorCode::kFeatureNotSupported, "has the unsupported type {}", name);
  };
  std::optional<DataType> type = find_equivalent_type(*field.type());
  if (!type) return refuse_type(field.type()->ToString());
  const parquet::SchemaDescriptor& schema = *file.metadata()->schema();
  const int leaf_index = schema.ColumnIndex(
      *schema.group_node()->field(schema.group_node()->FieldIndex(field.name())));
  const parquet::ColumnDescriptor& leaf = *schema.Column(leaf_index);
  if (leaf.logical_type()->is_interval()) return refuse_type("INTERVAL");
  if (get_scalar_id(column.type) == TypeId::kBytea) {
    if (type->id == TypeId::kBytea) return FieldType{*type};
    if (type->id != TypeId::kText)
      return make_error(ErrorCode::kDatatypeMismatch, "has the type {}, not bytea", *type);
  }
  if (!original.encoded_type_name.empty()) return refuse_type(original.encoded_type_name);
  // The text of a number or a date is valid input for these types, with another meaning.
  if (const TypeId id = get_scalar_id(column.type);
      (id == TypeId::kInterval || id == TypeId::kTime) && type->id != TypeId::kTime &&
      !is_string_type(type->id))
    return make_error(ErrorCode::kDatatypeMismatch, "has the type {}, not {}", *type, column.type);
  const bool is_int96 = leaf.physical_type() == parquet::Type::INT96;
  std::optional<std::string> time_zone = original.time_zone;
  if (is_int96) {
    RETURN_IF_ERROR(check_int96_precision(file, leaf_index));
    if (!time_zone) time_zone = find_metadata_value(*file.metadata(), kHiveTimeZoneKey);
    // INT96 is an instant, unless the writer recorded that it had no time zone.
    type = DataType{time_zone == "" ? TypeId::kTimestamp : TypeId::kTimestampTz};
  }
  if (time_zone && has_utc_offset(*time_zone) &&
      (get_scalar_id(column.type) == TypeId::kTimestamp ||
       get_scalar_id(column.type) == TypeId::kDate)) {
    return make_error(ErrorCode::kInvalidDatetimeFormat,
                      "has the time zone {:?}, and type {} would discard its UTC offset",
                      *time_zone, column.type);
  }
  WriterCalendar writer = find_writer_calendar(*file.metadata(), type->id, is_int96);
  if (!writer.calendar) writer.calendar = options.calendar;
  return FieldType{*type, writer};
}

/// Returns the value that the writer had.
Result<Value> read_value(const arrow::Array& array, std::int64_t row, const FieldType& field) {
  Result<Value> value = get_arrow_value(array, row);
  if (field.writer.calendar != Calendar::kGregorian && value && !is_null(*value))
    value = convert_to_gregorian(field.type.id, std::get<std::int64_t>(*value), field.writer);
  return value;
}

class ParquetSource final : public RowSource {
 public:
  explicit ParquetSource(const ImportOptions& options) : options_(options) {}

  Status open_file(const std::filesystem::path& path, std::span<const TableColumn> table) {
    parquet::ReaderProperties file_properties;
    file_properties.enable_buffered_stream();
    file_properties.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties properties;
    properties.set_pre_buffer(false);
    properties.set_arrow_extensions_enabled(true);
    properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
    parquet::arrow::FileReaderBuilder builder;
    RETURN_IF_ERROR(from_arrow(builder.OpenFile(path, /*memory_map=*/false, file_properties)));
    RETURN_IF_ERROR(check_single_file(path, *builder.raw_reader()->metadata()));
    properties.set_batch_size(choose_batch_row_count(*builder.raw_reader()->metadata()));
    ASSIGN_OR_RETURN(file_, from_arrow(builder.properties(properties)->Build()));
    ASSIGN_OR_RETURN(batches_, from_arrow(file_->GetRecordBatchReader()));

    const arrow::Schema& schema = *batches_->schema();
    const std::vector<std::string> names = schema.field_names();
    if (const auto unnamed = std::ranges::find(names, "");
        unnamed != names.end() && !is_ignored_column(options_, "")) {
      return make_error(ErrorCode::kUndefinedColumn,
                        "column {} has no name; name it, or pass --ignore-column ''",
                        unnamed - names.begin() + 1);
    }
    ASSIGN_OR_RETURN(mapping_, map_columns(names, table, options_));
    parquet::ParquetFileReader& file = *file_->parquet_reader();
    ASSIGN_OR_RETURN(WriterMetadata metadata, read_writer_metadata(*file.metadata()));
    for (const auto& [column, index] : std::views::zip(mapping_.columns, mapping_.field_indexes)) {
      const arrow::Field& field = *schema.fields()[index];
      const Result<FieldType> type =
          resolve_field_type(file, field, metadata.types_by_column[field.name()], column, options_);
      if (!type) {
        return make_error(type.error().code, "column {} ({:?}) {}", index + 1, field.name(),
                          type.error().message);
      }
      file_types_.push_back(*type);
    }
    for (const RangeIndex& index : metadata.range_indexes) {
      const TableColumn* column = find_column(table, index.name);
      if (column == nullptr || std::ranges::contains(mapping_.columns, *column) ||
          is_ignored_column(options_, index.name, names))
        continue;
      if (index.stop && index.get_row_count() != file.metadata()->num_rows()) {
        return make_error(
            ErrorCode::kBadCopyFileFormat,
            "the file lacks the values of column {:?}: it has {} rows, but pandas recorded a range "
            "of {} values for a whole frame; write the file with index=True",
            index.name, file.metadata()->num_rows(), index.get_row_count());
      }
      mapping_.columns.push_back(*column);
      range_indexes_.push_back(index);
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
    while (!batch_ || batch_row_ == batch_->num_rows()) {
      ASSIGN_OR_RETURN(batch_, from_arrow(batches_->Next()));
      if (!batch_) return rows;
      batch_row_ = 0;
    }
    // The values of a dictionary can expand to any multiple of the batch's size.
    const arrow::ArrayVector& arrays = batch_->columns();
    for (std::int64_t size = 0; batch_row_ < batch_->num_rows() && size < kBatchSize;
         ++batch_row_, ++row_count_) {
      RETURN_IF_ERROR(append_row(rows, arrays));
      size = 0;
      for (const ColumnVector& values : rows) size += std::ssize(values.bytes);
    }
    return rows;
  }

 private:
  /// Appends row `batch_row_` of `arrays`, which is row `row_count_` of the file.
  Status append_row(std::span<ColumnVector> rows, const arrow::ArrayVector& arrays) const {
    for (std::size_t index = 0; index < file_types_.size(); ++index) {
      const std::size_t field_index = mapping_.field_indexes[index];
      const Status status = read_value(*arrays[field_index], batch_row_, file_types_[index])
                                .and_then([&](const Value& value) {
                                  return append_value(rows[index], mapping_.columns[index],
                                                      file_types_[index].type, value);
                                });
      if (!status) {
        return make_error(status.error().code, "row {}, column {} ({:?}): {:.300}", row_count_ + 1,
                          field_index + 1, mapping_.columns[index].name, status.error().message);
      }
    }
    for (std::size_t index = file_types_.size(); index < rows.size(); ++index) {
      const RangeIndex& range = range_indexes_[index - file_types_.size()];
      RETURN_IF_ERROR(append_text_value(
          rows[index], mapping_.columns[index].type,
          fmt::to_string(range.start + Int128{row_count_} * range.step), options_.value_options));
    }
    return {};
  }

  Status append_value(ColumnVector& output, const TableColumn& column, const DataType& file_type,
                      const Value& value) const {
    if (is_null(value)) return append_null_value(output, column);
    if (file_type == column.type ||
        (file_type.id == TypeId::kReal && get_scalar_id(column.type) == TypeId::kDouble)) {
      output.append_value(value);
      return {};
    }
    if (const auto text = format_exact_float(file_type, value, column.type))
      return append_text_value(output, column.type, *text, options_.value_options);
    if (get_scalar_id(column.type) == TypeId::kBytea &&
        std::get<std::string>(value).contains('\\')) {
      return make_error(ErrorCode::kDataException,
                        "a backslash in a string may be a byte or an escape of type bytea; write "
                        "the column as binary");
    }
    // Some writers do not mark strings as UTF-8.
    const DataType text_type = file_type.id == TypeId::kBytea ? DataType{TypeId::kText} : file_type;
    return append_text_value(output, column.type, format_text(text_type, value, FormatOptions()),
                             options_.value_options);
  }

  const ImportOptions& options_;
  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::unique_ptr<arrow::RecordBatchReader> batches_;
  std::shared_ptr<arrow::RecordBatch> batch_;
  /// The index of the next row of `batch_`.
  std::int64_t batch_row_ = 0;
  ColumnMapping mapping_;
  /// One for each of `mapping_.field_indexes`.
  std::vector<FieldType> file_types_;
  /// The values of the remaining columns of `mapping_`.
  std::vector<RangeIndex> range_indexes_;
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

#include "transfer/parquet_metadata.h"

#include <absl/strings/escaping.h>
#include <arrow/extension_type.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/dictionary.h>
#include <arrow/ipc/reader.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "transfer/arrow_status.h"
#include "transfer/table_formats.h"

namespace fenceline::transfer {
namespace {

using nlohmann::json;

/// The extension types that `find_equivalent_type` interprets, and no extension.
constexpr std::array<std::string_view, 4> kSupportedExtensions = {"arrow.bool8", "arrow.json",
                                                                  "arrow.uuid", ""};

std::string get_extension_name(const arrow::Field& field) {
  if (field.type()->id() == arrow::Type::EXTENSION)
    return static_cast<const arrow::ExtensionType&>(*field.type()).extension_name();
  // Arrow represents an unregistered extension as its storage type with this key.
  return field.metadata() ? field.metadata()->Get("ARROW:extension:name").ValueOr("") : "";
}

Status add_arrow_schema(const std::string& encoded_schema, WriterMetadata& metadata) {
  std::string bytes;
  if (!absl::Base64Unescape(encoded_schema, &bytes))
    return make_error(ErrorCode::kBadCopyFileFormat, "the metadata ARROW:schema is not Base64");
  arrow::io::BufferReader input(arrow::Buffer::FromString(std::move(bytes)));
  arrow::ipc::DictionaryMemo dictionaries;
  ASSIGN_OR_RETURN(const auto schema, from_arrow(arrow::ipc::ReadSchema(&input, &dictionaries)));
  for (const auto& field : schema->fields()) {
    OriginalType& original = metadata.types_by_column[field->name()];
    if (const std::string name = get_extension_name(*field);
        !std::ranges::contains(kSupportedExtensions, name))
      original.encoded_type_name = name;
    const arrow::DataType* type = field->type().get();
    if (type->id() == arrow::Type::DICTIONARY)
      type = static_cast<const arrow::DictionaryType*>(type)->value_type().get();
    if (type->id() == arrow::Type::DURATION) original.encoded_type_name = type->ToString();
    if (type->id() == arrow::Type::TIMESTAMP)
      original.time_zone = static_cast<const arrow::TimestampType*>(type)->timezone();
  }
  return {};
}

std::string get_string(const json& object, const char* pointer) {
  const json value = object.value(json::json_pointer(pointer), json());
  return value.is_string() ? value.get<std::string>() : "";
}

/// Throws json::exception. Adds only what `ARROW:schema`, which fastparquet omits, left unset.
void add_pandas_metadata(const json& pandas, WriterMetadata& metadata) {
  for (const json& column : pandas.value("columns", json::array())) {
    OriginalType& original = metadata.types_by_column[get_string(
        column, column.contains("field_name") ? "/field_name" : "/name")];
    const std::string numpy_type = get_string(column, "/numpy_type");
    if (numpy_type.starts_with("period") || numpy_type.starts_with("timedelta"))
      original.encoded_type_name = numpy_type;
    if (!original.time_zone && numpy_type.starts_with("datetime64"))
      original.time_zone = get_string(column, "/metadata/timezone");
  }
  for (const json& index : pandas.value("index_columns", json::array())) {
    if (!index.is_object() || get_string(index, "/kind") != "range") continue;
    std::optional<std::int64_t> stop;
    if (index.contains("stop")) stop = index.at("stop").get<std::int64_t>();
    if (const std::string name = get_string(index, "/name"); !name.empty())
      metadata.range_indexes.push_back({name, index.at("start"), stop, index.at("step")});
  }
}

/// Throws json::exception. Spark stores an interval as a plain number of microseconds or months.
void add_spark_metadata(const json& spark, WriterMetadata& metadata) {
  for (const json& field : spark.value("fields", json::array())) {
    if (const std::string type = get_string(field, "/type"); type.starts_with("interval"))
      metadata.types_by_column[get_string(field, "/name")].encoded_type_name = type;
  }
}

}  // namespace

std::optional<std::string> find_metadata_value(const parquet::FileMetaData& file,
                                               std::string_view key) {
  const auto& entries = file.key_value_metadata();
  if (!entries || !entries->Contains(key)) return std::nullopt;
  return *entries->Get(key);
}

bool has_utc_offset(std::string_view time_zone) {
  constexpr std::array<std::string_view, 7> kZonesWithoutOffset = {
      "", "UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "+00:00"};
  return !std::ranges::contains(kZonesWithoutOffset, time_zone);
}

Result<WriterMetadata> read_writer_metadata(const parquet::FileMetaData& file) {
  // The log may be in another location, or the file a copy.
  for (const auto& [format_name, key] :
       {std::pair{"Iceberg", "iceberg.schema"}, std::pair{"Hudi", "hoodie_min_record_key"}}) {
    if (find_metadata_value(file, key)) return make_table_format_error(format_name, key);
  }
  WriterMetadata metadata;
  if (const auto schema = find_metadata_value(file, "ARROW:schema"))
    RETURN_IF_ERROR(add_arrow_schema(*schema, metadata));
  for (const auto& [writer_name, key, add_metadata] :
       {std::tuple{"pandas", "pandas", &add_pandas_metadata},
        std::tuple{"Spark", "org.apache.spark.sql.parquet.row.metadata", &add_spark_metadata}}) {
    try {
      add_metadata(json::parse(find_metadata_value(file, key).value_or("{}")), metadata);
    } catch (const json::exception& error) {
      return make_error(ErrorCode::kBadCopyFileFormat, "the metadata of {} is malformed: {}",
                        writer_name, error.what());
    }
  }
  return metadata;
}

}  // namespace fenceline::transfer

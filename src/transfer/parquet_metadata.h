#pragma once

#include <arrow/type_fwd.h>
#include <parquet/metadata.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "schema/value.h"

/// What the writer of a Parquet file recorded about its columns beyond their Parquet types: the
/// key-value metadata of Arrow, pandas and Spark.
namespace fenceline::transfer {

struct OriginalType {
  /// If not empty, a type such as `pandas.period`, whose stored values are an internal encoding.
  std::string encoded_type_name;
  /// Set for a timestamp. Empty if it has no time zone.
  std::optional<std::string> time_zone;
};

/// A column that pandas stores only in the metadata. Row `n` has the value `start + n * step`.
struct RangeIndex {
  /// Requires `stop`.
  Int128 get_row_count() const {
    if (step == 0) return 0;
    return std::max<Int128>(0, (Int128{stop.value()} - start + step - (step > 0 ? 1 : -1)) / step);
  }

  std::string name;
  std::int64_t start = 0;
  std::optional<std::int64_t> stop;
  std::int64_t step = 1;
};

struct WriterMetadata {
  std::map<std::string, OriginalType> types_by_column;
  std::vector<RangeIndex> range_indexes;
};

/// The time zone from which Hive converted its INT96 timestamps to UTC.
inline constexpr std::string_view kHiveTimeZoneKey = "writer.time.zone";

std::optional<std::string> find_metadata_value(const parquet::FileMetaData& file,
                                               std::string_view key);

/// Whether `time_zone` is neither empty nor a name of UTC.
bool has_utc_offset(std::string_view time_zone);

/// Errors: the metadata is malformed, or marks a data file of a table with a transaction log.
Result<WriterMetadata> read_writer_metadata(const parquet::FileMetaData& file);

}  // namespace fenceline::transfer

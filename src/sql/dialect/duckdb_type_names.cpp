#include "sql/dialect/duckdb_type_names.h"

#include <fmt/format.h>

namespace fenceline::dialect {

std::string get_duckdb_type_name(const DataType& type) {
  using enum TypeId;
  if (type.is_array) return get_duckdb_type_name(get_element_type(type)) + "[]";
  switch (type.id) {
    case kBoolean:
      return "BOOLEAN";
    case kSmallint:
      return "SMALLINT";
    case kInteger:
      return "INTEGER";
    case kBigint:
    case kOid:
      return "BIGINT";
    case kReal:
      return "FLOAT";
    case kDouble:
      return "DOUBLE";
    case kNumeric:
      if (type.precision == 0) return "VARCHAR";
      return fmt::format("DECIMAL({},{})", type.precision, type.scale);
    case kDate:
      return "DATE";
    case kTime:
      return "TIME";
    case kTimestamp:
      return "TIMESTAMP";
    case kTimestampTz:
      return "TIMESTAMP WITH TIME ZONE";
    case kInterval:
      return "HUGEINT";
    case kUuid:
      return "UUID";
    case kBytea:
      return "BLOB";
    default:
      return "VARCHAR";
  }
}

}  // namespace fenceline::dialect

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "schema/user_type_pointer.h"

namespace fenceline {

/// Each value is PostgreSQL's type OID.
enum class TypeId : std::uint16_t {
  // Types that a column can have.
  kBoolean = 16,        ///< Integer 0 or 1
  kBytea = 17,          ///< Bytes
  kBigint = 20,         ///< Integer
  kSmallint = 21,       ///< Integer
  kInteger = 23,        ///< Integer
  kText = 25,           ///< Bytes, UTF-8
  kReal = 700,          ///< Double that a float represents exactly
  kDouble = 701,        ///< Double
  kVarchar = 1043,      ///< Bytes, UTF-8
  kDate = 1082,         ///< Integer, days since 1970-01-01
  kTimestamp = 1114,    ///< Integer, microseconds since 1970-01-01
  kTimestampTz = 1184,  ///< Integer, microseconds since 1970-01-01 UTC
  kNumeric = 1700,      ///< See `DataType::precision`
  kUuid = 2950,         ///< Bytes, 16 in network order
  kJson = 114,          ///< Bytes, the input text
  kJsonb = 3802,        ///< Bytes, the output text
  kInet = 869,          ///< Bytes, the output text
  kEnum = 3500,         ///< Bytes, the label; see `DataType::enum_type`
  kBpchar = 1042,       ///< Bytes, UTF-8, padded with spaces to `DataType::max_length`
  kTime = 1083,         ///< Integer, microseconds since midnight
  kInterval = 1186,     ///< Wide integer; see `Interval`
  // Types of parameters and results only.
  kChar = 18,      ///< Bytes; PostgreSQL's one-byte "char"
  kName = 19,      ///< Bytes
  kOid = 26,       ///< Integer
  kUnknown = 705,  ///< Bytes; the text of a literal whose type is not yet inferred
  kPgLsn = 3220,   ///< Bytes; see pg_lsn.h
  // Types of the system catalogs. They have no input and no array type.
  kInt2Vector = 22,      ///< Bytes, the numbers separated by spaces
  kOidVector = 30,       ///< As kInt2Vector
  kRegproc = 24,         ///< Bytes; see object_identifier.h
  kRegclass = 2205,      ///< As kRegproc
  kRegtype = 2206,       ///< As kRegproc
  kRegnamespace = 4089,  ///< As kRegproc
  kRecord = 2249,        ///< Bytes; only within a statement
  kVoid = 2278,          ///< Bytes, empty
};

/// How values are held in memory. Follows the order of the alternatives of `Value`.
enum class PhysicalType : std::uint8_t { kInteger = 1, kWideInteger, kDouble, kBytes };

inline constexpr int kMaxIntegerPrecision = 18;
inline constexpr int kMaxNumericPrecision = 38;
inline constexpr std::size_t kUuidSize = 16;
/// In bytes. As in PostgreSQL, a longer identifier is truncated.
inline constexpr std::size_t kMaxNameSize = 63;

struct DataType {
  TypeId id = TypeId::kUnknown;
  /// numeric(p,s) holds the value times 10^s: an integer up to p = 18, a wide integer up to 38.
  /// Precision 0 is PostgreSQL's unconstrained numeric. It is held as bytes in PostgreSQL's output
  /// text, which carries the scale of each value.
  std::uint8_t precision = 0;
  std::uint8_t scale = 0;
  /// A one-dimensional array, held as bytes in PostgreSQL's array text.
  bool is_array = false;
  /// The n of varchar(n) or char(n), or 0 without a limit.
  std::uint32_t max_length = 0;
  /// For kEnum. Null within DuckDB, where any text is a label.
  UserTypePointer enum_type;

  PhysicalType get_physical_type() const;
  friend bool operator==(const DataType&, const DataType&) = default;
};

/// A row of PostgreSQL's `pg_type`.
struct TypeDescription {
  TypeId id;
  std::uint32_t array_oid;
  std::string_view internal_name;  ///< Such as "int8"
  std::string_view sql_name;       ///< Such as "bigint"
  std::int16_t size;               ///< Negative for a variable size
};

std::span<const TypeDescription> get_type_descriptions();
const TypeDescription& describe_type(TypeId id);

std::uint32_t get_type_oid(const DataType& type);
/// PostgreSQL's `atttypmod`, or -1.
std::int32_t get_type_modifier(const DataType& type);
std::optional<DataType> find_type_by_oid(std::uint32_t oid);
/// The inverse of `get_type_modifier`.
DataType apply_type_modifier(DataType type, std::int32_t modifier);
inline DataType get_element_type(DataType type) {
  type.is_array = false;
  return type;
}

/// Whether `id` is smallint, integer or bigint.
inline bool is_integer_type(TypeId id) {
  return id == TypeId::kSmallint || id == TypeId::kInteger || id == TypeId::kBigint;
}
/// Whether `id` is an integer type or numeric.
inline bool is_exact_number_type(TypeId id) {
  return is_integer_type(id) || id == TypeId::kNumeric;
}
inline bool is_float_type(TypeId id) { return id == TypeId::kReal || id == TypeId::kDouble; }
inline bool is_number_type(TypeId id) { return is_exact_number_type(id) || is_float_type(id); }
/// Whether `id` is text or varchar.
inline bool is_text_type(TypeId id) { return id == TypeId::kText || id == TypeId::kVarchar; }
bool is_column_type(const DataType& type);
/// Whether two values of `type` are equal only if `compare_values` says so, as a key requires.
bool has_physical_equality(const DataType& type);
/// Whether `compare_values` also gives the order of `type`, as a range of keys requires.
bool has_physical_order(const DataType& type);
/// Whether `type`, or its element type, exists only for the system catalogs.
bool is_catalog_type(const DataType& type);

/// Such as "numeric(18,4)"; also makes the type printable with fmt.
std::string format_as(const DataType& type);

}  // namespace fenceline

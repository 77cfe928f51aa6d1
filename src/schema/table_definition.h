#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"
#include "schema/data_type.h"
#include "schema/value.h"

namespace fenceline {

namespace proto {
class TableDefinition;
class Value;
}  // namespace proto

inline constexpr std::string_view kDefaultSchema = "public";

struct QualifiedName {
  std::string schema;
  std::string name;

  friend auto operator<=>(const QualifiedName&, const QualifiedName&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const QualifiedName& name) {
    return Hash::combine(std::move(hash), name.schema, name.name);
  }
};

struct ColumnDefinition {
  ColumnId id;
  std::string name;
  DataType type;
  bool is_nullable = true;
  /// The SQL text of the DEFAULT expression, or empty.
  std::string default_expression;
  /// The value in rows that were written before ADD COLUMN.
  Value initial_value;

  friend bool operator==(const ColumnDefinition&, const ColumnDefinition&) = default;
};

/// A secondary index. It is not unique.
struct IndexDefinition {
  std::string name;
  std::vector<ColumnId> columns;

  friend bool operator==(const IndexDefinition&, const IndexDefinition&) = default;
};

enum class PartitionMethod : std::uint8_t { kNone = 0, kRange = 1, kList = 2 };

/// Bit flags. The values are stored.
enum Privilege : std::uint8_t {
  kSelectPrivilege = 1,
  kInsertPrivilege = 2,
  kUpdatePrivilege = 4,
  kDeletePrivilege = 8,
  kTruncatePrivilege = 16,
};

/// Never reused, so a recreated user inherits nothing. 0 is PUBLIC.
using UserId = Identifier<struct UserIdTag, std::uint32_t>;

struct Grant {
  UserId grantee;
  std::uint8_t privileges = 0;

  friend bool operator==(const Grant&, const Grant&) = default;
};

/// Everything about a table except its name, partitions and rows. Immutable once shared.
struct TableDefinition {
  /// The live columns, in SELECT * order.
  std::vector<ColumnDefinition> columns;
  ColumnId next_column_id{1};
  /// Empty if the table has no primary key.
  std::vector<ColumnId> primary_key;
  std::string primary_key_name;
  PartitionMethod partition_method = PartitionMethod::kNone;
  ColumnId partition_column;
  std::vector<IndexDefinition> indexes;
  UserId owner;
  std::vector<Grant> grants;

  std::optional<std::size_t> find_column_index(std::string_view name) const;
  /// The column must exist.
  std::size_t get_column_index(ColumnId id) const;
  const ColumnDefinition& get_column(ColumnId id) const { return columns[get_column_index(id)]; }
  /// The first column of each index, which is the one that lookups use.
  std::set<ColumnId> get_indexed_columns() const;

  friend bool operator==(const TableDefinition&, const TableDefinition&) = default;
};

void encode_definition(const TableDefinition& definition, proto::TableDefinition& message);
/// Errors: kCorruptData if `message` is inconsistent.
[[nodiscard]] Result<TableDefinition> decode_definition(const proto::TableDefinition& message);

void encode_value(const Value& value, proto::Value& message);
Value decode_value(const proto::Value& message);

}  // namespace fenceline

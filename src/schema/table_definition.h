#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <limits>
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

/// The values are stored.
enum class IdentityKind : std::uint8_t { kNone = 0, kAlways = 1, kByDefault = 2 };

struct ColumnDefinition {
  ColumnId id;
  std::string name;
  DataType type;
  bool is_nullable = true;
  /// The SQL text of the DEFAULT expression, or empty.
  std::string default_expression;
  /// The value in rows that were written before ADD COLUMN.
  Value initial_value;
  /// The `default_expression` of an identity column calls nextval().
  IdentityKind identity = IdentityKind::kNone;
  /// The name of the NOT NULL constraint, if a statement has given it one.
  std::string not_null_name;
  std::string comment;
  /// Null unless the column is declared with a domain. `type` is then the base type.
  UserTypePointer domain;
  /// For a stored generated column, SQL text in which `$n` stands for `generation_columns[n - 1]`.
  std::string generation_expression;
  std::vector<ColumnId> generation_columns;
  /// Random, and replaced by each statement that recomputes the values, after which those of former
  /// versions can have another meaning. 0 if none has.
  std::uint64_t rewrite_id = 0;
  /// Unless empty, `default_expression` applies only to a statement that names one of these
  /// partition tables.
  std::vector<std::string> default_partitions;

  bool is_generated() const { return !generation_expression.empty(); }
  /// Returns the default for a statement that names `partition_name`, or else the table.
  std::string_view get_default(std::string_view partition_name = {}) const;
  /// Makes this a column of that partition or table alone.
  void select_default(std::string_view partition_name = {});

  friend bool operator==(const ColumnDefinition&, const ColumnDefinition&) = default;
};

/// A key is both an index and a constraint, and each has its own comment.
struct KeyComments {
  std::string index;
  std::string constraint;

  friend bool operator==(const KeyComments&, const KeyComments&) = default;
};

/// The values are stored. Only DROP CONSTRAINT removes a kUniqueConstraint.
enum class IndexKind : std::uint8_t { kPlain = 0, kUniqueIndex = 1, kUniqueConstraint = 2 };

/// A secondary index. A unique one includes the partition column.
struct IndexDefinition {
  bool is_unique() const { return kind != IndexKind::kPlain; }

  std::string name;
  std::vector<ColumnId> columns;
  IndexKind kind = IndexKind::kPlain;
  KeyComments comments;
  /// INCLUDE. It changes no result, and a lookup reads these columns from the rows.
  std::vector<ColumnId> included_columns;

  friend bool operator==(const IndexDefinition&, const IndexDefinition&) = default;
};

struct CheckDefinition {
  std::string name;
  /// SQL text in which `$n` stands for `columns[n - 1]`.
  std::string expression;
  std::vector<ColumnId> columns;
  /// False after NOT VALID: rows that are older than the constraint may violate it.
  bool is_validated = true;
  std::string comment;

  friend bool operator==(const CheckDefinition&, const CheckDefinition&) = default;
};

/// PostgreSQL's `confdeltype`. The values are stored.
enum class ReferentialAction : char {
  kNoAction = 'a',
  kRestrict = 'r',
  kCascade = 'c',
  kSetNull = 'n',
  kSetDefault = 'd',
};

struct ForeignKeyDefinition {
  /// Whether both accept the same rows of one table.
  bool has_same_condition(const ForeignKeyDefinition& other) const {
    return columns == other.columns && referenced_table == other.referenced_table &&
           referenced_columns == other.referenced_columns && is_match_full == other.is_match_full;
  }

  std::string name;
  std::vector<ColumnId> columns;
  TableId referenced_table;
  /// Those of a primary key or a unique index, in the order of `columns`.
  std::vector<ColumnId> referenced_columns;
  ReferentialAction update_action = ReferentialAction::kNoAction;
  ReferentialAction delete_action = ReferentialAction::kNoAction;
  bool is_match_full = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_enforced = true;
  /// False after NOT VALID or NOT ENFORCED.
  bool is_validated = true;
  std::string comment;

  friend bool operator==(const ForeignKeyDefinition&, const ForeignKeyDefinition&) = default;
};

/// The transactional part of a sequence. Its position is in the counter `counter_id`.
struct SequenceDefinition {
  TypeId type = TypeId::kBigint;
  std::int64_t start = 1;
  std::int64_t increment = 1;
  std::int64_t minimum = 1;
  std::int64_t maximum = std::numeric_limits<std::int64_t>::max();
  std::int64_t cache_size = 1;
  bool is_cyclic = false;
  /// Random bytes. RESTART chooses a new counter, so a rollback returns to the former one.
  std::string counter_id;
  /// The first value of that counter.
  std::int64_t first_value = 1;
  /// OWNED BY, or zeros.
  TableId owning_table;
  ColumnId owning_column;
  bool is_identity = false;
  /// The dropped sequence that RESTORE has replaced by this one, or zero.
  TableId original_id;

  friend bool operator==(const SequenceDefinition&, const SequenceDefinition&) = default;
};

/// One FROM item of a view that names a table or another view.
struct ViewSource {
  TableId table;
  /// The name by which the query refers to it.
  std::string alias;
  /// The ID and type of each column at the view's creation, with its name in the query.
  std::vector<ColumnDefinition> columns;
  std::vector<ColumnId> read_columns;
  /// Not empty if a GROUP BY depends on this primary key.
  std::vector<ColumnId> primary_key;

  friend bool operator==(const ViewSource&, const ViewSource&) = default;
};

struct ViewDefinition {
  /// SQL text without `*`, in which `$n` stands for `sources[n - 1]`.
  std::string query;
  std::vector<ViewSource> sources;
  /// The names that `query` gives its columns.
  std::vector<std::string> output_names;
  /// Whether the reader needs the privileges on `sources`, instead of the view's owner.
  bool is_security_invoker = false;
  /// The enum types and domains that `query` names.
  std::vector<TableId> types;

  friend bool operator==(const ViewDefinition&, const ViewDefinition&) = default;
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
  /// Sorted by name, which is the order of their evaluation.
  std::vector<CheckDefinition> checks;
  /// Set if this relation is a sequence, which stores no rows.
  std::optional<SequenceDefinition> sequence;
  /// The table owns those of these sequences that exist and have it as their `owning_table`.
  std::vector<TableId> owned_sequences;
  std::string comment;
  KeyComments primary_key_comments;
  /// Whether statements can name each partition that begins with the table's name as a table.
  bool has_partition_tables = false;
  /// The further partitions that they can name as tables.
  std::set<std::string, std::less<>> listed_partition_tables;
  /// Whether a partition holds the rows that fit no other, so that partitions are not ordered.
  bool has_default_partition = false;
  /// Set if this relation is an enum type or a domain, which has no columns.
  UserTypePointer user_type;
  /// Set if this relation is a view, which stores no rows.
  std::optional<ViewDefinition> view;
  /// In the order of their creation, which is that of their checks.
  std::vector<ForeignKeyDefinition> foreign_keys;

  bool is_table() const { return !sequence && !view && user_type == nullptr; }
  std::optional<std::size_t> find_column_index(std::string_view name) const;
  /// The column must exist.
  std::size_t get_column_index(ColumnId id) const;
  const ColumnDefinition& get_column(ColumnId id) const { return columns[get_column_index(id)]; }
  /// The first column of each index, which is the one that lookups use.
  std::set<ColumnId> get_indexed_columns() const;
  bool has_unique_index() const;
  std::vector<std::string> get_column_names(const std::vector<ColumnId>& ids) const;

  friend bool operator==(const TableDefinition&, const TableDefinition&) = default;
};

/// One version of an enum type or a domain. Each table version stores those of its columns.
struct UserType {
  /// Even, and equal in all versions. The array type has the next OID.
  std::uint32_t oid = 0;
  QualifiedName name;
  /// For an enum type, in their order. Each version has the labels of all earlier ones.
  std::vector<std::string> labels;
  /// Set for a domain: its base type, NOT NULL and default.
  std::optional<ColumnDefinition> base;
  /// For a domain, sorted by name. `$1` stands for VALUE.
  std::vector<CheckDefinition> checks;

  /// That of `UserTypePointer`. It is 1 for a new object or a copy, which its creator owns.
  struct ReferenceCount {
    ReferenceCount() = default;
    ReferenceCount(const ReferenceCount&) noexcept {}
    ReferenceCount& operator=(const ReferenceCount&) = delete;

    mutable std::atomic<std::size_t> value = 1;
  } reference_count;
};

/// Returns the only copy of `type`, so that equal types have equal addresses. It is freed with its
/// last `UserTypePointer`. Thread-safe.
UserTypePointer intern_user_type(UserType type);

void encode_definition(const TableDefinition& definition, proto::TableDefinition& message);
/// Errors: kCorruptData if `message` is inconsistent.
[[nodiscard]] Result<TableDefinition> decode_definition(const proto::TableDefinition& message);

void encode_value(const Value& value, proto::Value& message);
Value decode_value(const proto::Value& message);

}  // namespace fenceline

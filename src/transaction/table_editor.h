#pragma once

#include <string>
#include <vector>

#include "transaction/partition_directory.h"
#include "transaction/transaction.h"

namespace fenceline {

/// The `rewrite_id` of a column that is not rewritten, but has no value for the rows of former
/// versions.
inline constexpr std::uint64_t kWithoutInitialValue = ~std::uint64_t{0};

inline constexpr std::size_t kMaxColumnCount = 1600;
inline constexpr std::size_t kMaxPartitionCount = 100'000;

/// Returns PostgreSQL's name `table_columns_label`, to which an `attempt` after 0 is appended.
/// `columns` may be empty.
std::string make_object_name(std::string_view table, std::string_view columns,
                             std::string_view label, int attempt = 0);

/// Changes the structure of one locked table, with PostgreSQL's checks and error codes. Nothing is
/// visible to the transaction before `finish`.
class TableEditor {
 public:
  TableEditor(Transaction& transaction, const TableState& table)
      : transaction_(transaction),
        entry_(table.entry),
        definition_(*table.version->definition),
        partitions_(table.version->partitions) {}

  /// Starts a new table. Its name must be free and locked.
  TableEditor(Transaction& transaction, QualifiedName name, UserId owner);

  const QualifiedName& get_name() const { return entry_.name; }
  const TableDefinition& get_definition() const { return definition_; }
  /// For the fields that no stored row or index depends on.
  TableDefinition& edit_definition() { return definition_; }
  /// Zero for a new table.
  TableId get_id() const { return entry_.id; }
  const PartitionMap& get_partitions() const { return partitions_; }
  bool has_rows() const;

  /// Errors: kUndefinedColumn.
  [[nodiscard]] Result<ColumnDefinition*> find_column(std::string_view name);
  /// Errors: kUndefinedTable.
  [[nodiscard]] Result<std::size_t> find_partition(std::string_view name);

  /// Assigns the column's ID. Existing rows read `column.initial_value`.
  [[nodiscard]] Status add_column(ColumnDefinition column);
  [[nodiscard]] Status drop_column(std::string_view name);
  /// The part of `drop_column` that drops the indexes, CHECK constraints and foreign keys.
  void drop_column_constraints(ColumnId id);
  [[nodiscard]] Status rename_column(std::string_view name, std::string new_name);
  Task<Status> rename_table(std::string new_name);
  /// Changes values of rows that have every column.
  using RowConversion = std::function<Task<Status>(RowBatch&)>;
  /// Replaces the column with the ID of `column`, and rewrites all rows after `convert_rows`. Calls
  /// `finish` if there are any.
  Task<Status> rewrite_column(ColumnDefinition column, RowConversion convert_rows);

  /// Rewrites all rows, and so calls `finish` if there are any. An empty `name` is generated.
  Task<Status> set_primary_key(std::string name, std::vector<std::string> column_names);
  /// Likewise.
  Task<Status> drop_primary_key();
  /// Only for a new table, before its keys.
  [[nodiscard]] Status set_partitioning(PartitionMethod method, std::string_view column_name);

  /// Adds an index that no partition has yet, and returns its name. An empty `name` is generated.
  Task<Result<std::string>> define_index(std::string name, std::vector<std::string> column_names,
                                         IndexKind kind = IndexKind::kPlain);
  /// Like `define_index`, and builds and checks the index in each partition.
  Task<Status> add_index(std::string name, std::vector<std::string> column_names,
                         IndexKind kind = IndexKind::kPlain);
  /// Reads and writes no manifest.
  [[nodiscard]] Status drop_index(std::string_view name);

  /// The caller must then await `check_default_rows`, unless the table has no DEFAULT partition.
  [[nodiscard]] Status add_partition(const Partition& partition);
  /// Decides whether a partition is a partition table, which a new one is not. If `is_table` is
  /// set, the caller has locked its name, which is unused.
  void set_partition_table(std::size_t index, bool is_table);
  /// Errors: kCheckViolation if a row of the DEFAULT partition belongs to another partition.
  Task<Status> check_default_rows();
  void drop_partition(std::size_t index);
  void truncate_partition(std::size_t index);
  /// Replaces all objects of a partition by ones that hold only its rows, and calls `finish`.
  Task<Status> rewrite_partition(std::size_t index) { return rewrite_rows(make_version(), index); }
  /// Fails unless all rows of a version satisfy a constraint. This module has no evaluator.
  using CheckValidator = std::function<Task<Status>(
      const QualifiedName&, std::shared_ptr<const TableVersion>, const CheckDefinition&)>;
  /// Without one, `install_partition_content` refuses a source that lacks a CHECK constraint.
  void set_check_validator(CheckValidator validator) { check_validator_ = std::move(validator); }
  /// Requires a validator. Errors: kNotNullViolation if `column` of `rows` has a NULL.
  Task<Status> validate_not_null(std::shared_ptr<const TableVersion> rows,
                                 const ColumnDefinition& column) const;

  /// The only way into a partition for rows that no statement on this table has checked, so it must
  /// enforce each constraint that `RowChanges` does. `content` satisfies the constraints of
  /// `source`, and has unique primary keys. Builds the valid indexes that `source` lacks, and
  /// copies no block. Returns the former content, which the caller must install elsewhere or
  /// discard. `origin` is the table that has held `content`.
  /// Errors: kDatatypeMismatch, naming the verb `operation`; kCheckViolation.
  Task<Result<PartitionContent>> install_partition_content(std::size_t index,
                                                           PartitionContent content,
                                                           const TableDefinition& source,
                                                           ChangeRecorder::Source origin,
                                                           std::string_view operation);
  /// Swaps the rows of a partition with those of the unpartitioned table `other`. Copies no block.
  Task<Status> exchange_partition(std::size_t index, TableEditor& other);

  /// Replaces the definition and the partitions with those of `past`, a table as of `lsn`. Keeps
  /// the name, the owner and the grants. Copies no block.
  Task<Status> restore_table(const TableState& past, Lsn lsn);
  /// Replaces the rows of the partition `name`, which it adds if necessary. Keeps the definition.
  Task<Status> restore_partition(const TableState& past, Lsn lsn, std::string_view name);

  /// Locks a free name for a relation. An empty `name` is generated by `make_object_name`.
  Task<Result<std::string>> reserve_name(std::string name, std::string columns, std::string label);

  /// Returns the table with the changes so far.
  TableVersion make_version() const;
  void finish();

 private:
  Result<std::vector<ColumnId>> find_columns(const std::vector<std::string>& names);
  /// Gives each index of a restored definition a name that this table has, or has now locked.
  Task<Status> reserve_restored_names(bool prefers_former_names);
  Task<Status> build_partition_indexes(std::size_t index);
  /// Errors: kFeatureNotSupported unless the unique key `columns` includes the partition column.
  Status check_partition_column(const std::vector<ColumnId>& columns) const;
  /// Stores the rows of `source`, which has another primary key, in the order of the present one.
  Task<Status> rewrite_rows(TableVersion source, std::optional<std::size_t> only_partition = {},
                            RowConversion convert_rows = {});
  /// Checks the CHECK constraints and unique indexes that `source` does not prove for a partition.
  Task<Status> check_installed_rows(std::size_t index, const TableDefinition& source);
  /// Makes this table the subject of an error.
  Status add_table_subject(Status status) const;
  /// Discards the index objects of each column that the definition no longer indexes.
  void discard_dropped_indexes();
  /// Whether `content` lacks an index that is finished in every partition of this table.
  bool lacks_finished_index(const PartitionContent& content) const;

  Transaction& transaction_;
  TableEntry entry_;
  TableDefinition definition_;
  PartitionMap partitions_;
  PartitionDirectory directory_;
  CheckValidator check_validator_;
  /// The tables whose content this one has received.
  std::vector<ChangeRecorder::Source> origins_;
};

}  // namespace fenceline

#pragma once

#include <string>
#include <vector>

#include "transaction/partition_directory.h"
#include "transaction/transaction.h"

namespace fenceline {

inline constexpr std::size_t kMaxColumnCount = 1600;
inline constexpr std::size_t kMaxPartitionCount = 100'000;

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
  const PartitionMap& get_partitions() const { return partitions_; }
  bool has_rows() const;

  /// Errors: kUndefinedColumn.
  [[nodiscard]] Result<ColumnDefinition*> find_column(std::string_view name);
  /// Errors: kUndefinedTable.
  [[nodiscard]] Result<std::size_t> find_partition(std::string_view name);

  /// Assigns the column's ID. Existing rows read `column.initial_value`.
  [[nodiscard]] Status add_column(ColumnDefinition column);
  [[nodiscard]] Status drop_column(std::string_view name);
  [[nodiscard]] Status rename_column(std::string_view name, std::string new_name);
  Task<Status> rename_table(std::string new_name);

  /// Only for a new table. An empty `name` is generated.
  Task<Status> set_primary_key(std::string name, std::vector<std::string> column_names);
  /// Only for a new table, after its primary key.
  [[nodiscard]] Status set_partitioning(PartitionMethod method, std::string_view column_name);

  /// Adds an index that no partition has yet, and returns its name. An empty `name` is generated.
  Task<Result<std::string>> define_index(std::string name, std::vector<std::string> column_names);
  /// Like `define_index`, and builds the index in each partition.
  Task<Status> add_index(std::string name, std::vector<std::string> column_names);
  /// Reads and writes no manifest.
  [[nodiscard]] Status drop_index(std::string_view name);

  [[nodiscard]] Status add_partition(const Partition& partition);
  void drop_partition(std::size_t index);
  void truncate_partition(std::size_t index);
  /// The only way into a partition for rows that no statement on this table has checked, so it must
  /// enforce each constraint that `RowChanges` does. `content` satisfies the constraints of
  /// `source`, and has unique primary keys. Builds the valid indexes that `source` lacks, and
  /// copies no block. Returns the former content, which the caller must install elsewhere or
  /// discard. Errors: kDatatypeMismatch, naming the verb `operation`; kCheckViolation.
  Task<Result<PartitionContent>> install_partition_content(std::size_t index,
                                                           PartitionContent content,
                                                           const TableDefinition& source,
                                                           std::string_view operation);
  /// Swaps the rows of a partition with those of the unpartitioned table `other`. Copies no block.
  Task<Status> exchange_partition(std::size_t index, TableEditor& other);

  void set_owner(UserId owner) { definition_.owner = owner; }
  void set_privileges(UserId grantee, std::uint8_t privileges, bool is_granted);

  void finish();

 private:
  Result<std::vector<ColumnId>> find_columns(const std::vector<std::string>& names);
  /// Locks a free name for a table or an index. An empty `name` is derived from `suffix`.
  Task<Result<std::string>> reserve_name(std::string name, std::string suffix);
  Task<Status> build_partition_indexes(std::size_t index);
  /// Discards the index objects of each column that the definition no longer indexes.
  void discard_dropped_indexes();
  /// Whether `source` lacks an index that is finished in every partition of this table.
  bool needs_indexes_beyond(const TableDefinition& source) const;

  Transaction& transaction_;
  TableEntry entry_;
  TableDefinition definition_;
  PartitionMap partitions_;
  PartitionDirectory directory_;
};

}  // namespace fenceline

#pragma once

#include "replication/commit_pipeline.h"
#include "simulator/environment.h"

namespace fenceline::simulator {

struct ModelChange {
  CommitProposal proposal;
  /// The objects to upload.
  std::vector<const ModelObject*> new_objects;
  /// The result for each table that it changes, by name. No value for a dropped table.
  std::map<std::string, std::optional<TableEntry>> results;
};

/// The state of each name that a transaction may use. No value means that the name is free.
using TableStates = std::map<std::string, std::optional<TableEntry>>;

/// Builds one transaction, which changes each table at most once.
class ChangeBuilder {
 public:
  ChangeBuilder(Environment& environment, TransactionId transaction)
      : environment_(environment), transaction_(transaction) {}

  /// The table has one partition.
  void create_table(const std::string& name);
  void drop_table(const TableEntry& table);
  void add_partition(const TableEntry& table);
  /// Drops the last one.
  void drop_partition(const TableEntry& table);
  /// Swaps the first partition of `first` with the last one of `second`.
  void exchange_partitions(const TableEntry& first, const TableEntry& second);
  /// Makes a random change to each of `tables`.
  void change_randomly(const TableStates& tables);

  ModelChange take_change() { return std::move(change_); }

 private:
  using Partitions = std::vector<const ModelObject*>;

  const ModelObject* create_object(ObjectKind kind, std::vector<const ModelObject*> children);
  const ModelObject* create_partition();
  Partitions get_partitions(const TableEntry& table) const;
  void release_last_partition(Partitions& partitions);
  /// Adds, drops or replaces a partition, at random.
  void change_partitions(const TableEntry& table);
  void write_version(TableEntry table, std::optional<ObjectReference> base, Partitions partitions);

  Environment& environment_;
  TransactionId transaction_;
  ModelChange change_{{transaction_.sequence}};
};

}  // namespace fenceline::simulator

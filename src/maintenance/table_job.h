#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "transaction/transaction.h"

/// The interface between `TableJobRunner` and one kind of work on a whole table.
///
/// Invariant: a job derives its remaining work from the committed table version alone. So each step
/// is an ordinary commit, any primary can run the next one, and any server can report the progress.
///
/// Race: writers change a partition while a step reads its snapshot. `install_result` must keep
/// their changes, or else reject the step.
namespace fenceline {

/// A bounded amount of work on one partition. The objects that it discards stay live, and those
/// that it adds become garbage, unless its result is installed.
class PartitionStep {
 public:
  virtual ~PartitionStep() = default;

  /// The bytes to reserve for `prepare_result`.
  virtual std::size_t get_memory_size() const = 0;

  /// Runs without the table's lock.
  virtual Task<Status> prepare_result(WriterServices services) = 0;

  /// Delays the table's commits, so it must read no block. Returns the successor of `current`, or
  /// nothing if another commit has made the step obsolete.
  virtual Task<Result<std::optional<PartitionContent>>> install_result(
      WriterServices services, const TableDefinition& definition, PartitionContent current) = 0;
};

/// A bounded amount of work on what a table version has besides its partitions. Its objects are
/// treated like those of a PartitionStep.
class TableStep {
 public:
  virtual ~TableStep() = default;

  virtual std::size_t get_memory_size() const = 0;
  /// Runs without the table's lock.
  virtual Task<Status> prepare_result(WriterServices services) = 0;
  /// Runs under the table's lock. Returns false if another commit has made the step obsolete.
  virtual bool install_result(TableVersion& current) = 0;
};

class TableJob {
 public:
  virtual ~TableJob() = default;

  /// A noun phrase for log messages.
  virtual std::string_view get_name() const = 0;

  /// Returning false spares the load of the table's version.
  virtual bool may_have_work(const TableEntry& entry) const = 0;
  virtual bool needs_step(const TableDefinition& definition, const ContentView& content) const = 0;
  /// Whether a step waits until its partition has had no change for several intervals.
  virtual bool needs_idle_partition() const { return false; }
  /// `content` needs a step, which may take `max_memory_size` bytes. `definition` outlives it.
  virtual std::unique_ptr<PartitionStep> make_step(const TableDefinition& definition,
                                                   PartitionContent content,
                                                   std::size_t max_memory_size) const = 0;
  /// Returns null if `table`, which outlives the result, needs no such step. These steps alternate
  /// with those of partitions, which can take a day, and `is_interleaved` is then true.
  virtual Task<Result<std::unique_ptr<TableStep>>> make_table_step(
      ObjectCache& /*cache*/, const TableVersion& /*table*/,
      const std::set<ObjectId>& /*lost_objects*/, std::size_t /*max_memory_size*/,
      bool /*is_interleaved*/) const {
    co_return nullptr;
  }
  /// Whether `table` needs a new version even if no partition needs a step.
  virtual bool needs_commit(const TableVersion& table) const = 0;

  /// Follows the commit of the last steps of `partition_count` partitions.
  virtual void record_finished_partitions(std::size_t partition_count) const = 0;
};

}  // namespace fenceline

#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "transaction/write_set.h"

namespace fenceline {

namespace proto {
class CommitDescription;
}  // namespace proto

/// Collects what the history must know of one transaction beyond its table versions: who changed
/// each table with which commands, and which tables have received rows of others. Performs no
/// I/O.
class ChangeRecorder {
 public:
  struct Mark {
    std::size_t command_count = 0;
    std::size_t transfer_count = 0;
    std::size_t row_transfer_count = 0;
    std::size_t name_count = 0;
  };

  struct Location {
    TableId table;
    /// Empty for a table without partitions.
    std::string partition_name;
  };

  /// See `proto::CounterRewind`.
  struct CounterRewind {
    std::string counter_id;
    std::int64_t value = 0;
    bool is_called = false;
    std::int64_t new_value = 0;
    bool is_new_value_called = false;
  };

  /// The table whose objects another one receives.
  struct Source {
    TableId table;
    /// For a restore: the position of its version. Otherwise the table gives the objects up.
    std::optional<Lsn> lsn;
    /// For a restore: the partition, which has that name in both tables.
    std::string partition_name;

    friend bool operator==(const Source&, const Source&) = default;
  };

  void set_author(std::string user_name, std::string application_name) {
    user_name_ = std::move(user_name);
    application_name_ = std::move(application_name);
  }
  /// Names the statement that makes the following structure changes, such as "ALTER TABLE".
  void set_statement_command(std::string_view command) { statement_command_ = command; }
  void record_structure_change(TableId table) { record_command(table, statement_command_); }
  /// Without `partition_name`, the command applies to each changed partition that has none.
  void record_command(TableId table, std::string_view command,
                      std::optional<std::string> partition_name = {});
  /// Omitting one lets the history delete an object that a clone references.
  void record_transfer(const Source& source, TableId target);
  /// The rows of `source` have replaced those of `target`, which `source` has received if
  /// `is_exchange`. Omitting one lets a purge miss a table that has held the rows.
  void record_move(Location source, Location target, bool is_exchange) {
    row_transfers_.emplace_back(std::move(source), std::move(target), std::nullopt, is_exchange);
  }
  /// A statement has given `target` rows of `source`, a partition of the same table. An empty
  /// `source` stands for any of them.
  void record_partial_move(Location source, Location target) {
    row_transfers_.push_back({std::move(source), std::move(target), {}, false, true});
  }
  /// `location` has lost all its rows. Omitting one lets a purge reach a table that has held only
  /// those.
  void record_removal(Location location) { record_move({}, std::move(location), false); }
  void record_name(TableId table, const QualifiedName& name) { names_.emplace_back(table, name); }
  /// No rollback undoes it.
  void record_rewind(CounterRewind rewind) { rewinds_.push_back(std::move(rewind)); }

  Mark get_mark() const {
    return {commands_.size(), transfers_.size(), row_transfers_.size(), names_.size()};
  }
  void roll_back(const Mark& mark);

  /// Notes the tables and partitions that the transaction has changed, which are only a part of a
  /// shared commit.
  void record_scope(const WriteSet& write_set);
  /// Returns the transaction's part of `CommitProposal::description`. `write_set` has the changes
  /// of the whole commit.
  std::string describe_changes(const WriteSet& write_set) const;
  /// Returns the description of a commit that changes no table, and only logs `command`.
  std::string describe_command(std::string_view command, const QualifiedName& name,
                               const std::optional<TableState>& table) const;

 private:
  /// See `proto::RowTransfer`.
  struct RowTransfer {
    Location source;
    Location target;
    std::optional<Lsn> source_lsn;
    bool is_exchange = false;
    bool is_partial = false;
  };

  struct Command {
    TableId table;
    std::optional<std::string> partition_name;
    std::string name;

    friend auto operator<=>(const Command&, const Command&) = default;
  };

  void describe_transfers(proto::CommitDescription& description) const;
  void describe_dropped_tables(const WriteSet& write_set,
                               proto::CommitDescription& description) const;
  /// Returns the distinct commands with exactly that target, separated by commas.
  std::string format_commands(TableId table,
                              const std::optional<std::string>& partition_name) const;

  std::string user_name_;
  std::string application_name_;
  std::string statement_command_;
  /// With the number of commands that preceded each.
  std::map<Command, std::size_t> commands_;
  std::vector<std::pair<Source, TableId>> transfers_;
  std::vector<RowTransfer> row_transfers_;
  std::vector<std::pair<TableId, QualifiedName>> names_;
  std::vector<CounterRewind> rewinds_;
  /// With the names of the partitions, for a shared table.
  std::map<TableId, std::optional<std::set<std::string, std::less<>>>> scope_;
};

}  // namespace fenceline

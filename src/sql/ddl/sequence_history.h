#pragma once

#include <deque>
#include <map>
#include <span>

#include "catalog/catalog_snapshot.h"
#include "sql/query/sequence_counters.h"
#include "sql/query/statement_context.h"
#include "transaction/write_set.h"

namespace fenceline::ddl {

/// Finds the values that sequences have returned, although RESTART, setval() or DROP have discarded
/// their positions since a former snapshot.
class SequenceHistory {
 public:
  enum class TargetCounter : std::uint8_t { kKept, kCopied };

  /// Reads the commits after `past_snapshot` for `sequences`. `past` is the restored table. Both
  /// must outlive the result.
  static Task<Result<SequenceHistory>> load_changes(const StatementContext& context,
                                                    const TableState& past,
                                                    const CatalogSnapshot& past_snapshot,
                                                    std::span<const TableEntry> sequences);

  /// Returns the first value of `target` after all that `sources` have returned, and the dropped
  /// sequences that have taken the name of a dropped source. With `kKept`, it ignores the present
  /// position of the counter of `target`. Returns nothing if there is no position. The value can
  /// exceed the limit of `target`.
  Task<Result<std::optional<Int128>>> find_unused_value(const StatementContext& context,
                                                        const SequenceDefinition& target,
                                                        std::span<const TableEntry> sources,
                                                        TargetCounter target_counter) const;

  /// Returns the last counter of one of `sources`, if its position is lost. No value is known to
  /// follow that source, so `find_unused_value` ignores it.
  Task<Result<std::optional<std::string>>> find_lost_counter(
      const StatementContext& context, std::span<const TableEntry> sources) const;
  /// Returns a lost counter if the position that one of `sources` had at the former snapshot is
  /// lost. No position of today is then known to follow the restored rows.
  Task<Result<std::optional<std::string>>> find_lost_past_counter(
      const StatementContext& context, std::span<const TableEntry> sources) const;

 private:
  /// A position from which setval() has moved a counter.
  struct FormerPosition {
    SequencePosition position;
    /// The preceding setval() had chosen it, and no nextval() has followed.
    bool is_set = false;
  };

  SequenceHistory(const TableState& past, const CatalogSnapshot& past_snapshot)
      : past_(&past), past_snapshot_(&past_snapshot) {}

  /// Returns the columns of the restored table that took values from `sources`.
  std::vector<const ColumnDefinition*> list_past_columns(const StatementContext& context,
                                                         std::span<const TableEntry> sources) const;
  /// `positions` begins with that of `sequence` at the former snapshot. While setval() had chosen
  /// the first one at the limit, prepends the one that it has replaced.
  Task<Status> add_earlier_positions(const StatementContext& context,
                                     const SequenceDefinition& sequence,
                                     std::deque<FormerPosition>& positions) const;

  /// Adds the counters that `record_discarded_counters` has named for the sequence `id`, with the
  /// options of `sequence`.
  void add_discarded_counters(TableId id, SequenceDefinition sequence,
                              std::map<std::string, SequenceDefinition>& counters) const;
  /// Returns a definition for each counter ID.
  Task<Result<std::map<std::string, SequenceDefinition>>> load_counters(
      const StatementContext& context, std::span<const TableEntry> sources) const;

  const TableState* past_;
  const CatalogSnapshot* past_snapshot_;
  std::vector<TableEntry> replaced_entries_;
  /// By counter ID.
  std::multimap<std::string, FormerPosition> former_positions_;
  /// By counter ID: the position that the last setval() has chosen, if it is recorded.
  std::map<std::string, std::optional<SequencePosition>> set_positions_;
  /// Release 3 recorded none of those, and a recovery point can drop all positions.
  bool has_unrecorded_rewinds_ = false;
};

/// Returns the sequences in the default of `column`, which may be null. They are those of today
/// unless there is a `past_snapshot`.
std::vector<TableEntry> list_default_sequences(const StatementContext& context,
                                               const ColumnDefinition* column,
                                               const CatalogSnapshot* past_snapshot = nullptr);

/// The owner of a copy can move or drop it. So a restore relies only on a copy of the current user,
/// of a superuser, or of the owner of `original`.
bool is_trusted_copy(const StatementContext& context, const TableDefinition& copy,
                     const TableDefinition& original);

/// Turns the error of a counter that a recovery point has lost into an empty result.
Result<std::optional<SequencePosition>> accept_lost_position(Result<SequencePosition> position);

/// The value that `sequence` returns after `position`, unless that exceeds its limit.
Int128 get_next_value(const SequenceDefinition& sequence, SequencePosition position);

/// Whether `sequence` returns `left` before `right`.
bool precedes_value(const SequenceDefinition& sequence, Int128 left, Int128 right);

}  // namespace fenceline::ddl

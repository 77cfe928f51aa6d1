#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <ranges>
#include <vector>

#include "capacity_simulator/demand_cache.h"
#include "capacity_simulator/workload.h"
#include "catalog/repeated_read_filter.h"
#include "object_store/admission_control.h"
#include "residency/fill_scheduler.h"
#include "residency/pool_state.h"
#include "residency/residency_planner.h"

namespace fenceline::capacity_simulator {

using ReplicaIndex = std::uint16_t;

/// An owner holds either the blocks or their narrow columns.
enum class Content : std::uint8_t { kMetadata, kBlocks, kNarrowColumns };
inline constexpr std::array kContents = {Content::kMetadata, Content::kBlocks,
                                         Content::kNarrowColumns};

/// One key range of one partition. Its metadata and its blocks are one piece each, which takes as
/// many requests to load as the server's smaller pieces would together.
struct Cell {
  bool is_held(Content content, std::size_t replica_index) const {
    return std::ranges::contains(holders[std::to_underlying(content)], replica_index);
  }
  auto list_copies(Content content) const {
    const std::size_t first =
        content == Content::kNarrowColumns ? copy_counts[std::to_underlying(Content::kBlocks)] : 0;
    return std::views::iota(first,
                            std::max<std::size_t>(first, copy_counts[std::to_underlying(content)]));
  }
  /// Calls `visit(content, copy_index, replica_index)` for each piece that a scheduler should load.
  void visit_demands(const auto& visit) const {
    for (const Content content : kContents) {
      for (const std::size_t copy : list_copies(content)) {
        visit(content, copy, owners[copy]);
        if (next_owners[copy] != owners[copy]) visit(content, copy, next_owners[copy]);
      }
    }
  }

  /// For each Content, the replicas that store it.
  std::array<absl::InlinedVector<ReplicaIndex, 4>, kContents.size()> holders;
  /// Identifies the rows and the bounds of the range.
  std::uint32_t version = 0;
  /// The fraction that provisional owners serve until the first owner holds it.
  float staged_fraction = 0;
  /// The demands that the schedulers have: replica indexes, a count for each Content, a priority.
  std::array<ReplicaIndex, kMaxCopyCount> owners{};
  /// Equal to `owners` unless the range is moving.
  std::array<ReplicaIndex, kMaxCopyCount> next_owners{};
  std::array<std::uint8_t, kContents.size()> copy_counts{};
  std::uint8_t priority = 0;
};

struct CellAddress {
  std::size_t table_index = 0;
  std::size_t month = 0;
  std::size_t range_index = 0;
};

struct Table {
  std::size_t get_range_count() const { return range_starts.size(); }
  std::size_t find_range(double key_fraction) const;
  double get_range_share(std::size_t range_index) const;
  bool holds_index(ColumnId column) const;

  /// Of each partition. An inline manifest counts as 0.
  double block_bytes = 0;
  double manifest_bytes = 0;
  double index_bytes = 0;
  double unused_index_bytes = 0;
  /// The partitions are the `kMonthCount` months before this one.
  std::size_t end_month = kMonthCount;
  std::shared_ptr<const TablePlan> plan;
  /// The key fraction at which each range starts.
  std::vector<double> range_starts = {0};
  /// By month, then by range.
  std::vector<Cell> cells = std::vector<Cell>(kMonthCount);
};

struct Replica {
  bool is_alive = true;
  bool is_draining = false;
  FillScheduler scheduler;
  AdmissionController admission{1};
  DemandCache demand_cache;
  RepeatedReadFilter read_filter;
};

struct PieceSize {
  double bytes = 0;
  double request_count = 0;
};

/// The bytes that the replicas hold, as a fraction of those that the plan asks for.
struct FillState {
  double all_fraction = 1;
  /// Of the popular partitions.
  double popular_fraction = 1;
  double planned_bytes = 0;
  double second_copy_bytes = 0;
};

EncodedKey encode_month(std::size_t month);
EncodedKey encode_key_fraction(double key_fraction);

/// The tables, and which replicas should and do hold their cells. Models `FillInventory`.
class Pool {
 public:
  Pool(const Configuration& configuration, const Workload& workload);

  const TableLayouts& get_layouts() const { return layouts_; }
  const Table& get_table(std::size_t index) const { return tables_[index]; }
  std::deque<Replica>& get_replicas() { return replicas_; }
  Cell& get_cell(const CellAddress& address);
  std::vector<PlannerMember> list_members() const;
  /// Returns what the replicas report. Their sizes are numbers of pieces.
  MemberStates collect_reports() const;

  void apply_plan(const ResidencyPlan& plan);
  void exchange_partition(std::size_t table_index, std::size_t age, double staged_fraction);
  /// Also drops the oldest month.
  void add_month(std::size_t table_index, double staged_fraction);
  /// Gives each table indexes that no lookup reads. Their pieces have their size only after
  /// `exchange_partition`.
  void add_unused_indexes(double bytes_per_byte);
  void lose_replica(std::size_t replica_index);

  /// Returns null if the piece's rows or range have been replaced.
  Cell* find_cell(const PieceId& piece);
  static Content get_content(const PieceId& piece) { return static_cast<Content>(piece.size); }
  /// `find_cell(piece)` must not be null.
  PieceSize get_piece_size(const PieceId& piece) const;
  void set_held(const PieceId& piece, std::size_t replica_index, bool is_held);
  FillState measure_fill_state() const;

 private:
  PieceSize get_piece_size(const CellAddress& address, Content content) const;
  /// Calls `visit(address, cell)` for the cells of the months [first_month, end_month).
  void visit_cells(std::size_t table_index, std::size_t first_month, std::size_t end_month,
                   const auto& visit);
  /// By replica index.
  std::map<std::size_t, TableFillProgress> measure_table_progress(const Table& table) const;
  void update_layout(std::size_t table_index);
  void update_ranges(std::size_t table_index);
  void update_demands(std::size_t table_index);
  void change_demands(const CellAddress& address, const Cell& cell, bool is_addition);
  /// Removes the cell's demands, and gives it a new version that no replica holds.
  void reset_cell(const CellAddress& address, Cell& cell, double staged_fraction);

  Configuration configuration_;
  std::vector<Table> tables_;
  TableLayouts layouts_;
  std::deque<Replica> replicas_;
  std::uint32_t last_version_ = 0;
};

}  // namespace fenceline::capacity_simulator

#include "capacity_simulator/pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "block_storage/manifest.h"
#include "block_storage/partition_content.h"
#include "common/assertion.h"
#include "residency/omitted_indexes.h"
#include "residency/read_priority.h"

namespace fenceline::capacity_simulator {
namespace {

/// A smaller partition has no index object.
constexpr double kMaxUnindexedBytes = 2 << 20;
constexpr std::size_t kKeyDigitCount = 12;
constexpr double kKeyCount = 1e12;

double decode_key_fraction(EncodedKey key) {
  key.resize(kKeyDigitCount, '0');
  return std::stod(key) / kKeyCount;
}

PieceId make_piece(const CellAddress& address, const Cell& cell, Content content) {
  return {.offset = address.table_index << 32 | address.month << 16 | address.range_index,
          .size = std::to_underlying(content),
          .fingerprint = {cell.version}};
}

CellAddress get_address(const PieceId& piece) {
  return {piece.offset >> 32, piece.offset >> 16 & 0xffff, piece.offset & 0xffff};
}

std::array<ReplicaIndex, kMaxCopyCount> get_replica_indexes(const MemberIds& owners) {
  return {static_cast<ReplicaIndex>(owners.front().value),
          static_cast<ReplicaIndex>(owners.back().value)};
}

}  // namespace

EncodedKey encode_month(std::size_t month) { return fmt::format("{:05}", month); }

EncodedKey encode_key_fraction(double key_fraction) {
  return fmt::format("{:0{}.0f}", key_fraction * kKeyCount, kKeyDigitCount);
}

std::size_t Table::find_range(double key_fraction) const {
  const auto next = std::ranges::upper_bound(range_starts, key_fraction);
  return static_cast<std::size_t>(next - range_starts.begin()) - 1;
}

double Table::get_range_share(std::size_t range_index) const {
  return (range_index + 1 < get_range_count() ? range_starts[range_index + 1] : 1) -
         range_starts[range_index];
}

bool Table::holds_index(ColumnId column) const {
  return !plan || !is_subset(get_column_bit(column), get_omitted_indexes(*plan));
}

Pool::Pool(const Configuration& configuration, const Workload& workload)
    : configuration_(configuration),
      tables_(configuration.table_count),
      replicas_(configuration.replica_count) {
  FENCELINE_ASSERT(replicas_.size() <= std::numeric_limits<ReplicaIndex>::max());
  for (Replica& replica :
       replicas_ | std::views::reverse | std::views::take(configuration.spare_replica_count))
    replica.is_alive = false;
  for (std::size_t index = 0; index < tables_.size(); ++index) {
    Table& table = tables_[index];
    table.block_bytes = workload.get_partition_bytes(index);
    if (table.block_bytes * kManifestBytesPerByte > kMaxInlineManifestSize)
      table.manifest_bytes = table.block_bytes * kManifestBytesPerByte;
    if (table.block_bytes > kMaxUnindexedBytes)
      table.index_bytes = table.block_bytes * configuration.index_bytes_per_byte;
    update_layout(index);
  }
}

Cell& Pool::get_cell(const CellAddress& address) {
  Table& table = tables_[address.table_index];
  return table.cells[address.month * table.get_range_count() + address.range_index];
}

std::vector<PlannerMember> Pool::list_members() const {
  std::vector<PlannerMember> members;
  for (std::size_t index = 0; index < replicas_.size(); ++index) {
    if (replicas_[index].is_alive)
      members.emplace_back(MemberId{index}, std::to_string(index % kZoneCount),
                           static_cast<std::uint64_t>(configuration_.disk_bytes),
                           replicas_[index].is_draining);
  }
  return members;
}

MemberStates Pool::collect_reports() const {
  std::vector<MemberState> states(replicas_.size());
  for (const auto& [table_index, table] : std::views::enumerate(tables_)) {
    const TableId id{static_cast<std::uint64_t>(table_index)};
    for (const auto& [replica_index, progress] : measure_table_progress(table))
      states[replica_index].tables[id] = std::make_shared<TableFillProgress>(progress);
  }
  MemberStates members;
  for (const PlannerMember& member : list_members()) {
    states[member.id.value].member = member;
    members[member.id] = std::make_shared<MemberState>(std::move(states[member.id.value]));
  }
  return members;
}

std::map<std::size_t, TableFillProgress> Pool::measure_table_progress(const Table& table) const {
  std::map<std::size_t, TableFillProgress> reports;
  for (std::size_t range = 0; table.plan && range < table.get_range_count(); ++range) {
    std::array<bool, kMaxCopyCount> lacks_copy{};
    for (std::size_t month = table.end_month - kMonthCount; month < table.end_month; ++month) {
      const Cell& cell = table.cells[month * table.get_range_count() + range];
      cell.visit_demands([&](Content content, std::size_t copy, std::size_t replica_index) {
        const bool is_held = cell.is_held(content, replica_index);
        TableFillProgress& report = reports[replica_index];
        ++report.expected_size;
        report.held_size += is_held ? 1 : 0;
        lacks_copy[copy] |= !is_held && replica_index == cell.next_owners[copy];
      });
    }
    for (const auto& [copy, owner] : std::views::enumerate(table.plan->ranges[range].next_owners)) {
      if (!lacks_copy[copy] || replicas_[owner.value].scheduler.is_full())
        reports[owner.value].complete_copy_ids.push_back(table.plan->compute_copy_id(range, copy));
    }
  }
  return reports;
}

void Pool::visit_cells(std::size_t table_index, std::size_t first_month, std::size_t end_month,
                       const auto& visit) {
  for (std::size_t month = first_month; month < end_month; ++month) {
    for (std::size_t range = 0; range < tables_[table_index].get_range_count(); ++range) {
      const CellAddress address{table_index, month, range};
      visit(address, get_cell(address));
    }
  }
}

void Pool::apply_plan(const ResidencyPlan& plan) {
  for (std::size_t index = 0; index < tables_.size(); ++index) {
    std::shared_ptr<const TablePlan> table_plan = plan.get_table_plan(TableId{index});
    if (tables_[index].plan == table_plan) continue;
    tables_[index].plan = std::move(table_plan);
    if (tables_[index].plan->ranges.size() != tables_[index].get_range_count())
      update_ranges(index);
    update_demands(index);
  }
}

void Pool::update_ranges(std::size_t table_index) {
  Table& table = tables_[table_index];
  const Table previous = table;
  std::vector<double> starts;
  for (const OwnedRange& range : table.plan->ranges)
    starts.push_back(decode_key_fraction(range.lower_key));
  visit_cells(table_index, 0, table.end_month, [&](const CellAddress& address, Cell& cell) {
    change_demands(address, cell, false);
  });
  table.range_starts = std::move(starts);
  table.cells.assign(table.end_month * table.get_range_count(), {});
  visit_cells(table_index, 0, table.end_month, [&](const CellAddress& address, Cell& cell) {
    // The owners of a new range copy it from the pieces of the range that was split.
    const std::size_t range = previous.find_range(table.range_starts[address.range_index]);
    const Cell& parent = previous.cells[address.month * previous.get_range_count() + range];
    reset_cell(address, cell, parent.is_held(Content::kBlocks, parent.owners[0]) ? 1 : 0);
  });
}

void Pool::update_demands(std::size_t table_index) {
  const Table& table = tables_[table_index];
  for (std::size_t month = table.end_month - kMonthCount; month < table.end_month; ++month) {
    const ResidencyTarget& target = table.plan->find_target(encode_month(month));
    visit_cells(table_index, month, month + 1, [&](const CellAddress& address, Cell& cell) {
      const Cell previous = cell;
      const OwnedRange& range = table.plan->ranges[address.range_index];
      cell.owners = get_replica_indexes(range.owners);
      cell.next_owners =
          range.next_owners.empty() ? cell.owners : get_replica_indexes(range.next_owners);
      cell.copy_counts = {table.manifest_bytes == 0 ? std::uint8_t{0} : target.metadata_copy_count,
                          target.copy_count, target.narrow_copy_count};
      cell.priority = std::max(target.priority, target.narrow_priority);
      if (std::tie(cell.owners, cell.next_owners, cell.copy_counts, cell.priority) ==
          std::tie(previous.owners, previous.next_owners, previous.copy_counts,
                   previous.priority)) {
        return;
      }
      change_demands(address, cell, true);
      change_demands(address, previous, false);
    });
  }
}

void Pool::change_demands(const CellAddress& address, const Cell& cell, bool is_addition) {
  cell.visit_demands([&](Content content, std::size_t copy, std::size_t replica_index) {
    const PieceId piece = make_piece(address, cell, content);
    const FillPriority priority =
        FillPriority::make_priority(content == Content::kMetadata, copy, cell.priority);
    FillScheduler& scheduler = replicas_[replica_index].scheduler;
    const auto size = static_cast<std::uint64_t>(get_piece_size(address, content).bytes);
    is_addition ? scheduler.add_demand(piece, size, priority)
                : scheduler.remove_demand(piece, priority);
  });
}

void Pool::reset_cell(const CellAddress& address, Cell& cell, double staged_fraction) {
  change_demands(address, cell, false);
  cell = {.version = ++last_version_, .staged_fraction = static_cast<float>(staged_fraction)};
}

void Pool::exchange_partition(std::size_t table_index, std::size_t age, double staged_fraction) {
  const std::size_t month = tables_[table_index].end_month - 1 - age;
  visit_cells(table_index, month, month + 1, [&](const CellAddress& address, Cell& cell) {
    reset_cell(address, cell, staged_fraction);
  });
  update_demands(table_index);
}

void Pool::add_month(std::size_t table_index, double staged_fraction) {
  Table& table = tables_[table_index];
  const std::size_t oldest = table.end_month - kMonthCount;
  visit_cells(table_index, oldest, oldest + 1,
              [&](const CellAddress& address, Cell& cell) { reset_cell(address, cell, 0); });
  table.cells.resize(++table.end_month * table.get_range_count());
  update_layout(table_index);
  exchange_partition(table_index, 0, staged_fraction);
}

void Pool::update_layout(std::size_t table_index) {
  const Table& table = tables_[table_index];
  PartitionSize size{{},
                     static_cast<std::uint64_t>(table.block_bytes),
                     static_cast<std::uint64_t>(table.manifest_bytes + table.index_bytes +
                                                table.unused_index_bytes)};
  for (const auto& [column, bytes] : {std::pair(kInvoiceColumn, table.index_bytes),
                                      std::pair(kUnusedIndexColumn, table.unused_index_bytes)}) {
    if (bytes > 0 && !configuration_.ranks_by_reads)
      size.indexes.push_back({column, 0, static_cast<std::uint64_t>(bytes)});
  }
  TableLayout layout;
  for (std::size_t month = table.end_month - kMonthCount; month < table.end_month; ++month) {
    layout.emplace_back(size).lower_bound = encode_month(month);
  }
  layouts_[TableId{table_index}] = std::make_shared<const TableLayout>(std::move(layout));
}

void Pool::add_unused_indexes(double bytes_per_byte) {
  for (std::size_t index = 0; index < tables_.size(); ++index) {
    Table& table = tables_[index];
    if (table.index_bytes > 0) table.unused_index_bytes = table.block_bytes * bytes_per_byte;
    update_layout(index);
  }
}

void Pool::lose_replica(std::size_t replica_index) {
  replicas_[replica_index].is_alive = false;
  for (Table& table : tables_) {
    for (Cell& cell : table.cells) {
      for (auto& holders : cell.holders)
        absl::erase_if(holders, std::bind_front(std::equal_to(), replica_index));
    }
  }
}

Cell* Pool::find_cell(const PieceId& piece) {
  const CellAddress address = get_address(piece);
  if (address.range_index >= tables_[address.table_index].get_range_count()) return nullptr;
  Cell& cell = get_cell(address);
  return cell.version == piece.fingerprint.value ? &cell : nullptr;
}

PieceSize Pool::get_piece_size(const PieceId& piece) const {
  return get_piece_size(get_address(piece), get_content(piece));
}

PieceSize Pool::get_piece_size(const CellAddress& address, Content content) const {
  const Table& table = tables_[address.table_index];
  const double share = table.get_range_share(address.range_index);
  // A range ends within an object, of which each of two owners then requests its part.
  const auto count_requests = [&](double bytes, double object_bytes) {
    return std::ceil(bytes * share / object_bytes + (share < 1 ? 0.5 : 0));
  };
  PieceSize size;
  if (content != Content::kMetadata) {
    size = {table.block_bytes * share + (share < 1 ? kRowGroupBytes : 0),
            count_requests(table.block_bytes, kBlockBytes)};
    size.bytes *= content == Content::kBlocks ? configuration_.packed_bytes_per_byte
                                              : configuration_.totals_bytes_per_byte;
  } else {
    // The pool reads each manifest once, which counts for the range that it starts in.
    const double manifest_count =
        std::ceil(table.block_bytes / kBlockBytes / kMaxManifestBlockCount);
    const double start = table.range_starts[address.range_index];
    size = {table.manifest_bytes * share,
            std::ceil((start + share) * manifest_count) - std::ceil(start * manifest_count)};
    const double index_bytes =
        (table.holds_index(kInvoiceColumn) ? table.index_bytes : 0) +
        (table.holds_index(kUnusedIndexColumn) ? table.unused_index_bytes : 0);
    if (index_bytes > 0) {
      size.bytes += index_bytes * share + (share < 1 ? kIndexPageBytes : 0);
      size.request_count += count_requests(index_bytes, kBlockBytes);
    }
    size.request_count = std::max(size.request_count, 1.0);
  }
  size.bytes = static_cast<double>(compute_allocated_size(static_cast<std::uint64_t>(size.bytes)));
  return size;
}

void Pool::set_held(const PieceId& piece, std::size_t replica_index, bool is_held) {
  Cell* cell = find_cell(piece);
  if (cell == nullptr) return;
  auto& holders = cell->holders[std::to_underlying(get_content(piece))];
  absl::erase_if(holders, std::bind_front(std::equal_to(), replica_index));
  if (is_held) holders.push_back(static_cast<ReplicaIndex>(replica_index));
  if (is_held && get_content(piece) != Content::kMetadata && replica_index == cell->owners[0])
    cell->staged_fraction = 0;
}

FillState Pool::measure_fill_state() const {
  // Indexed by whether the partition is popular.
  std::array<double, 2> planned_bytes{1, 1};
  std::array<double, 2> missing_bytes{};
  double second_copy_bytes = 0;
  for (std::size_t table_index = 0; table_index < tables_.size(); ++table_index) {
    const Table& table = tables_[table_index];
    for (std::size_t index = 0; index < table.cells.size(); ++index) {
      const Cell& cell = table.cells[index];
      const bool is_popular = cell.priority >= kPopularPriority;
      for (const Content content : kContents) {
        const double bytes =
            get_piece_size({table_index, 0, index % table.get_range_count()}, content).bytes;
        for (const std::size_t copy : cell.list_copies(content)) {
          planned_bytes[is_popular] += bytes;
          if (copy > 0) second_copy_bytes += bytes;
          if (!cell.is_held(content, cell.owners[copy])) missing_bytes[is_popular] += bytes;
        }
      }
    }
  }
  const double total_bytes = planned_bytes[0] + planned_bytes[1];
  return {1 - (missing_bytes[0] + missing_bytes[1]) / total_bytes,
          1 - missing_bytes[1] / planned_bytes[1], total_bytes, second_copy_bytes};
}

}  // namespace fenceline::capacity_simulator

#include "residency/fill_inventory.h"

#include <algorithm>

#include "common/checksum.h"
#include "residency/omitted_indexes.h"
#include "residency/resident_partitions.h"

namespace fenceline {
namespace {

Checksum compute_page_checksum(const PartitionPage& page) {
  return page.reference ? page.reference->checksum : compute_checksum(page.get_records());
}

bool is_incoming(const std::shared_ptr<const AssignedRange>& range) {
  return range->incoming_copy_id.has_value();
}

}  // namespace

void FillInventory::visit_demands(const Entry& entry, const auto& visit) {
  const FillSource& source = entry.source;
  const auto make_priority = [&](bool is_metadata) {
    return FillPriority::make_priority(is_metadata, source.range->owner_rank, source.priority);
  };
  if (const std::optional<PieceId> piece = source.find_metadata_piece())
    visit(*piece, source.estimated_metadata_size, make_priority(true));
  if (!source.holds_blocks || !entry.block_pieces) return;
  for (const ListedPiece& piece : *entry.block_pieces)
    visit(piece.id, piece.estimated_size, make_priority(source.page_hashes.has_value()));
}

void FillInventory::update_table(TableId id, const TableVersion& version,
                                 std::shared_ptr<const TablePlan> plan,
                                 const TablePlan& previous_plan) {
  ++revision_;
  Table& table = tables_[id];
  bool has_same_plan = table.plan && (table.plan == plan || *table.plan == *plan);
  if (!has_same_plan) table.ranges = list_assigned_ranges(*plan, previous_plan, own_id_);
  table.plan = std::move(plan);
  const auto update_columns = [&](std::shared_ptr<const PieceColumns>& columns, ColumnMask mask) {
    PieceColumns updated(*version.definition, mask);
    if (columns && *columns == updated) return;
    columns = std::make_shared<const PieceColumns>(std::move(updated));
    has_same_plan = false;
  };
  update_columns(table.all_columns, kAllColumns);
  update_columns(table.narrow_columns, table.plan->narrow_columns);
  auto old_pages = std::exchange(table.pages, {});
  for (const auto& page : version.partitions.get_pages()) {
    const Checksum checksum = compute_page_checksum(*page);
    if (has_same_plan && old_pages.contains(checksum)) {
      table.pages.insert(old_pages.extract(checksum));
    } else {
      table.pages[checksum] = add_page(id, table, *page, !has_same_plan);
    }
  }
  for (const auto& [checksum, keys] : old_pages) {
    for (const PieceId& key : keys) {
      const auto entry = table.entries.find(key);
      if (entry == table.entries.end() || entry->second.revision == revision_) continue;
      remove_demands(entry->second);
      table.entries.erase(entry);
    }
  }
  invalidate_progress(id);
}

void FillInventory::remove_table(TableId id) {
  const auto table = tables_.find(id);
  if (table == tables_.end()) return;
  for (const auto& [key, entry] : table->second.entries) remove_demands(entry);
  tables_.erase(table);
  has_new_progress_ = true;
}

auto FillInventory::take_listing() -> std::optional<Listing> {
  while (!listings_.empty()) {
    const auto [table, key] = listings_.front();
    listings_.pop_front();
    if (const Entry* entry = find_unlisted_entry(table, key)) return Listing{table, entry->source};
  }
  return std::nullopt;
}

bool FillInventory::complete_listing(const Listing& listing, std::vector<ListedPiece> pieces) {
  Entry* entry = find_unlisted_entry(listing.table, listing.source.compute_key());
  if (entry == nullptr || entry->source.columns != listing.source.columns) return false;
  remove_demands(*entry);
  entry->block_pieces = std::move(pieces);
  add_demands(*entry);
  invalidate_progress(listing.table);
  return true;
}

const FillSource& FillInventory::get_source(const PieceId& piece) const {
  const auto find_demanded_size = [&](const Entry* entry) -> std::uint64_t {
    if (!entry->block_pieces) return 0;
    const auto listed = std::ranges::find(*entry->block_pieces, piece, &ListedPiece::id);
    return listed != entry->block_pieces->end() ? listed->estimated_size : 0;
  };
  return std::ranges::max(entries_by_piece_.at(piece), {}, find_demanded_size)->source;
}

void FillInventory::handle_piece_change(const PieceId& piece) {
  const auto entries = entries_by_piece_.find(piece);
  if (entries == entries_by_piece_.end()) return;
  for (const Entry* entry : entries->second) {
    queue_listing(*entry);
    invalidate_progress(entry->table);
  }
}

void FillInventory::set_full(bool is_full) {
  if (std::exchange(is_full_, is_full) == is_full) return;
  for (const auto& [id, table] : tables_) {
    if (std::ranges::any_of(table.ranges, is_incoming)) invalidate_progress(id);
  }
}

std::optional<std::vector<TableFillProgress>> FillInventory::take_progress() {
  if (!std::exchange(has_new_progress_, false)) return std::nullopt;
  std::vector<TableFillProgress> progress;
  for (auto& [id, table] : tables_) {
    if (!table.progress) table.progress = compute_progress(id, table);
    progress.push_back(*table.progress);
  }
  return progress;
}

std::vector<PieceId> FillInventory::add_page(TableId id, Table& table, const PartitionPage& page,
                                             bool is_refill) {
  std::vector<PieceId> keys;
  const auto add_partition = [&](const PartitionView& partition) {
    for (FillSource& source : list_fill_sources(partition, table)) {
      Entry& entry = table.entries[keys.emplace_back(source.compute_key())];
      entry.table = id;
      const bool is_demanded =
          entry.revision != 0 && entry.source.holds_blocks >= source.holds_blocks;
      source.is_refill = is_demanded ? entry.source.is_refill : is_refill;
      set_source(entry, std::move(source));
    }
  };
  visit_resident_partitions(page, add_partition, get_omitted_indexes(*table.plan));
  return keys;
}

void FillInventory::set_source(Entry& entry, FillSource source) {
  const bool is_new = std::exchange(entry.revision, revision_) == 0;
  const auto get_demand_inputs = [](const FillSource& value) {
    return std::tuple(value.range->owner_rank, value.priority, value.holds_blocks,
                      value.columns.get());
  };
  const bool has_same_demands =
      !is_new && get_demand_inputs(entry.source) == get_demand_inputs(source);
  if (!is_new && !has_same_demands) remove_demands(entry);
  if (entry.source.columns != source.columns) entry.block_pieces.reset();
  entry.source = std::move(source);
  if (has_same_demands) return;
  if (!entry.block_pieces && !entry.source.inline_bytes.empty())
    entry.block_pieces =
        summarize_pieces(list_block_pieces(entry.source, entry.source.inline_bytes));
  add_demands(entry);
  queue_listing(entry);
}

void FillInventory::add_demands(const Entry& entry) {
  unlisted_count_ += entry.source.holds_blocks && !entry.block_pieces;
  visit_demands(entry, [&](const PieceId& piece, std::uint64_t size, FillPriority priority) {
    scheduler_.add_demand(piece, compute_allocated_size(size), priority);
    entries_by_piece_[piece].push_back(&entry);
  });
}

void FillInventory::remove_demands(const Entry& entry) {
  unlisted_count_ -= entry.source.holds_blocks && !entry.block_pieces;
  visit_demands(entry, [&](const PieceId& piece, std::uint64_t, FillPriority priority) {
    scheduler_.remove_demand(piece, priority);
    auto& entries = entries_by_piece_.at(piece);
    entries.erase(std::ranges::find(entries, &entry));
    if (!entries.empty()) return invalidate_progress(entries.front()->table);
    entries_by_piece_.erase(piece);
  });
}

void FillInventory::queue_listing(const Entry& entry) {
  if (!entry.source.holds_blocks || entry.block_pieces) return;
  const std::optional<PieceId> section = entry.source.find_metadata_piece();
  if (section && scheduler_.is_stored(*section))
    listings_.emplace_back(entry.table, entry.source.compute_key());
}

auto FillInventory::find_unlisted_entry(TableId table, const PieceId& key) -> Entry* {
  const auto state = tables_.find(table);
  if (state == tables_.end()) return nullptr;
  const auto entry = state->second.entries.find(key);
  if (entry == state->second.entries.end() || entry->second.block_pieces) return nullptr;
  return &entry->second;
}

void FillInventory::invalidate_progress(TableId table) {
  tables_.at(table).progress.reset();
  has_new_progress_ = true;
}

/// Ignores the data of later commits, which the present owners are loading too. Otherwise a table
/// that changes continuously would never move. Also ignores unloadable pieces.
std::vector<std::uint64_t> FillInventory::list_complete_copies(const Table& table) const {
  std::vector<std::uint64_t> copy_ids;
  for (const auto& range : table.ranges) {
    if (range->incoming_copy_id) copy_ids.push_back(*range->incoming_copy_id);
  }
  if (is_full_ || copy_ids.empty()) return copy_ids;
  for (const auto& [key, entry] : table.entries) {
    if (!entry.source.is_refill || !is_incoming(entry.source.range)) continue;
    const std::optional<PieceId> metadata = entry.source.find_metadata_piece();
    bool is_complete = !entry.source.holds_blocks || entry.block_pieces ||
                       (metadata && scheduler_.is_unloadable(*metadata));
    visit_demands(entry, [&](const PieceId& piece, std::uint64_t, FillPriority) {
      is_complete &= scheduler_.is_stored(piece) || scheduler_.is_unloadable(piece);
    });
    if (!is_complete) std::erase(copy_ids, entry.source.range->incoming_copy_id);
  }
  return copy_ids;
}

TableFillProgress FillInventory::compute_progress(TableId id, const Table& table) const {
  std::map<std::string_view, PartitionFillProgress> partitions;
  for (const auto& [key, entry] : table.entries) {
    PartitionFillProgress& partition = partitions[entry.source.partition_bound];
    if (entry.source.holds_blocks && !entry.block_pieces)
      partition.expected_size += entry.source.estimated_block_size;
    visit_demands(entry, [&](const PieceId& piece, std::uint64_t, FillPriority) {
      // A piece that two ranges or tables demand counts once.
      if (entries_by_piece_.at(piece).front() != &entry) return;
      const std::uint64_t size = scheduler_.get_piece_size(piece);
      partition.expected_size += size;
      if (scheduler_.is_stored(piece)) partition.held_size += size;
    });
  }
  TableFillProgress progress{.table = id, .complete_copy_ids = list_complete_copies(table)};
  for (const auto& [bound, partition] : partitions) {
    progress.held_size += partition.held_size;
    progress.expected_size += partition.expected_size;
    if (partition.held_size < partition.expected_size) {
      progress.incomplete_partitions.push_back(
          {EncodedKey(bound), partition.held_size, partition.expected_size});
    }
  }
  return progress;
}

}  // namespace fenceline

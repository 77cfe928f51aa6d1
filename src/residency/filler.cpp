#include "residency/filler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>

#include "catalog/index_coverage.h"
#include "common/metrics.h"
#include "residency/range_handover.h"

namespace fenceline {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(FillScheduler::kTickMilliseconds);
/// After a restart, the pieces on the disk are kept for this long while there is no plan.
constexpr std::uint64_t kPlanWaitTickCount = std::chrono::minutes(1) / kTickInterval;
constexpr Duration kWarningInterval = std::chrono::seconds(10);
constexpr std::uint64_t kTableRetryTickCount = 8;
constexpr std::size_t kMaxConcurrentTableCount = 16;
constexpr std::size_t kMaxConcurrentListingCount = 4;
constexpr std::uint64_t kMinTransferSize = 8 << 20;
constexpr std::uint64_t kMaxTransferSize = 64 << 20;
/// Planned pieces leave the disk's capacity divided by this to the demand-filled cache. Unplanned
/// pieces leave as much unused, so that the demand-filled cache can grow.
constexpr std::uint64_t kHeadroomFraction = 16;
/// Readers prefer other copies while a replica holds less than this share of its planned pieces.
constexpr double kLoadedShare = 0.9;

/// Whether the object is missing, truncated or corrupt, as opposed to an outage of the store.
bool indicates_damage(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kOutOfRange ||
         error.code == ErrorCode::kCorruptData;
}

}  // namespace

Filler::Filler(ObjectReader& store, ObjectCache& cache, Catalog& catalog, Executor executor,
               MemberId own_id, std::size_t memory_size, StagedOwnerLookup find_staged_owners,
               FillObserver on_progress)
    : cache_(cache),
      disk_(*cache.get_local_reader().get_disk()),
      catalog_(catalog),
      executor_(std::move(executor)),
      own_id_(own_id),
      max_transfer_size_(
          std::clamp<std::uint64_t>(memory_size / 4, kMinTransferSize, kMaxTransferSize)),
      fetcher_(store, cache, disk_, std::move(find_staged_owners)),
      on_progress_(std::move(on_progress)),
      progress_(std::make_shared<FillProgress>(disk_.get_capacity())) {
  // The tables may have changed since the pieces on the disk were written.
  cache_.get_pool().set_loading(true);
}

void Filler::start_filling() {
  spawn_task(executor_, follow_commits());
  spawn_task(executor_, run_fill_loop());
}

void Filler::notify_plan_change() {
  asio::post(executor_, [this] { wakeup_->set(); });
}

Task<> Filler::evict_unplanned_pieces() {
  // A piece is evicted in the tick after its grace period.
  eviction_tick_count_ = FillScheduler::kGraceTickCount + 2;
  while (eviction_tick_count_ > 0) co_await sleep_for(kTickInterval);
}

std::shared_ptr<const FillProgress> Filler::get_progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

Task<> Filler::run_fill_loop() {
  static auto& eviction_count =
      get_counter("fenceline_fill_evictions_total", "Pieces that the fill evicted");
  for (const StoredPiece& piece : disk_.get_resident_store().list_pieces()) {
    if (piece.id.kind != PieceKind::kStaged)
      scheduler_.add_stored_piece(piece.id, compute_allocated_size(piece.size));
  }
  for (TimePoint tick_time = make_deadline(kTickInterval);;) {
    const std::shared_ptr<Event> wakeup = wakeup_ = std::make_shared<Event>();
    follow_plan();
    if (Clock::now() >= tick_time) {
      advance_tick();
      tick_time = make_deadline(kTickInterval);
    }
    start_discovery();
    scheduler_.set_limits(compute_limits());
    FillActions actions = scheduler_.take_actions();
    for (const PieceId& piece : actions.evictions) inventory_.handle_piece_change(piece);
    for (const PieceId& piece : actions.oversized_pieces) inventory_.handle_piece_change(piece);
    eviction_count.Increment(static_cast<double>(actions.evictions.size()));
    // The sources are copied now, because a commit may remove them during the erasure.
    std::vector<Task<>> transfers;
    for (const FillTransfer& transfer : actions.transfers)
      transfers.push_back(run_transfer(transfer, inventory_.get_source(transfer.piece)));
    co_await disk_.erase_pieces(std::move(actions.evictions));
    for (Task<>& transfer : transfers) spawn_task(executor_, std::move(transfer));
    co_await wakeup->wait(tick_time);
  }
}

Task<> Filler::follow_commits() {
  for (std::shared_ptr<const CatalogSnapshot> known = catalog_.get_snapshot();;) {
    marked_lsn_ = known->get_lsn();
    co_await catalog_.wait_for_lsn(known->get_lsn().get_next(), kNoDeadline);
    std::shared_ptr<const CatalogSnapshot> current = catalog_.get_snapshot();
    for (const TableId id : current->list_changed_tables(*known)) mark_table(id);
    known = std::move(current);
  }
}

void Filler::follow_plan() {
  if (cache_.get_pool().get_plan() == plan_) return;
  const auto old_plan = std::exchange(plan_, cache_.get_pool().get_plan());
  for (const auto& [id, table] : plan_->tables) {
    std::shared_ptr<const TablePlan> old_table = old_plan->get_table_plan(id);
    if (old_table == table) continue;
    if (old_table->ranges != table->ranges) previous_plan_.tables[id] = std::move(old_table);
    mark_table(id);
  }
  for (const auto& [id, table] : old_plan->tables) {
    if (plan_->tables.contains(id)) continue;
    previous_plan_.tables.erase(id);
    mark_table(id);
  }
}

void Filler::mark_table(TableId id) {
  if (!owns_any_range(*plan_->get_table_plan(id), own_id_)) return inventory_.remove_table(id);
  changed_tables_.insert(id);
  wakeup_->set();
}

void Filler::advance_tick() {
  ++tick_count_;
  for (const PieceId& piece : disk_.get_resident_store().take_lost_pieces()) {
    scheduler_.record_loss(piece);
    inventory_.handle_piece_change(piece);
  }
  // Stopping the scheduler's clock extends the grace period of unplanned pieces.
  const bool is_awaiting_plan = plan_->tables.empty() && tick_count_ < kPlanWaitTickCount;
  if (!is_awaiting_plan && !is_discovering()) {
    scheduler_.advance_tick();
    if (eviction_tick_count_ > 0) --eviction_tick_count_;
  }
  if (tick_count_ % kTableRetryTickCount == 0) {
    for (const TableId id : std::exchange(failed_tables_, {})) mark_table(id);
  }
  inventory_.set_full(scheduler_.is_full() && !is_discovering());
  publish_progress();
  if (on_progress_ && !is_awaiting_plan && !is_discovering() && failed_tables_.empty())
    on_progress_(marked_lsn_, std::bind_front(&FillScheduler::will_load_objects, &scheduler_));
}

bool Filler::is_discovering() const {
  return !changed_tables_.empty() || !updating_tables_.empty() || inventory_.has_listings() ||
         running_listing_count_ > 0;
}

void Filler::start_discovery() {
  for (auto id = changed_tables_.begin();
       id != changed_tables_.end() && updating_tables_.size() < kMaxConcurrentTableCount;) {
    if (updating_tables_.insert(*id).second) {
      spawn_task(executor_, update_table(*id));
      id = changed_tables_.erase(id);
    } else {
      ++id;
    }
  }
  while (running_listing_count_ < kMaxConcurrentListingCount) {
    std::optional<FillInventory::Listing> listing = inventory_.take_listing();
    if (!listing) break;
    ++running_listing_count_;
    spawn_task(executor_, list_blocks(*std::move(listing)));
  }
}

Task<> Filler::update_table(TableId id) {
  std::optional<ObjectReference> reference;
  {
    const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
    if (const TableEntry* entry = snapshot->find_table(id)) reference = entry->version;
  }
  Result<std::shared_ptr<const TableVersion>> version;
  if (reference) {
    // A table without planned copies needs no merged segments. A new plan marks it again.
    const auto has_copies = [](const ResidencyTarget& target) {
      return target.copy_count + target.metadata_copy_count > 0;
    };
    auto load = std::ranges::any_of(plan_->get_table_plan(id)->targets, has_copies)
                    ? load_resident_version(cache_, *reference)
                    : load_table_version(cache_, *reference, RequestClass::kFill);
    version = co_await std::move(load);
  }
  std::shared_ptr<const TablePlan> plan = plan_->get_table_plan(id);
  if (!reference || !owns_any_range(*plan, own_id_)) {
    inventory_.remove_table(id);
  } else if (version) {
    inventory_.update_table(id, **version, std::move(plan), *previous_plan_.get_table_plan(id));
  } else {
    failed_tables_.insert(id);
  }
  updating_tables_.erase(id);
  wakeup_->set();
}

/// If the section is lost, it is loaded and listed again. If it is intact but cannot be read, as in
/// a shortage of descriptors, the listing is repeated.
Task<> Filler::list_blocks(FillInventory::Listing listing) {
  std::vector<BlockPiece> pieces;
  if (const auto metadata = co_await fetcher_.read_stored_metadata(listing.source)) {
    pieces = list_block_pieces(listing.source, metadata->get_view());
    if (!inventory_.complete_listing(listing, summarize_pieces(pieces))) pieces.clear();
  } else if (const PieceId section = listing.source.find_metadata_piece().value_or(PieceId());
             disk_.get_resident_store().contains(section)) {
    co_await sleep_for(kTickInterval);
    inventory_.handle_piece_change(section);
  }
  // Only the source from which a piece is loaded again can complete it.
  std::erase_if(pieces, [&](const BlockPiece& piece) {
    return piece.id.kind != PieceKind::kPacked || !scheduler_.is_stored(piece.id) ||
           inventory_.get_source(piece.id).compute_key() != listing.source.compute_key();
  });
  for (const BlockPiece& piece : pieces) co_await fetcher_.discard_incomplete_piece(piece);
  --running_listing_count_;
  wakeup_->set();
}

FillLimits Filler::compute_limits() const {
  const std::uint64_t usable_size = disk_.get_capacity() - disk_.get_capacity() / kHeadroomFraction;
  const std::uint64_t capacity = usable_size - std::min(usable_size, disk_.get_staged_space());
  return {.capacity = capacity,
          .retention_size =
              eviction_tick_count_ > 0 ? 0 : capacity - std::min(capacity, disk_.get_demand_size()),
          .max_transfer_size = max_transfer_size_,
          .has_unlisted_blocks = plan_->tables.empty() || is_discovering() ||
                                 !failed_tables_.empty() || inventory_.has_unlisted_blocks()};
}

Task<> Filler::run_transfer(FillTransfer transfer, FillSource source) {
  const PieceId& piece = transfer.piece;
  Result<SharedBytes> bytes = make_error(ErrorCode::kUnavailable, "the refill is paused");
  if (!source.is_refill || !plan_->is_refill_paused)
    bytes = co_await fetcher_.fetch_piece(transfer, source);
  // A drain waits until an operator grants the access.
  if (!bytes && bytes.error().code == ErrorCode::kAccessDenied &&
      Clock::now() >= next_warning_time_) {
    next_warning_time_ = make_deadline(kWarningInterval);
    spdlog::warn("cannot fill the cache: {}", bytes.error().message);
  }
  const std::uint64_t shortage_count = disk_.get_resident_store().get_shortage_count();
  bool is_written = false;
  if (bytes) is_written = co_await disk_.write_piece(piece, *bytes);
  // Staged objects can take the space during the transfer, which is no reason to pause the fill.
  // Nor is a shortage of descriptors, after which the disk would count as full.
  if (bytes && !is_written && shortage_count == disk_.get_resident_store().get_shortage_count() &&
      scheduler_.get_used_size() <= compute_limits().capacity) {
    scheduler_.fail_write(piece);
  } else if (is_written && disk_.get_resident_store().contains(piece)) {
    scheduler_.complete_transfer(piece, compute_allocated_size(bytes->size()));
    inventory_.handle_piece_change(piece);
  } else if (!bytes && indicates_damage(bytes.error())) {
    scheduler_.fail_read(piece);
    inventory_.handle_piece_change(piece);
  } else {
    scheduler_.fail_transfer(piece);
  }
  wakeup_->set();
}

void Filler::publish_progress() {
  static auto& held_gauge =
      get_gauge("fenceline_fill_held_bytes", "Disk space of the planned pieces that are stored");
  static auto& expected_gauge =
      get_gauge("fenceline_fill_expected_bytes", "Disk space of all planned pieces");
  std::optional<std::vector<TableFillProgress>> tables = inventory_.take_progress();
  if (!tables) return;
  std::uint64_t held_size = 0;
  std::uint64_t expected_size = 0;
  for (const TableFillProgress& table : *tables) {
    held_size += table.held_size;
    expected_size += table.expected_size;
  }
  cache_.get_pool().set_loading(!scheduler_.is_full() &&
                                static_cast<double>(held_size) <
                                    kLoadedShare * static_cast<double>(expected_size));
  expected_gauge.Set(static_cast<double>(expected_size));
  held_gauge.Set(static_cast<double>(held_size));
  auto progress = std::make_shared<const FillProgress>(disk_.get_capacity(), *std::move(tables));
  const std::scoped_lock lock(mutex_);
  progress_.swap(progress);
}

Task<> erase_all_pieces(DiskTier& disk) {
  std::vector<PieceId> ids;
  for (const StoredPiece& piece : disk.get_resident_store().list_pieces()) ids.push_back(piece.id);
  return disk.erase_pieces(std::move(ids));
}

}  // namespace fenceline

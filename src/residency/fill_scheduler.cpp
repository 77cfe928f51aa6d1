#include "residency/fill_scheduler.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "common/assertion.h"
#include "residency/read_priority.h"

namespace fenceline {
namespace {

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

std::uint64_t compute_value_order(FillPriority priority) {
  return std::uint64_t{std::to_underlying(priority.tier)} << 16 | priority.level;
}

std::uint64_t compute_load_order(FillPriority priority, std::uint64_t piece_size) {
  const std::uint64_t order = compute_value_order(priority);
  const bool is_popular_block =
      priority.tier == FillTier::kPopularBlocks || priority.tier == FillTier::kFurtherPopularBlocks;
  if (!is_popular_block || piece_size > FillScheduler::kMaxSmallBlockSize) return order;
  // Between the last level of the last tier of metadata and the next tier.
  return compute_value_order({FillTier::kFurtherOtherMetadata, priority.level}) |
         std::uint64_t{std::to_underlying(priority.tier)} << 8;
}

}  // namespace

FillPriority FillPriority::make_priority(bool is_metadata, std::size_t owner_rank,
                                         std::uint8_t target_priority) {
  using enum FillTier;
  const auto level = static_cast<std::uint8_t>(~target_priority);
  if (target_priority >= kPopularPriority) {
    if (owner_rank == 0) return {is_metadata ? kPopularMetadata : kPopularBlocks, level};
    return {is_metadata ? kFurtherPopularMetadata : kFurtherPopularBlocks, level};
  }
  if (owner_rank == 0) return {is_metadata ? kOtherMetadata : kOtherBlocks, level};
  return {is_metadata ? kFurtherOtherMetadata : kFurtherOtherBlocks, level};
}

void FillScheduler::add_stored_piece(const PieceId& id, std::uint64_t size) {
  const auto [entry, is_new] = pieces_.try_emplace(id, Piece{id, size});
  FENCELINE_ASSERT(is_new);
  classify_piece(entry->second, true);
}

void FillScheduler::add_demand(const PieceId& id, std::uint64_t size, FillPriority priority) {
  const auto [entry, is_new] = pieces_.try_emplace(id, Piece{id, size});
  entry->second.demands.push_back(priority);
  if (entry->second.demands.size() == 1) entry->second.demand_tick = tick_;
  if (is_new) return classify_piece(entry->second, false);
  handle_demand_change(entry->second);
}

void FillScheduler::remove_demand(const PieceId& id, FillPriority priority) {
  Piece& piece = pieces_.at(id);
  const auto demand = std::ranges::find(piece.demands, priority);
  FENCELINE_ASSERT(demand != piece.demands.end());
  piece.demands.erase(demand);
  handle_demand_change(piece);
}

void FillScheduler::complete_transfer(const PieceId& id, std::uint64_t size) {
  Piece& piece = end_transfer(id);
  piece.failed_read_count = 0;
  piece.size = size;
  piece.failure_count = 0;
  classify_piece(piece, true);
}

void FillScheduler::fail_transfer(const PieceId& id) {
  Piece& piece = end_transfer(id);
  if (piece.demands.empty()) return classify_piece(piece, false);
  const std::uint32_t exponent =
      std::min<std::uint32_t>(piece.failure_count++, std::countr_zero(kMaxRetryTickCount));
  enqueue_piece(piece, State::kDelayed, tick_ + (std::uint64_t{1} << exponent));
}

void FillScheduler::fail_write(const PieceId& id) {
  if (tick_ >= resume_tick_) ++write_pause_count_;
  unwritten_pieces_.insert(id);
  resume_tick_ = tick_ + kWritePauseTickCount;
  fail_transfer(id);
}

void FillScheduler::fail_read(const PieceId& id) {
  std::uint8_t& count = pieces_.at(id).failed_read_count;
  if (count < kMaxFailedReadCount) ++count;
  fail_transfer(id);
}

void FillScheduler::record_loss(const PieceId& id) {
  if (!is_stored(id)) return;
  Piece& piece = pieces_.at(id);
  dequeue_piece(piece);
  classify_piece(piece, false);
}

void FillScheduler::advance_tick() {
  ++tick_;
  const auto& delayed = get_queue(State::kDelayed).entries;
  while (!delayed.empty() && delayed.begin()->order <= tick_) {
    Piece& piece = *delayed.begin()->piece;
    dequeue_piece(piece);
    classify_piece(piece, false);
  }
}

FillActions FillScheduler::take_actions() {
  FillActions actions;
  if (unwritten_pieces_.empty()) write_pause_count_ = 0;
  // A write that fails again after a pause shows a full or failed file system.
  is_full_ = lacks_space_ = write_pause_count_ > 1;
  const bool is_paused = tick_ < resume_tick_;
  evict_unplanned(is_paused ? 0 : std::min(limits_.retention_size, limits_.capacity), actions);
  const auto& planned = get_queue(State::kPlanned).entries;
  while (!planned.empty() && get_used_size() - get_queue(State::kUnplanned).size > limits_.capacity)
    evict_piece(*planned.rbegin()->piece, actions);

  const Queue& loading = get_queue(State::kLoading);
  const auto& missing = get_queue(State::kMissing).entries;
  while (!is_paused && !missing.empty() && loading.entries.size() < limits_.max_transfer_count) {
    Piece& piece = *missing.begin()->piece;
    if (piece.size > limits_.capacity) {
      // It would otherwise block the pieces behind it.
      dequeue_piece(piece);
      enqueue_piece(piece, State::kDelayed, tick_ + kMaxRetryTickCount);
      actions.oversized_pieces.push_back(piece.id);
      continue;
    }
    if (!loading.entries.empty() && loading.size + piece.size > limits_.max_transfer_size) break;
    if (!make_space(piece, actions)) {
      lacks_space_ =
          !awaits_unplanned_pieces(piece) && get_missing_size() > get_queue(State::kUnplanned).size;
      is_full_ = loading.entries.empty() && get_queue(State::kUnplanned).entries.empty();
      break;
    }
    dequeue_piece(piece);
    enqueue_piece(piece, State::kLoading, 0);
    actions.transfers.push_back({piece.id, piece.failure_count});
  }
  return actions;
}

bool FillScheduler::is_stored(const PieceId& id) const {
  const auto entry = pieces_.find(id);
  return entry != pieces_.end() && entry->second.state >= State::kPlanned;
}

bool FillScheduler::will_load_objects(TransactionId transaction) const {
  if (!lacks_space_) return missing_counts_.contains(transaction);
  return std::ranges::any_of(get_queue(State::kLoading).entries, [&](const QueueEntry& entry) {
    return entry.piece->id.object.transaction == transaction;
  });
}

bool FillScheduler::is_unloadable(const PieceId& id) const {
  const Piece& piece = pieces_.at(id);
  return piece.size > limits_.capacity || piece.failed_read_count == kMaxFailedReadCount;
}

std::uint64_t FillScheduler::get_used_size() const {
  return get_queue(State::kLoading).size + get_queue(State::kPlanned).size +
         get_queue(State::kUnplanned).size;
}

std::uint64_t FillScheduler::get_missing_size() const {
  return get_queue(State::kMissing).size + get_queue(State::kDelayed).size +
         get_queue(State::kLoading).size;
}

void FillScheduler::enqueue_piece(Piece& piece, State state, std::uint64_t order) {
  piece.state = state;
  piece.entry = {order, next_sequence_++, &piece};
  get_queue(state).entries.insert(piece.entry);
  get_queue(state).size += piece.size;
  if (state < State::kPlanned) ++missing_counts_[piece.id.object.transaction];
}

void FillScheduler::dequeue_piece(const Piece& piece) {
  Queue& queue = get_queue(piece.state);
  const std::size_t erased_count = queue.entries.erase(piece.entry);
  FENCELINE_ASSERT(erased_count == 1 && queue.size >= piece.size);
  queue.size -= piece.size;
  const TransactionId transaction = piece.id.object.transaction;
  if (piece.state < State::kPlanned && --missing_counts_.at(transaction) == 0)
    missing_counts_.erase(transaction);
}

void FillScheduler::classify_piece(Piece& piece, bool is_stored) {
  if (is_stored || piece.demands.empty()) unwritten_pieces_.erase(piece.id);
  if (!piece.demands.empty()) {
    const FillPriority best = std::ranges::min(piece.demands);
    enqueue_piece(piece, is_stored ? State::kPlanned : State::kMissing,
                  is_stored ? compute_value_order(best) : compute_load_order(best, piece.size));
  } else if (is_stored) {
    enqueue_piece(piece, State::kUnplanned, tick_);
  } else {
    pieces_.erase(PieceId(piece.id));
  }
}

void FillScheduler::handle_demand_change(Piece& piece) {
  if (piece.state == State::kLoading) return;
  if (piece.state == State::kDelayed && !piece.demands.empty()) return;
  dequeue_piece(piece);
  classify_piece(piece, piece.state >= State::kPlanned);
}

auto FillScheduler::end_transfer(const PieceId& id) -> Piece& {
  Piece& piece = pieces_.at(id);
  FENCELINE_ASSERT(piece.state == State::kLoading);
  dequeue_piece(piece);
  return piece;
}

void FillScheduler::evict_piece(Piece& piece, FillActions& actions) {
  actions.evictions.push_back(piece.id);
  dequeue_piece(piece);
  if (piece.demands.empty()) return classify_piece(piece, false);
  // The delay keeps one batch of actions from both evicting and loading it.
  enqueue_piece(piece, State::kDelayed, tick_ + kGraceTickCount);
}

void FillScheduler::evict_unplanned(std::uint64_t size_limit, FillActions& actions,
                                    std::uint64_t grace_tick_count) {
  const auto& unplanned = get_queue(State::kUnplanned).entries;
  while (get_used_size() > size_limit && !unplanned.empty() &&
         unplanned.begin()->order + grace_tick_count <= tick_)
    evict_piece(*unplanned.begin()->piece, actions);
}

bool FillScheduler::awaits_unplanned_pieces(const Piece& piece) const {
  const auto& unplanned = get_queue(State::kUnplanned).entries;
  return !unplanned.empty() && unplanned.begin()->order <= piece.demand_tick;
}

bool FillScheduler::make_space(const Piece& piece, FillActions& actions) {
  const std::uint64_t size_limit = limits_.capacity - piece.size;
  evict_unplanned(std::min(size_limit, subtract_saturating(limits_.retention_size, piece.size)),
                  actions);
  if (!limits_.has_unlisted_blocks) evict_unplanned(size_limit, actions, kMinGraceTickCount);
  if (get_used_size() <= size_limit) return true;
  if (awaits_unplanned_pieces(piece)) return false;
  const std::uint64_t value_order = compute_value_order(std::ranges::min(piece.demands));
  std::vector<Piece*> victims;
  std::uint64_t excess_size = get_used_size() - size_limit;
  for (const QueueEntry& entry : std::views::reverse(get_queue(State::kPlanned).entries)) {
    if (excess_size == 0 || entry.order <= value_order) break;
    victims.push_back(entry.piece);
    excess_size = subtract_saturating(excess_size, entry.piece->size);
  }
  if (excess_size > 0) return false;
  for (Piece* victim : victims) evict_piece(*victim, actions);
  return true;
}

}  // namespace fenceline

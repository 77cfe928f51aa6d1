#include "capacity_simulator/fill_model.h"

#include <algorithm>
#include <ranges>

#include "cache/cache_options.h"

namespace fenceline::capacity_simulator {
namespace {

/// The mean time to the first byte of a GET, and its transfer rate.
constexpr double kStoreLatencySeconds = 0.034;
constexpr double kStoreBytesPerSecond = 85e6;
constexpr double kUsableDiskShare = 15.0 / 16;
/// The attempts for which a second owner waits for the first.
constexpr std::uint32_t kMaxPeerWaitCount = 6;
/// Each transfer that waits for quota repeats its attempt, which counts as demand.
constexpr int kWaitingAttemptCount = 10;
/// The byte budget of background traffic applies to each step.
constexpr double kBudgetWindowSeconds = 0.1;

}  // namespace

std::size_t FillModel::run_step(TimePoint now, Duration step) {
  constexpr std::chrono::milliseconds kTick(FillScheduler::kTickMilliseconds);
  for (; tick_time_ + kTick <= now; tick_time_ += kTick) {
    for (Replica& replica : pool_.get_replicas()) replica.scheduler.advance_tick();
  }
  for (ReplicaState& state : states_) {
    state.available_seconds = std::min(state.available_seconds, 0.0) + Seconds(step).count();
    for (double* debt : {&state.receive_debt_bytes, &state.send_debt_bytes})
      *debt = std::max(*debt - kDefaultBackgroundRate * Seconds(step).count(), 0.0);
  }
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (pool_.get_replicas()[index].is_alive) run_replica(index, now);
  }
  return std::exchange(request_count_, 0);
}

void FillModel::complete_transfers() {
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (!pool_.get_replicas()[index].is_alive) continue;
    update_limits(index);
    if (const std::optional<Transfer> transfer = std::exchange(states_[index].transfer, {}))
      complete_transfer(index, transfer->piece, transfer->size.bytes);
    while (const std::optional<FillTransfer> transfer = take_transfer(index))
      complete_transfer(index, transfer->piece, pool_.get_piece_size(transfer->piece).bytes);
  }
}

void FillModel::announce_blocks(double block_count) {
  const std::vector<PlannerMember> members = pool_.list_members();
  for (const PlannerMember& member : members) {
    states_[member.id.value].announced_block_count +=
        block_count / static_cast<double>(members.size());
  }
}

double FillModel::take_staged_block_count() {
  double count = 0;
  for (ReplicaState& state : states_) {
    count += std::exchange(state.staged_block_count, 0);
    state.announced_block_count = 0;
  }
  return count;
}

void FillModel::update_limits(std::size_t replica_index) {
  Replica& replica = pool_.get_replicas()[replica_index];
  const double staged_bytes = states_[replica_index].staged_block_count * kBlockBytes;
  const double capacity =
      std::max(configuration_.disk_bytes * kUsableDiskShare - staged_bytes, 0.0);
  const double demand_bytes =
      std::clamp(replica.demand_cache.get_size() - configuration_.memory_bytes, 0.0, capacity);
  // One transfer at a time; `request_from_store` accounts for the server's concurrency.
  replica.scheduler.set_limits(
      {.capacity = static_cast<std::uint64_t>(capacity),
       .retention_size = static_cast<std::uint64_t>(capacity - demand_bytes),
       .max_transfer_count = 1});
  replica.demand_cache.set_capacity(configuration_.disk_bytes + configuration_.memory_bytes -
                                    staged_bytes -
                                    static_cast<double>(replica.scheduler.get_used_size()));
}

std::optional<FillTransfer> FillModel::take_transfer(std::size_t replica_index) {
  const FillActions actions = pool_.get_replicas()[replica_index].scheduler.take_actions();
  for (const PieceId& piece : actions.evictions) pool_.set_held(piece, replica_index, false);
  if (actions.transfers.empty()) return std::nullopt;
  return actions.transfers.front();
}

bool FillModel::start_transfer(std::size_t replica_index) {
  while (const std::optional<FillTransfer> next = take_transfer(replica_index)) {
    const Cell& cell = *pool_.find_cell(next->piece);
    Transfer transfer{next->piece, pool_.get_piece_size(next->piece)};
    const std::size_t first_owner = cell.owners[0];
    const Content content = Pool::get_content(next->piece);
    auto holders = cell.holders[std::to_underlying(content)];
    if (content == Content::kNarrowColumns)
      std::ranges::copy(cell.holders[std::to_underlying(Content::kBlocks)],
                        std::back_inserter(holders));
    const auto source = std::ranges::find_if(
        holders, [&](std::size_t index) { return pool_.get_replicas()[index].is_alive; });
    if (source != holders.end()) {
      transfer.source_index = *source;
    } else if (cell.staged_fraction > 0.5) {
      transfer.source_index = cell.version % states_.size();
    } else if (first_owner != replica_index && pool_.get_replicas()[first_owner].is_alive &&
               next->failure_count < kMaxPeerWaitCount) {
      pool_.get_replicas()[replica_index].scheduler.fail_transfer(next->piece);
      continue;
    }
    if (transfer.source_index && !pool_.get_replicas()[*transfer.source_index].is_alive)
      transfer.source_index.reset();
    states_[replica_index].transfer = transfer;
    return true;
  }
  return false;
}

void FillModel::complete_transfer(std::size_t replica_index, const PieceId& piece, double bytes) {
  pool_.get_replicas()[replica_index].scheduler.complete_transfer(
      piece, static_cast<std::uint64_t>(bytes));
  pool_.set_held(piece, replica_index, true);
}

bool FillModel::request_from_store(std::size_t replica_index, double bytes, TimePoint now) {
  AdmissionController& admission = pool_.get_replicas()[replica_index].admission;
  for (int attempt = 1; !admission.admit_request(RequestClass::kFill, now); ++attempt) {
    if (attempt == kWaitingAttemptCount) return false;
  }
  ++request_count_;
  const FillLimits limits;
  const double concurrency = std::min(static_cast<double>(limits.max_transfer_count),
                                      static_cast<double>(limits.max_transfer_size) / bytes);
  states_[replica_index].available_seconds -=
      std::max((kStoreLatencySeconds + bytes / kStoreBytesPerSecond) / concurrency,
               bytes / configuration_.disk_bytes_per_second);
  return true;
}

bool FillModel::request_from_peer(std::size_t replica_index, std::size_t source_index,
                                  double bytes) {
  // A source may serve one step in advance, since it may have run earlier in this one.
  constexpr double kMaxSourceDebtSeconds = 0.05;
  if (states_[source_index].available_seconds < -kMaxSourceDebtSeconds) return false;
  double& receive_debt = states_[replica_index].receive_debt_bytes;
  double& send_debt = states_[source_index].send_debt_bytes;
  if (std::max(receive_debt, send_debt) > kDefaultBackgroundRate * kBudgetWindowSeconds)
    return false;
  receive_debt += bytes;
  send_debt += bytes;
  for (const std::size_t index : {replica_index, source_index})
    states_[index].available_seconds -= bytes / configuration_.disk_bytes_per_second;
  return true;
}

void FillModel::run_replica(std::size_t replica_index, TimePoint now) {
  update_limits(replica_index);
  ReplicaState& state = states_[replica_index];
  while (state.available_seconds > 0 && state.announced_block_count > 0) {
    if (!request_from_store(replica_index, kBlockBytes, now)) return;
    --state.announced_block_count;
    ++state.staged_block_count;
  }
  while (state.available_seconds > 0 && (state.transfer || start_transfer(replica_index))) {
    Transfer& transfer = *state.transfer;
    const double bytes = transfer.size.bytes / transfer.size.request_count;
    if (transfer.source_index ? !request_from_peer(replica_index, *transfer.source_index, bytes)
                              : !request_from_store(replica_index, bytes, now)) {
      return;
    }
    if (++transfer.completed_request_count < transfer.size.request_count) continue;
    complete_transfer(replica_index, transfer.piece, transfer.size.bytes);
    state.transfer.reset();
  }
}

}  // namespace fenceline::capacity_simulator

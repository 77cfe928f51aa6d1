#include "transaction/lock_table.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "common/assertion.h"
#include "common/interruptible_wait.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxNamedBlockerCount = 8;

/// Omits a key, which the user may lack the privilege to read.
std::string describe_target(const LockTarget& target) {
  const std::string& name = target.name.name;
  if (target.kind == LockKind::kAdvisory) return fmt::format("advisory key ({})", target.element);
  if (target.kind == LockKind::kKey || target.kind == LockKind::kRowChange)
    return fmt::format("row in relation \"{}\"", name);
  if (target.kind == LockKind::kPartition && !target.element.empty())
    return fmt::format(R"(partition "{}" of relation "{}")", target.element, name);
  return fmt::format("{}\"{}\"", target.kind <= LockKind::kPartition ? "relation " : "", name);
}

bool has_ended(const LockOwner& owner) {
  return owner.lifetime != nullptr && owner.lifetime->has_ended();
}

}  // namespace

void record_transaction_wait(const std::string& reason) {
  get_counter("fenceline_transaction_waits_total",
              "Waits for the lock or the commit of another transaction", {{"reason", reason}})
      .Increment();
}

LockTable::Waiter LockTable::make_waiter(LockOwner owner, const LockTarget& target, LockMode mode) {
  Lock& lock = locks_[target];
  const bool is_holder = std::ranges::any_of(lock.holders, [&](const Holder& holder) {
    return holder.owner.get_session() == owner.get_session();
  });
  return {owner, mode, lock, is_holder, target.kind == LockKind::kExclusion, lock.waiters.end()};
}

bool LockTable::visit_blockers(const Waiter& waiter, auto visit) {
  if (waiter.is_optional && waiter.skips_queue) return true;
  for (const auto& [owner, modes] : waiter.lock.holders) {
    if (conflicts_with(waiter.mode, modes) && owner.get_session() != waiter.owner.get_session() &&
        !has_ended(owner) && !visit(owner, !waiter.is_optional)) {
      return false;
    }
  }
  if (waiter.skips_queue) return true;
  const std::ranges::subrange queue(waiter.lock.waiters.begin(), waiter.position);
  for (const Waiter* earlier : queue | std::views::reverse) {
    if (!conflicts_with(waiter.mode, make_mode_set(earlier->mode)) || earlier->is_yielding ||
        has_ended(earlier->owner)) {
      continue;
    }
    if (!visit(earlier->owner, false)) return false;
    if (earlier->mode == waiter.mode && !earlier->skips_queue) break;
  }
  return true;
}

bool LockTable::try_grant(const Waiter& waiter) {
  if (!visit_blockers(waiter, [](LockOwner, bool) { return false; })) return false;
  auto& holders = waiter.lock.holders;
  auto* holder = std::ranges::find(holders, waiter.owner, &Holder::owner);
  if (holder == holders.end()) holder = &holders.emplace_back(waiter.owner);
  holder->modes |= make_mode_set(waiter.mode);
  return true;
}

std::unexpected<Error> LockTable::make_wait_error(ErrorCode code, std::string_view cause,
                                                  const LockTarget& target, const Waiter& waiter) {
  std::vector<std::string> blockers;
  visit_blockers(waiter, [&](LockOwner owner, bool) {
    blockers.push_back(owner.process_id == 0 ? "background work"
                                             : fmt::format("process {}", owner.process_id));
    return blockers.size() < kMaxNamedBlockerCount;
  });
  return std::unexpected(
      Error{code,
            fmt::format("{} {}{}", cause, describe_target(target),
                        code == ErrorCode::kDeadlockDetected ? "; retry the transaction" : ""),
            fmt::format("Blocked by {}.", fmt::join(blockers, ", "))});
}

std::optional<LockTable::Waiter*> LockTable::find_cycle(Waiter& start, bool includes_queues) const {
  // Each has the last request on its path from `start` that waits for another request.
  std::vector<std::pair<Waiter*, Waiter*>> paths{{&start, nullptr}};
  absl::flat_hash_set<const Waiter*> visited;
  std::optional<Waiter*> cycle;
  for (std::size_t index = 0; index < paths.size() && !cycle; ++index) {
    const auto [waiter, previous_queued] = paths[index];
    visit_blockers(*waiter, [&](LockOwner owner, bool is_holder) {
      if (!is_holder && !includes_queues) return false;
      const auto next = waiters_.find(owner.get_session());
      if (next == waiters_.end() || !visited.insert(next->second).second) return true;
      Waiter* const queued = is_holder ? previous_queued : waiter;
      if (next->second == &start) cycle = queued;
      paths.emplace_back(next->second, queued);
      return !cycle;
    });
  }
  return cycle;
}

bool LockTable::resolve_cycles(Waiter& waiter) {
  if (find_cycle(waiter, false)) return false;
  while (!waiter.granted.is_set()) {
    const std::optional<Waiter*> queued = find_cycle(waiter, true);
    if (!queued) break;
    FENCELINE_ASSERT(*queued != nullptr);
    (*queued)->skips_queue = true;
    grant_to_waiters((*queued)->lock);
  }
  return true;
}

void LockTable::start_yielding(Waiter& waiter, YieldState& state) {
  waiter.is_yielding = true;
  state.awaited_holders.clear();
  visit_blockers(waiter, [&](LockOwner owner, bool is_holder) {
    if (is_holder) state.awaited_holders.push_back(owner);
    return true;
  });
}

bool LockTable::update_yielding(Waiter& waiter, YieldState& state) {
  if (!waiter.is_yielding) {
    if (Clock::now() < state.blocking_deadline) return true;
    start_yielding(waiter, state);
    grant_to_waiters(waiter.lock);
    return true;
  }
  const bool have_holders_ended = visit_blockers(waiter, [&](LockOwner owner, bool) {
    return !std::ranges::contains(state.awaited_holders, owner);
  });
  if (!have_holders_ended) return true;
  waiter.is_yielding = false;
  state.blocking_deadline = make_deadline(state.blocking_duration);
  state.blocking_duration *= 2;
  return resolve_cycles(waiter);
}

bool LockTable::is_available(LockOwner owner, const LockTarget& target, LockMode mode) {
  const std::scoped_lock guard(mutex_);
  return !locks_.contains(target) ||
         visit_blockers(make_waiter(owner, target, mode), [](LockOwner, bool) { return false; });
}

Status LockTable::try_acquire_lock(LockOwner owner, const LockTarget& target, LockMode mode) {
  const std::scoped_lock guard(mutex_);
  const Waiter waiter = make_waiter(owner, target, mode);
  if (try_grant(waiter)) return {};
  return make_wait_error(ErrorCode::kLockNotAvailable, "could not obtain lock on", target, waiter);
}

Task<Status> LockTable::acquire_lock(LockOwner owner, const LockTarget& target, LockMode mode,
                                     const WaitLimits& limits, bool is_yielding) {
  std::unique_lock guard(mutex_);
  // A query thread can request an advisory lock during another wait of its session.
  while (owner.process_id != 0 && waiters_.contains(owner.get_session())) {
    guard.unlock();
    CO_RETURN_IF_ERROR(limits.interruption.check());
    co_await sleep_for(std::chrono::milliseconds(10));
    guard.lock();
  }
  Waiter waiter = make_waiter(owner, target, mode);
  if (try_grant(waiter)) co_return Status();
  waiter.start_time = Clock::now();
  waiter.position = waiter.lock.waiters.insert(waiter.position, &waiter);
  const bool is_only_wait = waiters_.emplace(owner.get_session(), &waiter).second;
  FENCELINE_ASSERT(is_only_wait);
  YieldState yield_state;
  if (is_yielding) start_yielding(waiter, yield_state);
  const auto make_deadlock_error = [&] {
    return make_wait_error(ErrorCode::kDeadlockDetected, "deadlock detected while locking", target,
                           waiter);
  };
  Status status;
  if (resolve_cycles(waiter)) {
    record_transaction_wait("lock");
  } else {
    status = make_deadlock_error();
  }
  const Deadline deadline = waiter.is_optional ? kNoDeadline : limits.make_lock_deadline();
  while (status) {
    guard.unlock();
    co_await waiter.granted.wait(std::min(deadline, get_next_check_time(limits.interruption)));
    guard.lock();
    if (is_yielding && !waiter.granted.is_set() && !update_yielding(waiter, yield_state))
      status = make_deadlock_error();
    if (waiter.granted.is_set()) co_return Status();
    if (status) status = limits.interruption.check();
    if (status && has_ended(owner)) status = owner.lifetime->check_validity();
    if (status && Clock::now() >= deadline) {
      status = make_wait_error(ErrorCode::kLockNotAvailable,
                               "canceling statement due to lock timeout on", target, waiter);
    }
  }
  remove_waiter(waiter);
  grant_to_waiters(waiter.lock);
  FENCELINE_ASSERT(!waiter.lock.holders.empty());
  co_return status;
}

void LockTable::release_lock(LockOwner owner, const LockTarget& target, LockModeSet modes) {
  const std::scoped_lock guard(mutex_);
  const auto entry = locks_.find(target);
  FENCELINE_ASSERT(entry != locks_.end());
  auto& holders = entry->second.holders;
  auto* const holder = std::ranges::find(holders, owner, &Holder::owner);
  FENCELINE_ASSERT(holder != holders.end() && (holder->modes & modes) == modes);
  holder->modes ^= modes;
  if (holder->modes == 0) holders.erase(holder);
  grant_to_waiters(entry->second);
  if (holders.empty()) locks_.erase(entry);
}

void LockTable::remove_waiter(Waiter& waiter) {
  waiter.lock.waiters.erase(waiter.position);
  waiters_.erase(waiter.owner.get_session());
}

void LockTable::grant_to_waiters(Lock& lock) {
  // Spares a long queue the search for the blocker of each request.
  LockModeSet awaited_modes = 0;
  for (auto position = lock.waiters.begin(); position != lock.waiters.end();) {
    Waiter& waiter = **position++;
    if ((waiter.skips_queue || !conflicts_with(waiter.mode, awaited_modes)) && try_grant(waiter)) {
      remove_waiter(waiter);
      waiter.granted.set();
    } else if (!waiter.is_yielding) {
      awaited_modes |= make_mode_set(waiter.mode);
    }
  }
}

std::vector<LockRequest> LockTable::list_requests() const {
  const std::scoped_lock guard(mutex_);
  std::vector<LockRequest> requests;
  for (const auto& [target, lock] : locks_) {
    for (const auto& [owner, modes] : lock.holders) {
      const bool is_internal =
          target.kind == LockKind::kRowChange || target.kind == LockKind::kExclusion;
      if (is_internal || has_ended(owner)) continue;
      for (std::uint8_t mode = 0; LockMode{mode} <= LockMode::kAccessExclusive; ++mode) {
        if ((modes & make_mode_set(LockMode{mode})) != 0)
          requests.push_back({target, LockMode{mode}, owner});
      }
    }
    for (const Waiter* waiter : lock.waiters)
      requests.push_back({target, waiter->mode, waiter->owner, waiter->start_time});
  }
  return requests;
}

std::vector<LockOwner> LockTable::list_blockers(std::int32_t process_id) const {
  const std::scoped_lock guard(mutex_);
  std::vector<LockOwner> blockers;
  if (const auto waiter = waiters_.find(LockOwner{{}, process_id}); waiter != waiters_.end()) {
    visit_blockers(*waiter->second, [&](LockOwner owner, bool) {
      blockers.push_back(owner);
      return true;
    });
  }
  return blockers;
}

}  // namespace fenceline

#include "common/memory_queue.h"

#include <algorithm>

#include "common/interruptible_wait.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

/// Memory is also released, and statements cease to be active, without a call of the queue.
constexpr Duration kMinAdmissionInterval = std::chrono::milliseconds(10);
/// Small statements are admitted without waiting, so they may never all end.
constexpr Duration kMaxWaitForSmallStatements = std::chrono::seconds(3);

std::size_t subtract_saturating(std::size_t left, std::size_t right) {
  return left - std::min(left, right);
}

prometheus::Gauge& get_waiter_gauge() {
  static auto& gauge =
      get_gauge("fenceline_query_memory_waiting", "Statements that wait for query memory");
  return gauge;
}

}  // namespace

MemoryQueue::PendingRelease::~PendingRelease() {
  if (is_large_) --get_instance().large_pending_release_count_;
}

void MemoryQueue::PendingRelease::add_size(std::size_t size) {
  size_ += size;
  if (size_ >= get_large_statement_size() && !std::exchange(is_large_, true))
    ++get_instance().large_pending_release_count_;
}

MemoryQueue& MemoryQueue::get_instance() {
  static auto& queue = *new MemoryQueue();
  return queue;
}

Task<Result<std::size_t>> MemoryQueue::wait_for_grant(MemoryAccount& account, std::size_t size,
                                                      const Interruption& interruption) {
  add_statement(account);
  Waiter waiter{account, std::min(size, get_user_memory_limit(MemoryPriority::kNormal))};
  std::unique_lock lock(mutex_);
  add_waiter(waiter);
  admit_waiters();
  if (!waiter.is_admitted) {
    static auto& wait_count =
        get_counter("fenceline_query_memory_waits_total", "Waits of statements for query memory");
    wait_count.Increment();
  }
  while (!waiter.is_admitted) {
    if (Status status = interruption.check(); !status) {
      remove_waiter(waiter);
      admit_waiters();
      unlock_and_wake(lock);
      co_return std::unexpected(std::move(status).error());
    }
    unlock_and_wake(lock);
    co_await waiter.wake_up->wait(get_next_check_time(interruption));
    lock.lock();
    if (Clock::now() >= admission_time_ + kMinAdmissionInterval) admit_waiters();
  }
  unlock_and_wake(lock);
  co_return waiter.size;
}

void MemoryQueue::unlock_and_wake(std::unique_lock<std::mutex>& lock) {
  const auto wake_ups = std::exchange(pending_wake_ups_, {});
  lock.unlock();
  for (const auto& wake_up : wake_ups) wake_up->set();
}

void MemoryQueue::add_statement(MemoryAccount& account) {
  const std::scoped_lock lock(mutex_);
  statements_.insert(&account);
  account.is_registered_ = true;
}

void MemoryQueue::remove_statement(MemoryAccount& account) {
  std::unique_lock lock(mutex_);
  statements_.erase(&account);
  if (has_waiters()) admit_waiters();
  unlock_and_wake(lock);
}

void MemoryQueue::resize_unattributed(std::size_t old_size, std::size_t new_size) {
  old_size = subtract_saturating(old_size, MemoryReservation::kMaxSmallSize);
  new_size = subtract_saturating(new_size, MemoryReservation::kMaxSmallSize);
  if (new_size != old_size) unattributed_size_ += new_size - old_size;
}

void MemoryQueue::add_waiter(Waiter& waiter) {
  waiter.account.set_active_deadline(Deadline::min());
  UserMemory* user = &waiter.account.get_user();
  auto queue = std::ranges::find(queues_, user, &UserQueue::user);
  if (queue == queues_.end()) queue = queues_.insert(queue, {user, {}, Clock::now()});
  queue->waiters.push_back(&waiter);
  get_waiter_gauge().Set(static_cast<double>(++waiter_count_));
}

void MemoryQueue::remove_waiter(Waiter& waiter) {
  const auto queue = std::ranges::find(queues_, &waiter.account.get_user(), &UserQueue::user);
  const auto position = std::ranges::find(queue->waiters, &waiter);
  if (position == queue->waiters.begin()) {
    queue->turn_start_time = Clock::now();
    queues_.splice(queues_.end(), queues_, queue);
  }
  queue->waiters.erase(position);
  if (queue->waiters.empty()) queues_.erase(queue);
  get_waiter_gauge().Set(static_cast<double>(--waiter_count_));
}

void MemoryQueue::admit_waiters() {
  admission_time_ = Clock::now();
  std::size_t claimed_size = 0;
  for (auto queue = queues_.begin(); queue != queues_.end();) {
    if (!admit_first_waiter(*queue, claimed_size, admission_time_)) {
      ++queue;
      continue;
    }
    Waiter& waiter = *queue->waiters.front();
    remove_waiter(waiter);
    waiter.account.set_active_deadline(kNoDeadline);
    waiter.is_admitted = true;
    pending_wake_ups_.push_back(waiter.wake_up);
    claimed_size = 0;
    queue = queues_.begin();
  }
}

bool MemoryQueue::admit_first_waiter(const UserQueue& queue, std::size_t& claimed_size,
                                     TimePoint now) {
  Waiter& waiter = *queue.waiters.front();
  const std::size_t own_size = waiter.account.get_size();
  const std::size_t user_free_size = subtract_saturating(
      get_user_memory_limit(MemoryPriority::kNormal) + own_size, queue.user->size);
  const std::size_t total_free_size = subtract_saturating(
      get_memory_limit(MemoryPriority::kNormal) + own_size, get_reserved_memory() + claimed_size);
  const std::size_t size = std::min({waiter.size, user_free_size, total_free_size});
  bool must_wait = false;
  // Concurrent grants leave room for messages and results, which cannot wait.
  const std::size_t preferred_size = waiter.size + get_memory_budget() / 16;
  if (std::min(user_free_size, total_free_size) < preferred_size) {
    const bool needs_other_users = total_free_size < preferred_size;
    must_wait = (needs_other_users && claimed_size > 0) ||
                expects_release(needs_other_users ? nullptr : queue.user,
                                now < queue.turn_start_time + kMaxWaitForSmallStatements, now);
  }
  // Running statements reserve concurrently, so `set_grant` can fail.
  if (must_wait || !waiter.account.set_grant(size)) {
    claimed_size += std::min(waiter.size, user_free_size);
    return false;
  }
  waiter.size = size;
  return true;
}

bool MemoryQueue::expects_release(const UserMemory* user, bool includes_small_statements,
                                  TimePoint now) const {
  if (user == nullptr && large_pending_release_count_ > 0) return true;
  std::size_t small_size = user == nullptr ? unattributed_size_.load() : 0;
  for (const MemoryAccount* account : statements_) {
    if (account->get_active_deadline() <= now || (user != nullptr && &account->get_user() != user))
      continue;
    if (account->is_large()) return true;
    small_size += account->get_size();
  }
  return includes_small_statements && small_size >= get_large_statement_size();
}

}  // namespace fenceline

#pragma once

#include <atomic>
#include <cstddef>
#include <mutex>
#include <string>
#include <string_view>

#include "common/clock.h"
#include "common/memory_budget.h"

namespace fenceline {

/// The part of the budget that all sessions of one user hold.
struct UserMemory {
  std::atomic<std::size_t> size = 0;
};

/// The result is never destroyed, so `user_name` must be authenticated. Thread-safe.
UserMemory& get_user_memory(const std::string& user_name);

/// The sum over all accounts. Up to 3/16 of the budget, it raises the limit of optional memory.
std::size_t get_unused_grant_size();

/// A statement that holds this much does not overtake those that wait for memory, and they wait for
/// its end.
std::size_t get_large_statement_size();

/// The memory of one session or of one attempt of a statement, which counts against the limits of
/// its user and of the server. Thread-safe.
///
/// An account can have a *grant*: memory that is reserved in advance, so that no other statement
/// can take it. Requests other than optional ones use it first.
class MemoryAccount {
 public:
  enum class Kind : std::uint8_t { kSession, kStatement };

  /// `user` outlives the account.
  MemoryAccount(UserMemory& user, Kind kind) : user_(user), kind_(kind) {}
  MemoryAccount(const MemoryAccount&) = delete;
  ~MemoryAccount();

  /// Never waits. `purpose` is a noun phrase for the error message. Errors: kOutOfMemory.
  [[nodiscard]] Status reserve(std::size_t size, MemoryPriority priority, std::string_view purpose);
  /// Like `reserve` with kNormal priority, but defers a refusal to `check_overdraft`.
  void reserve_or_overdraw(std::size_t size, std::string_view purpose);
  /// Errors: the first refusal that was deferred.
  [[nodiscard]] Status check_overdraft();
  /// `priority` is kOptional if and only if that of `reserve` was.
  void release(std::size_t size, MemoryPriority priority);
  /// Replaces the grant. Returns false, and changes nothing, if it does not fit.
  bool set_grant(std::size_t size);
  /// Raises the grant to `size`, under the rules of `reserve`. Errors: kOutOfMemory.
  [[nodiscard]] Status extend_grant(std::size_t size, std::string_view purpose);

  UserMemory& get_user() const { return user_; }
  /// Includes the unused part of the grant.
  std::size_t get_size() const { return size_; }
  /// Excludes optional memory and the unused part of the grant.
  std::size_t get_required_size();
  /// The most that the account has required at once, refused requests included.
  std::size_t get_peak_demand() const { return peak_demand_; }
  bool is_large() const { return has_grant_ || size_ >= get_large_statement_size(); }

  /// While this is set, the statement is refused the request that makes it large if others wait.
  void set_restartable(bool is_restartable) {
    is_restartable_.store(is_restartable, std::memory_order_relaxed);
  }
  /// Other statements wait for the account's memory only until this time.
  Deadline get_active_deadline() const { return active_deadline_; }
  void set_active_deadline(Deadline deadline) {
    active_deadline_.store(deadline, std::memory_order_relaxed);
  }

 private:
  /// These three require `mutex_`.
  Status meet_demand(std::size_t demand, MemoryPriority priority, std::string_view purpose);
  void update_unused_grant();
  Status resize(std::size_t size, MemoryPriority priority, std::string_view purpose);

  UserMemory& user_;
  const Kind kind_;
  std::mutex mutex_;
  std::size_t required_size_ = 0;
  std::size_t optional_size_ = 0;
  std::size_t grant_size_ = 0;
  std::size_t unused_grant_size_ = 0;
  Status overdraft_status_;
  std::atomic<std::size_t> size_ = 0;
  std::atomic<std::size_t> peak_demand_ = 0;
  std::atomic<Deadline> active_deadline_ = Deadline::min();
  std::atomic<bool> has_grant_ = false;
  std::atomic<bool> is_restartable_ = false;
  std::atomic<bool> is_registered_ = false;

  friend class MemoryQueue;
};

}  // namespace fenceline

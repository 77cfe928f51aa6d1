#include "common/memory_account.h"

#include <algorithm>
#include <map>

#include "common/memory_queue.h"

namespace fenceline {
namespace {

/// What a trivial statement of the general path needs.
constexpr std::size_t kMinSmallStatementSize = 1 << 20;

std::atomic<std::size_t> total_unused_grant_size;

/// Up to this size, all memory of a statement has MemoryPriority::kSmall.
std::size_t get_small_statement_size() {
  return std::max(kMinSmallStatementSize, get_memory_budget() / 256);
}

Status reserve_user_memory(UserMemory& user, std::size_t size, MemoryPriority priority,
                           std::string_view purpose) {
  const std::size_t limit = get_user_memory_limit(priority);
  std::size_t held_size = user.size;
  do {
    if (size > limit || held_size > limit - size) {
      return make_error(ErrorCode::kOutOfMemory,
                        "out of memory: cannot reserve {} bytes for {}: this user holds {} MiB, "
                        "and may hold {} MiB of query_memory={} MiB; retry later or with less data",
                        size, purpose, held_size >> 20, limit >> 20, get_memory_budget() >> 20);
    }
  } while (!user.size.compare_exchange_weak(held_size, held_size + size));
  Status status = reserve_memory(size, priority, purpose);
  if (!status) user.size -= size;
  return status;
}

}  // namespace

UserMemory& get_user_memory(const std::string& user_name) {
  static std::mutex mutex;
  static auto& users = *new std::map<std::string, UserMemory>();
  const std::scoped_lock lock(mutex);
  return users[user_name];
}

std::size_t get_unused_grant_size() { return total_unused_grant_size; }

std::size_t get_large_statement_size() {
  return std::max(kMinSmallStatementSize, get_memory_budget() / 32);
}

MemoryAccount::~MemoryAccount() {
  if (grant_size_ > 0) set_grant(0);
  if (is_registered_) MemoryQueue::get_instance().remove_statement(*this);
}

Status MemoryAccount::reserve(std::size_t size, MemoryPriority priority, std::string_view purpose) {
  if (kind_ == Kind::kStatement && !is_registered_)
    MemoryQueue::get_instance().add_statement(*this);
  const std::scoped_lock lock(mutex_);
  if (priority == MemoryPriority::kOptional) {
    RETURN_IF_ERROR(resize(size_ + size, priority, purpose));
    optional_size_ += size;
    return {};
  }
  RETURN_IF_ERROR(meet_demand(required_size_ + size, priority, purpose));
  required_size_ += size;
  update_unused_grant();
  return {};
}

Status MemoryAccount::extend_grant(std::size_t size, std::string_view purpose) {
  if (kind_ == Kind::kStatement && !is_registered_)
    MemoryQueue::get_instance().add_statement(*this);
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(meet_demand(std::max(size, required_size_), MemoryPriority::kNormal, purpose));
  grant_size_ = std::max(grant_size_, size);
  update_unused_grant();
  return {};
}

Status MemoryAccount::meet_demand(std::size_t demand, MemoryPriority priority,
                                  std::string_view purpose) {
  const std::size_t large_size = get_large_statement_size();
  const bool becomes_large = !has_grant_ && peak_demand_ < large_size && demand >= large_size;
  peak_demand_ = std::max<std::size_t>(peak_demand_, demand);
  if (becomes_large && is_restartable_ && MemoryQueue::get_instance().has_waiters()) {
    return make_error(ErrorCode::kOutOfMemory,
                      "out of memory: cannot reserve {} bytes for {}: earlier statements wait for "
                      "query_memory={} MiB; retry later",
                      demand - required_size_, purpose, get_memory_budget() >> 20);
  }
  if (kind_ == Kind::kStatement && demand <= get_small_statement_size())
    priority = MemoryPriority::kSmall;
  return resize(std::max(demand, grant_size_) + optional_size_, priority, purpose);
}

std::size_t MemoryAccount::get_required_size() {
  const std::scoped_lock lock(mutex_);
  return required_size_;
}

void MemoryAccount::reserve_or_overdraw(std::size_t size, std::string_view purpose) {
  Status status = reserve(size, MemoryPriority::kNormal, purpose);
  if (status) return;
  const std::scoped_lock lock(mutex_);
  if (overdraft_status_) overdraft_status_ = std::move(status);
  required_size_ += size;
  update_unused_grant();
  std::ignore = resize(std::max(required_size_, grant_size_) + optional_size_,
                       MemoryPriority::kOverdraft, purpose);
}

Status MemoryAccount::check_overdraft() {
  const std::scoped_lock lock(mutex_);
  return overdraft_status_;
}

void MemoryAccount::release(std::size_t size, MemoryPriority priority) {
  const std::scoped_lock lock(mutex_);
  (priority == MemoryPriority::kOptional ? optional_size_ : required_size_) -= size;
  update_unused_grant();
  std::ignore = resize(std::max(required_size_, grant_size_) + optional_size_, priority, "");
}

bool MemoryAccount::set_grant(std::size_t size) {
  const std::scoped_lock lock(mutex_);
  if (!resize(std::max(required_size_, size) + optional_size_, MemoryPriority::kNormal, "a grant"))
    return false;
  grant_size_ = size;
  has_grant_ = size > 0;
  update_unused_grant();
  return true;
}

void MemoryAccount::update_unused_grant() {
  const std::size_t size = grant_size_ - std::min(grant_size_, required_size_);
  if (size != unused_grant_size_)
    total_unused_grant_size += size - std::exchange(unused_grant_size_, size);
}

Status MemoryAccount::resize(std::size_t size, MemoryPriority priority, std::string_view purpose) {
  if (size > size_) {
    RETURN_IF_ERROR(reserve_user_memory(user_, size - size_, priority, purpose));
  } else if (size < size_) {
    release_memory(size_ - size);
    user_.size -= size_ - size;
  }
  size_ = size;
  return {};
}

}  // namespace fenceline

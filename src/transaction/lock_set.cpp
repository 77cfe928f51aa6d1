#include "transaction/lock_set.h"

#include <utility>

namespace fenceline {

Task<Status> LockSet::acquire_lock(LockTarget target, LockMode mode) {
  if (holds_lock(target, mode)) co_return Status();
  CO_RETURN_IF_ERROR(co_await table_.acquire_lock(transaction_, target, mode, limits_));
  modes_.insert_or_assign(std::move(target), mode);
  co_return Status();
}

bool LockSet::holds_lock(const LockTarget& target, LockMode mode) const {
  const auto held = modes_.find(target);
  return held != modes_.end() && held->second >= mode;
}

void LockSet::release_lock(const LockTarget& target) {
  if (modes_.erase(target) != 0) table_.release_lock(transaction_, target);
}

void LockSet::release_all_locks() {
  for (const auto& [target, mode] : std::exchange(modes_, {}))
    table_.release_lock(transaction_, target);
}

}  // namespace fenceline

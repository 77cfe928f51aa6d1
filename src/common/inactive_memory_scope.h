#pragma once

#include <memory>

#include "common/memory_account.h"

namespace fenceline {

/// Accompanies a wait for a lock. While it exists, no statement waits for the memory of `account`,
/// which would be a deadlock that `LockTable` cannot detect.
class InactiveMemoryScope {
 public:
  /// `account` may be null.
  explicit InactiveMemoryScope(std::shared_ptr<MemoryAccount> account)
      : account_(std::move(account)) {
    if (account_) account_->set_active_deadline(Deadline::min());
  }
  InactiveMemoryScope(const InactiveMemoryScope&) = delete;
  ~InactiveMemoryScope() {
    if (account_) account_->set_active_deadline(deadline_);
  }

 private:
  const std::shared_ptr<MemoryAccount> account_;
  const Deadline deadline_ = account_ ? account_->get_active_deadline() : Deadline();
};

}  // namespace fenceline

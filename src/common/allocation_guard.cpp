#include "common/allocation_guard.h"

namespace fenceline {

bool AllocationGuard::check_limits(std::size_t expected_size) {
  if (status_ && interruption_ != nullptr) status_ = interruption_->check();
  if (status_ && is_canceled_ != nullptr && *is_canceled_)
    status_ = make_error(ErrorCode::kQueryCanceled, "canceling statement due to user request");
  if (status_) status_ = memory_.resize(allocated_size + expected_size);
  remaining_call_count_ = status_ ? kCallsPerCheck : 0;
  next_check_size_ = allocated_size + kBytesPerCheck;
  return status_.has_value();
}

}  // namespace fenceline

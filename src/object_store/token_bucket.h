#pragma once

#include <algorithm>
#include <optional>

#include "common/clock.h"

namespace fenceline {

/// Holds up to a capacity of tokens, and can be in debt. It starts full. Reads no clock.
class TokenBucket {
 public:
  /// A larger capacity adds no tokens.
  void set_limits(double rate, double capacity) {
    token_count_ = capacity_ == 0 ? capacity : std::min(token_count_, capacity);
    rate_ = rate;
    capacity_ = capacity;
  }
  double get_rate() const { return rate_; }
  /// Negative in debt.
  double get_token_count() const { return token_count_; }
  void add_time(double seconds) {
    token_count_ = std::min(token_count_ + rate_ * seconds, capacity_);
  }

  /// Takes a token if `min_fill`, a share of the capacity, remains afterwards.
  bool take_token(double min_fill = 0) {
    if (token_count_ - 1 < min_fill * capacity_) return false;
    --token_count_;
    return true;
  }
  /// Takes a token that arrives within `max_wait`, and returns the wait for it. Requires a rate.
  std::optional<Duration> reserve_token(Duration max_wait) {
    const std::chrono::duration<double> wait(std::max(1 - token_count_, 0.0) / rate_);
    if (wait > max_wait) return std::nullopt;
    --token_count_;
    return std::chrono::round<Duration>(wait);
  }
  /// Takes a token in any case, but lets the debt grow only to twice the capacity.
  void borrow_token() { token_count_ = std::max(token_count_ - 1, -2 * capacity_); }
  /// Takes tokens in any case, without a bound on the debt.
  void remove_tokens(double count) { token_count_ -= count; }
  void cancel_debt() { token_count_ = std::max(token_count_, 0.0); }

 private:
  double rate_ = 0;
  double capacity_ = 0;
  double token_count_ = 0;
};

}  // namespace fenceline

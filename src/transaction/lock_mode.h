#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

namespace fenceline {

/// PostgreSQL's modes of a table lock. As there, the lock of a key uses four of them:
/// kAccessShare for FOR KEY SHARE, kRowShare for FOR SHARE, kExclusive for FOR NO KEY UPDATE and an
/// UPDATE that keeps the key, and kAccessExclusive for FOR UPDATE and every other change.
enum class LockMode : std::uint8_t {
  kAccessShare,
  kRowShare,
  kRowExclusive,
  kShareUpdateExclusive,
  kShared,
  kShareRowExclusive,
  kExclusive,
  kAccessExclusive,
};

/// What a request does if another owner has the lock: wait, NOWAIT or SKIP LOCKED. kYield, which is
/// only for a table, waits and lets later requests pass; see `LockTable`.
enum class LockWaitPolicy : std::uint8_t { kWait, kFail, kSkip, kYield };

/// FOR UPDATE or one of its variants.
struct RowLockClause {
  LockMode mode = LockMode::kAccessExclusive;
  LockWaitPolicy wait_policy = LockWaitPolicy::kWait;
};

/// One bit for each `LockMode`.
using LockModeSet = std::uint8_t;

constexpr LockModeSet make_mode_set(LockMode mode) {
  return static_cast<LockModeSet>(1U << std::to_underlying(mode));
}

constexpr LockModeSet get_conflicting_modes(LockMode mode) {
  constexpr std::array<LockModeSet, 8> kConflicts{0b1000'0000, 0b1100'0000, 0b1111'0000,
                                                  0b1111'1000, 0b1110'1100, 0b1111'1100,
                                                  0b1111'1110, 0b1111'1111};
  return kConflicts[std::to_underlying(mode)];
}

constexpr bool conflicts_with(LockMode mode, LockModeSet others) {
  return (get_conflicting_modes(mode) & others) != 0;
}

/// In the order of `LockMode`, as LOCK TABLE spells them.
inline constexpr std::array<std::string_view, 8> kLockModeNames{
    "access share", "row share",           "row exclusive", "share update exclusive",
    "share",        "share row exclusive", "exclusive",     "access exclusive"};

}  // namespace fenceline

#include "sql/query/sequence_allocator.h"

#include <algorithm>

#include "common/exceptions.h"
#include "common/metrics.h"
#include "transaction/lock_validator.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

/// A range should last this long, and at most `kRangeFactor` times as long.
constexpr Duration kMinRangeDuration = std::chrono::seconds(5);
constexpr std::int64_t kRangeFactor = 8;
/// A range has at most this fraction of the values of its sequence, since a takeover skips it.
constexpr std::int64_t kMinRangeCount = 4096;
constexpr std::int64_t kMaxRangeSize = 1 << 23;

bool has_reached(const SequenceDefinition& sequence, std::int64_t value, Int128 limit) {
  return sequence.increment > 0 ? value >= limit : value <= limit;
}

/// Returns the value that `sequence` reaches last.
Int128 select_later_value(const SequenceDefinition& sequence, Int128 left, Int128 right) {
  return sequence.increment > 0 ? std::max(left, right) : std::min(left, right);
}

bool is_last_value(const SequenceDefinition& sequence, std::int64_t value) {
  const Int128 next_value = Int128{value} + sequence.increment;
  return next_value < sequence.minimum || next_value > sequence.maximum;
}

bool starts_cycle(const SequenceDefinition& sequence, SequencePosition position) {
  return sequence.is_cyclic && is_last_value(sequence, position.value);
}

}  // namespace

SequenceAllocator::Counter& SequenceAllocator::get_counter(const SequenceDefinition& sequence) {
  Counter& counter = counters_[sequence.counter_id];
  if (const Epoch epoch = validator_.get_log_epoch();
      std::exchange(counter.epoch, epoch) != epoch) {
    counter.stored.reset();
    counter.is_generated = false;
    counter.available_count = 0;
  }
  return counter;
}

void SequenceAllocator::adapt_range_size(Counter& counter) {
  const TimePoint now = Clock::now();
  const Duration elapsed = now - std::exchange(counter.reservation_time, now);
  std::int64_t size = counter.range_size;
  if (counter.stored && !counter.has_failed && elapsed < kMinRangeDuration) size *= kRangeFactor;
  if (elapsed > kRangeFactor * kMinRangeDuration) size /= kRangeFactor;
  const SequenceDefinition& sequence = counter.definition;
  Int128 value_count = (Int128{sequence.maximum} - sequence.minimum) / sequence.increment;
  if (value_count < 0) value_count = -value_count;
  size = std::min({size, kMaxRangeSize, static_cast<std::int64_t>(value_count / kMinRangeCount)});
  counter.range_size = std::max(size, kMinRangeSize);
}

bool SequenceAllocator::can_share_value(const Counter& counter,
                                        const SequenceDefinition& sequence) {
  // A stored position beyond the bounds would exhaust `sequence` at the next takeover.
  if (counter.available_count == 0 || counter.stored.value().value < sequence.minimum ||
      counter.stored.value().value > sequence.maximum)
    return false;
  const Result<SequenceRange> reserved =
      compute_next_range(counter.definition, "", counter.position, 1);
  const Result<SequenceRange> next = compute_next_range(sequence, "", counter.position, 1);
  return reserved && next && reserved->end == next->end;
}

std::variant<std::int64_t, SequenceAllocator::PendingWrite> SequenceAllocator::take_value(
    const NamedSequence& sequence) {
  const std::scoped_lock lock(mutex_);
  Counter& counter = get_counter(sequence.definition);
  // An open ALTER SEQUENCE, or a statement that began before its commit, has another definition.
  const bool shares_range =
      counter.definition != sequence.definition && can_share_value(counter, sequence.definition);
  if (counter.definition != sequence.definition && !shares_range) {
    if (counter.write) return counter.write_end;
    counter.definition = sequence.definition;
    counter.available_count = 0;
  }
  // A position that has cycled in advance would be wrong after NO CYCLE or a wider bound.
  const bool can_extend = counter.available_count > 0 && !counter.has_failed &&
                          !starts_cycle(counter.definition, counter.stored.value());
  const bool needs_range =
      !shares_range && counter.available_count <= (can_extend ? counter.range_size / 2 : 0);
  if (needs_range && !counter.write) {
    adapt_range_size(counter);
    start_write(counter, sequence, std::nullopt);
  }
  if (counter.available_count == 0) return *counter.write;
  const Result<SequenceRange> next =
      compute_next_range(sequence.definition, sequence.name, counter.position, 1);
  FENCELINE_ASSERT(next.has_value());
  if (counter.limit && has_reached(sequence.definition, next->end.value, *counter.limit)) {
    PendingWrite failure;
    failure.set(make_error(ErrorCode::kSerializationFailure,
                           "a concurrent RESTORE has replaced sequence \"{}\"; retry the statement",
                           sequence.name));
    return failure;
  }
  counter.position = next->end;
  counter.is_generated = true;
  --counter.available_count;
  FENCELINE_ASSERT(counter.available_count > 0 || counter.position == counter.stored);
  return counter.position.value;
}

std::pair<SequenceAllocator::PendingWrite, bool> SequenceAllocator::set_position(
    const NamedSequence& sequence, SequencePosition position) {
  const std::scoped_lock lock(mutex_);
  Counter& counter = get_counter(sequence.definition);
  if (counter.write) return {*counter.write, false};
  // Also after a failure: the commit may still appear, and store a position before these values.
  counter.available_count = 0;
  // A forward setval() reserves a block of values, unless it exhausts the sequence.
  const bool reserves_block =
      has_reached(sequence.definition, position.value, counter.position.value) &&
      !is_last_value(sequence.definition, position.value);
  if (!reserves_block && std::exchange(counter.is_generated, false))
    counter.rewound_value = Int128{counter.position.value} + counter.definition.increment;
  counter.range_size = kMinRangeSize / kRangeFactor;
  start_write(counter, sequence, position);
  return {*counter.write, true};
}

std::optional<SequencePosition> SequenceAllocator::find_position(
    const SequenceDefinition& sequence) {
  const std::scoped_lock lock(mutex_);
  if (!counters_.contains(sequence.counter_id)) return std::nullopt;
  const Counter& counter = get_counter(sequence);
  return counter.stored ? std::optional(counter.position) : std::nullopt;
}

std::shared_ptr<const SequenceAllocator::Rewinds> SequenceAllocator::watch_rewinds() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(rewind_watches_, [](const auto& watch) { return watch.expired(); });
  auto rewinds = std::make_shared<Rewinds>();
  rewind_watches_.emplace_back(rewinds);
  return rewinds;
}

void SequenceAllocator::publish_rewind(Counter& counter) {
  const std::optional<Int128> value = std::exchange(counter.rewound_value, std::nullopt);
  if (!value) return;
  for (const std::weak_ptr<Rewinds>& watch : rewind_watches_) {
    const std::shared_ptr<Rewinds> rewinds = watch.lock();
    if (!rewinds) continue;
    Int128& entry = rewinds->try_emplace(counter.definition.counter_id, *value).first->second;
    entry = select_later_value(counter.definition, entry, *value);
  }
}

Int128 SequenceAllocator::find_unused_value(const Counter& counter, std::int64_t value,
                                            const Rewinds& rewinds) {
  const SequenceDefinition& sequence = counter.definition;
  Int128 unused_value = select_later_value(sequence, value, counter.rewound_value.value_or(value));
  if (const auto entry = rewinds.find(sequence.counter_id); entry != rewinds.end())
    unused_value = select_later_value(sequence, unused_value, entry->second);
  if (!counter.is_generated || !has_reached(sequence, counter.position.value, unused_value))
    return unused_value;
  // After a forward setval() with an unknown outcome, `position` is still the last returned value.
  return Int128{counter.stored.value_or(counter.position).value} + sequence.increment;
}

Int128 SequenceAllocator::find_unused_value(const SequenceDefinition& sequence, std::int64_t value,
                                            const Rewinds& rewinds) {
  const std::scoped_lock lock(mutex_);
  return find_unused_value(get_counter(sequence), value, rewinds);
}

Int128 SequenceAllocator::limit_counter(const SequenceDefinition& sequence, std::int64_t value,
                                        const Rewinds& rewinds) {
  const std::scoped_lock lock(mutex_);
  Counter& counter = get_counter(sequence);
  return counter.limit.emplace(find_unused_value(counter, value, rewinds));
}

void SequenceAllocator::remove_limit(const SequenceDefinition& sequence) {
  const std::scoped_lock lock(mutex_);
  get_counter(sequence).limit.reset();
}

void SequenceAllocator::start_write(Counter& counter, const NamedSequence& sequence,
                                    std::optional<SequencePosition> position) {
  counter.write.emplace();
  counter.write_end = {};
  spawn_task(executor_, run_write(counter, sequence, position));
}

Task<> SequenceAllocator::run_write(Counter initial, NamedSequence sequence,
                                    std::optional<SequencePosition> position) {
  // On the thread of `executor_`, the task can start while its caller holds `mutex_`.
  co_await yield_executor();
  Status status = co_await await_without_exceptions(commit_write(initial, sequence, position));
  const bool is_outcome_unknown =
      !status && status.error().code == ErrorCode::kCommitOutcomeUnknown;
  // The outcome of the client's own transaction is known: it has not committed.
  if (is_outcome_unknown) {
    status = make_error(ErrorCode::kSerializationFailure,
                        "cannot store the position of sequence \"{}\": {}; retry the statement",
                        sequence.name, status.error().message);
  }
  {
    const std::scoped_lock lock(mutex_);
    Counter& counter = get_counter(sequence.definition);
    counter.has_failed = !status;
    // The stored position is then either `position` or the former one.
    if (is_outcome_unknown && position) counter.stored.reset();
    publish_rewind(counter);
    counter.write.reset();
  }
  initial.write->set(std::move(status));
  initial.write_end.set({});
}

Task<Status> SequenceAllocator::commit_write(const Counter& initial, const NamedSequence& sequence,
                                             std::optional<SequencePosition> position) {
  static auto& write_count = fenceline::get_counter(
      "fenceline_sequence_commits_total", "Commits that stored the position of a sequence");
  CO_ASSIGN_OR_RETURN(const auto transaction,
                      Transaction::begin(transactions_, nullptr, interruption_));
  CO_ASSIGN_OR_RETURN(LockedCounter locked,
                      co_await lock_counter(*transaction, sequence.definition));
  if (!position && !locked.row_id)
    CO_RETURN_IF_ERROR(check_initial_position(transactions_.get_catalog(), sequence.definition));
  const bool is_own_position = initial.stored == locked.position;
  const bool is_extension = is_own_position && initial.available_count > 0;
  const SequencePosition start =
      position.value_or(is_own_position && !is_extension ? initial.position : locked.position);
  const SequencePosition former = is_own_position ? initial.position : locked.position;
  if (position) {
    transaction->get_recorder().record_rewind({sequence.definition.counter_id, former.value,
                                               former.is_called, position->value,
                                               position->is_called});
  }
  SequenceRange range{0, start};
  if (!position) {
    CO_ASSIGN_OR_RETURN(
        range, compute_next_range(sequence.definition, sequence.name, start, initial.range_size));
  }
  locked.position = range.end;
  CO_RETURN_IF_ERROR(co_await store_counter(*transaction, sequence.definition, locked));
  CO_RETURN_IF_ERROR(co_await transaction->commit());
  write_count.Increment();

  const std::scoped_lock lock(mutex_);
  Counter& counter = get_counter(sequence.definition);
  if (counter.epoch != initial.epoch) co_return Status();
  if (!is_extension) {
    counter.position = start;
    counter.available_count = 0;
  }
  counter.available_count += range.value_count;
  counter.stored = range.end;
  co_return Status();
}

}  // namespace fenceline

#include "sql/engine/sequence_calls.h"

#include <algorithm>
#include <utility>

namespace fenceline {
namespace {

std::unexpected<Error> make_repeated_write_error() {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "currval() or lastval() is not supported in a statement that changes its value "
                    "between rows; select nextval() in a subquery instead, or read the value in "
                    "an earlier statement");
}

std::unexpected<Error> make_order_error() {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a sequence function in a subquery cannot follow another call for the same "
                    "sequence in this statement; move it out of the subquery");
}

}  // namespace

Status SequenceCalls::fail_read(std::int64_t call_index, std::unexpected<Error> error) {
  Read& read = reads_[call_index];
  if (!order.at(call_index).is_guarded || read.is_used) return error;
  if (read.status) read.status = std::move(error);
  return {};
}

Status SequenceCalls::check_earlier_read(std::int64_t read_index, const SequenceCallRank& write) {
  reads_[read_index].is_stale |= !write.in_subquery;
  if (write.first >= order.at(read_index).in_subquery.value_or(0)) return {};
  return fail_read(read_index, make_order_error());
}

Status SequenceCalls::record_write(TableId sequence, std::int64_t call_index) {
  const std::scoped_lock lock(mutex_);
  Uses& uses = uses_[sequence];
  const SequenceCallRank& rank = order.at(call_index);
  const bool is_reordered = reordered_writes_.contains(call_index);
  uses.has_repeated_write |= !uses.writing_calls.insert(call_index).second || is_reordered;
  uses.write_rank = std::max(uses.write_rank, rank.in_subquery.value_or(0));
  write_rank_ = std::max(write_rank_, uses.write_rank);
  if (has_called_lastval_) {
    RETURN_IF_ERROR(check_earlier_read(kLastvalIndex, rank));
    if (is_reordered) RETURN_IF_ERROR(fail_read(kLastvalIndex, make_repeated_write_error()));
  }
  for (const std::int64_t read_index : uses.reading_calls) {
    RETURN_IF_ERROR(check_earlier_read(read_index, rank));
    if (uses.has_repeated_write)
      RETURN_IF_ERROR(fail_read(read_index, make_repeated_write_error()));
  }
  return {};
}

Status SequenceCalls::record_read(TableId sequence, std::int64_t call_index) {
  const std::scoped_lock lock(mutex_);
  Uses& uses = uses_[sequence];
  uses.reading_calls.insert(call_index);
  has_called_lastval_ |= call_index == kLastvalIndex;
  if (order.at(call_index).first < (call_index == kLastvalIndex ? write_rank_ : uses.write_rank))
    return fail_read(call_index, make_order_error());
  return uses.has_repeated_write ? fail_read(call_index, make_repeated_write_error()) : Status();
}

void SequenceCalls::mark_reordered_writes(const std::set<std::int64_t>& call_indexes) {
  const std::scoped_lock lock(mutex_);
  reordered_writes_.insert(call_indexes.begin(), call_indexes.end());
}

Status SequenceCalls::record_error(std::int64_t call_index, std::unexpected<Error> error) {
  const std::scoped_lock lock(mutex_);
  return fail_read(call_index, std::move(error));
}

Status SequenceCalls::record_use(std::int64_t call_index, bool is_correlated) {
  const std::scoped_lock lock(mutex_);
  Read& read = reads_[call_index];
  const bool is_first_use = !std::exchange(read.is_used, true);
  if (order.at(call_index).is_guarded && read.is_stale && (is_first_use || is_correlated))
    return make_order_error();
  return read.status;
}

}  // namespace fenceline

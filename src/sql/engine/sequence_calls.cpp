#include "sql/engine/sequence_calls.h"

#include <algorithm>

namespace fenceline {

Status SequenceCalls::Uses::check_order() const {
  if (!has_repeated_write || !has_read) return {};
  return make_error(ErrorCode::kFeatureNotSupported,
                    "currval() or lastval() in a statement that advances the same sequence for "
                    "several rows is not supported; select nextval() in a subquery instead");
}

Status SequenceCalls::record_rank(std::int64_t call_index, std::size_t conflicting_rank,
                                  std::size_t& own_rank) const {
  const SequenceCallRank& rank = order.at(call_index);
  own_rank = std::max(own_rank, rank.in_subquery.value_or(0));
  if (rank.first >= conflicting_rank) return {};
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a sequence function in a subquery cannot follow another call for the same "
                    "sequence in this statement; move it out of the subquery");
}

Status SequenceCalls::record_write(TableId sequence, std::int64_t call_index) {
  const std::scoped_lock lock(mutex_);
  Uses& uses = uses_[sequence];
  uses.has_repeated_write |= !uses.writing_calls.insert(call_index).second;
  RETURN_IF_ERROR(
      record_rank(call_index, std::max(uses.read_rank, lastval_rank_), uses.write_rank));
  write_rank_ = std::max(write_rank_, uses.write_rank);
  return uses.check_order();
}

Status SequenceCalls::record_read(TableId sequence, std::int64_t call_index) {
  const std::scoped_lock lock(mutex_);
  Uses& uses = uses_[sequence];
  uses.has_read = true;
  RETURN_IF_ERROR(call_index == kLastvalIndex
                      ? record_rank(call_index, write_rank_, lastval_rank_)
                      : record_rank(call_index, uses.write_rank, uses.read_rank));
  return uses.check_order();
}

}  // namespace fenceline

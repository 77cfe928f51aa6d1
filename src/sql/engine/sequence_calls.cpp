#include "sql/engine/sequence_calls.h"

namespace fenceline {

Status SequenceCalls::Uses::check_order() const {
  if (!has_repeated_write || !has_read) return {};
  return make_error(ErrorCode::kFeatureNotSupported,
                    "currval() or lastval() in a statement that advances the same sequence for "
                    "several rows is not supported; select nextval() in a subquery instead");
}

Status SequenceCalls::record_write(TableId sequence, std::int64_t call_index) {
  const std::scoped_lock lock(mutex_);
  Uses& uses = uses_[sequence];
  uses.has_repeated_write |= !uses.writing_calls.insert(call_index).second;
  return uses.check_order();
}

Status SequenceCalls::record_read(TableId sequence) {
  const std::scoped_lock lock(mutex_);
  Uses& uses = uses_[sequence];
  uses.has_read = true;
  return uses.check_order();
}

}  // namespace fenceline

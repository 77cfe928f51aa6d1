#include "sql/session/session_effects.h"

#include "sql/activity/advisory_locks.h"
#include "sql/query/sequence_access.h"
#include "sql/session/session_state.h"

namespace fenceline {

SessionEffects::SessionEffects(SessionState& session, StatementContext& context, bool is_write)
    : session_(session), context_(context), notice_count_(session.notices.size()) {
  if (AdvisoryLocks* locks = session_.transaction.find_advisory_locks())
    locks->begin_statement(is_write);
}

SessionEffects::~SessionEffects() {
  if (AdvisoryLocks* locks = session_.transaction.find_advisory_locks()) locks->end_statement();
}

bool SessionEffects::discard_run() {
  AdvisoryLocks* locks = session_.transaction.find_advisory_locks();
  if (locks != nullptr && !locks->discard_run()) return false;
  context_.sequences->discard_run();
  context_.sequences = context_.sequences->begin_run();
  if (session_.notices.size() > notice_count_) session_.notices.resize(notice_count_);
  return true;
}

}  // namespace fenceline

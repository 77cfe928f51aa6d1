#pragma once

#include <cstddef>

#include "sql/query/statement_context.h"

namespace fenceline {

struct SessionState;

/// What the functions of a statement change in its session: the values of currval() and lastval(),
/// advisory locks and notices. It exists for as long as the statement can run again.
class SessionEffects {
 public:
  /// `context.sequences` is a result of `SessionSequences::begin_run`. With `is_write`, no run
  /// releases an advisory lock of the session before the statement's end.
  SessionEffects(SessionState& session, StatementContext& context, bool is_write);
  SessionEffects(const SessionEffects&) = delete;
  ~SessionEffects();

  /// Undoes the effects of a run whose stream is destroyed. Returns false, and has no effect, if
  /// that is impossible, which it is only without `is_write`.
  bool discard_run();

 private:
  SessionState& session_;
  StatementContext& context_;
  const std::size_t notice_count_;
};

}  // namespace fenceline

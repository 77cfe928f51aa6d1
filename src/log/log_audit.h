#pragma once

#include "log/log_reader.h"

/// A missing slot looks like the end of the log. Before their callback runs, these functions search
/// the bucket for evidence that the log is longer, and stop the protocol if it is.
/// Deterministic; they perform no I/O.
namespace fenceline {

/// Whether `bytes` are a `proto::LogEnd` of another incarnation. The key of a damaged one is still
/// evidence.
bool is_foreign_log_end(const SharedBytes& bytes, IncarnationId incarnation);

/// Like `LogReader::read_to_end`, and also reads the next few slots after the end, by exact key.
void read_with_lookahead(Effects& effects, LogReader& log, const LogReader::Callback& callback);

/// Wraps a callback of `LogReader::read_to_end`. Reads the same slots ahead, and requires the slots
/// that `lease` records. With a `listing_delay`, it requires every slot before the last listed slot
/// or snapshot too. It waits for that delay only if the log has no commit, and `lease` does not
/// record its length.
LogReader::Callback add_audit(Effects& effects, LogReader& log,
                              std::optional<Duration> listing_delay, LogReader::Callback callback);

}  // namespace fenceline

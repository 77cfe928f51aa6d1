#pragma once

#include "log/log_reader.h"

/// A missing slot looks like the end of the log. These functions wrap a callback of
/// `LogReader::read_to_end`: before it runs, they search the bucket for evidence that the log is
/// longer, and stop the protocol if it is. Deterministic; they perform no I/O.
namespace fenceline {

/// Reads the next few slots after the end, by exact key.
LogReader::Callback add_lookahead(Effects& effects, LogReader& log, LogReader::Callback callback);

/// Like `add_lookahead`, and also requires the slots that `lease` records. With `uses_listings`, it
/// requires every slot before the last listed slot or snapshot too.
LogReader::Callback add_audit(Effects& effects, LogReader& log, bool uses_listings,
                              LogReader::Callback callback);

}  // namespace fenceline

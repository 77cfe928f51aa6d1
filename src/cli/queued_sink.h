#pragma once

#include <spdlog/sinks/sink.h>

#include <memory>

namespace fenceline {

/// Returns a sink whose own thread writes to `descriptor`, so that a stalled reader or disk blocks
/// no caller. If its queue is full, it drops events, and later logs their number. `flush` has a
/// timeout. The sink and its thread last until the process exits.
std::shared_ptr<spdlog::sinks::sink> create_queued_sink(int descriptor);

}  // namespace fenceline

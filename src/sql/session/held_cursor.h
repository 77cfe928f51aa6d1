#pragma once

#include <memory>

#include "sql/session/session_portal.h"

namespace fenceline {

struct SessionState;

/// Returns a cursor WITH HOLD on `query`. Its `buffer_rows` runs `query` to the end, so that any
/// error precedes the commit. Rows beyond the first 1 MiB go to a spill file.
std::shared_ptr<SessionPortal> make_held_cursor(SessionState& session,
                                                std::shared_ptr<SessionPortal> query);

}  // namespace fenceline

#pragma once

#include <memory>

#include "sql/copy/copy_statement.h"
#include "sql/session/prepared_statement.h"
#include "sql/session/session_portal.h"

namespace fenceline {

struct SessionState;

/// `copy` is the body of `statement`.
std::shared_ptr<SessionPortal> make_copy_portal(SessionState& session,
                                                std::shared_ptr<const PreparedStatement> statement,
                                                const CopyStatement& copy);

}  // namespace fenceline

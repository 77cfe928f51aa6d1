#pragma once

#include <optional>

#include "sql/query/token_cursor.h"
#include "sql/session/utility_statement.h"

namespace fenceline::utility {

/// The nonterminal of the statements about settings and transactions, compiled separately.
std::optional<Statement> consume_control_statement(TokenCursor& cursor);

}  // namespace fenceline::utility

#pragma once

#include "sql/query/token_cursor.h"

/// The names of relations within the strings of stored SQL text.
namespace fenceline {

/// Consumes a string within any parentheses and casts to regclass, which is what
/// `bind_sequence_call` takes for the name of a sequence.
std::optional<std::string> consume_regclass_literal(TokenCursor& cursor);

/// Returns the number of strings that `text` casts directly to regclass.
std::size_t count_regclass_literals(std::string_view text);

}  // namespace fenceline

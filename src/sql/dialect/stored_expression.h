#pragma once

#include "sql/dialect/binder/bound_tree.h"
#include "sql/dialect/parser/syntax_tree.h"

/// The text of the expressions in table definitions.
namespace fenceline {

/// The result refers to `text` and `arena`. An error has no position.
[[nodiscard]] Result<dialect::Expression> parse_text_of_expression(std::string_view text,
                                                                   dialect::Arena& arena);

/// As `parse_text_of_expression`, but refuses a subquery or a parameter.
[[nodiscard]] Result<dialect::Expression> parse_constant_expression(std::string_view text,
                                                                    dialect::Arena& arena);

/// Returns the text of `statement` with the same meaning in every session: its `datetime_literals`
/// in ISO format and in UTC, and its `user_types` with their schemas.
/// Errors: kFeatureNotSupported if no text has the values of a literal that is read as two types.
[[nodiscard]] Result<std::string> make_session_independent(
    const dialect::BoundStatement& statement);

}  // namespace fenceline

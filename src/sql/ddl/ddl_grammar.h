#pragma once

#include <optional>

#include "sql/ddl/ddl_statement.h"
#include "sql/query/token_cursor.h"

/// The nonterminals that are compiled separately.
namespace fenceline::ddl {

std::optional<ColumnSpecification> consume_column_specification(TokenCursor& cursor);
std::optional<CreateTable> consume_create_table(TokenCursor& cursor);
std::optional<AlterTable> consume_alter_table(TokenCursor& cursor);
/// A user's name, or the empty name for CURRENT_USER.
std::optional<std::string> consume_user_name(TokenCursor& cursor);
/// A statement about schemas, users or privileges.
std::optional<Statement> consume_access_statement(TokenCursor& cursor);

}  // namespace fenceline::ddl

#pragma once

#include <absl/functional/function_ref.h>

#include "sql/query/token_cursor.h"

/// The names of relations and types within the strings of stored SQL text.
namespace fenceline {

struct NameLiteral {
  std::string value;
  /// Its tokens in the statement.
  std::string_view text;
};

/// Consumes a string within any parentheses and casts to regclass, which is what
/// `bind_sequence_call` takes for the name of a sequence.
std::optional<std::string> consume_regclass_literal(TokenCursor& cursor);

/// Returns the number of strings that `text` casts directly to regclass.
std::size_t count_regclass_literals(std::string_view text);

/// Returns the strings that `text` passes directly to a function such as pg_relation_size, whose
/// parameter is a regclass in PostgreSQL.
std::vector<NameLiteral> list_relation_arguments(std::string_view text);

/// Returns the strings that `text` casts directly to regtype.
std::vector<NameLiteral> list_regtype_literals(std::string_view text);
std::optional<TypeSyntax> parse_type_literal(const NameLiteral& literal);

std::string quote_name_literal(std::string_view name);
/// `literals` are in the order of `text`. Gives each one the value that `replace` returns, if any.
std::string replace_name_literals(
    std::string_view text, std::span<const NameLiteral> literals,
    absl::FunctionRef<std::optional<std::string>(const NameLiteral&)> replace);

}  // namespace fenceline

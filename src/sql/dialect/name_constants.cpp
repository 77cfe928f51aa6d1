#include "sql/dialect/name_constants.h"

#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/sequence_access.h"

namespace fenceline {
namespace {

Task<Status> check_relation_literal(const StatementContext& context, const NameLiteral& literal) {
  const Result<TableName> name = parse_relation_name(literal.value);
  // That leaves an OID and a system catalog as they are.
  if (!name || is_system_schema(name->schema) || find_table(context, *name) != nullptr)
    co_return Status();
  CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context, *name));
  if (parent || find_relation(context, *name) != nullptr) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "a constant with the name of the index or partition \"{}\" is not "
                         "supported in a view; cast it to text to resolve it in each query",
                         *name);
  }
  if (name->schema.empty() && name->name.starts_with("pg_")) co_return Status();
  co_return make_undefined_table_error(*name);
}

Task<Status> check_type_literal(const StatementContext& context, const NameLiteral& literal) {
  const std::optional<TypeSyntax> syntax = parse_type_literal(literal);
  if (!syntax || !names_user_type(*syntax)) co_return Status();
  if (const TableEntry* entry = find_named_type(context, literal)) {
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    if (version->definition->user_type) co_return Status();
  }
  co_return make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", literal.value);
}

}  // namespace

const TableEntry* find_named_relation(const StatementContext& context, const NameLiteral& literal) {
  const Result<TableName> name = parse_relation_name(literal.value);
  return name ? find_table(context, *name) : nullptr;
}

const TableEntry* find_named_type(const StatementContext& context, const NameLiteral& literal) {
  const std::optional<TypeSyntax> syntax = parse_type_literal(literal);
  if (!syntax || !names_user_type(*syntax)) return nullptr;
  return find_table(context, {syntax->schema, syntax->name});
}

Task<Result<std::string>> qualify_relation_constants(const StatementContext& context,
                                                     std::string query) {
  const std::vector<NameLiteral> literals = list_relation_arguments(query);
  for (const NameLiteral& literal : literals)
    CO_RETURN_IF_ERROR(co_await check_relation_literal(context, literal));
  const auto qualify_relation = [&](const NameLiteral& literal) -> std::optional<std::string> {
    const TableEntry* entry = find_named_relation(context, literal);
    if (entry == nullptr) return std::nullopt;
    return quote_qualified_name(entry->name);
  };
  co_return replace_name_literals(query, literals, qualify_relation);
}

Task<Result<std::string>> qualify_type_constants(const StatementContext& context,
                                                 std::string text) {
  const std::vector<NameLiteral> literals = list_regtype_literals(text);
  for (const NameLiteral& literal : literals)
    CO_RETURN_IF_ERROR(co_await check_type_literal(context, literal));
  const auto qualify_type = [&](const NameLiteral& literal) -> std::optional<std::string> {
    const TableEntry* entry = find_named_type(context, literal);
    if (entry == nullptr) return std::nullopt;
    return quote_qualified_name(entry->name) +
           (parse_type_literal(literal).value().is_array ? "[]" : "");
  };
  co_return replace_name_literals(text, literals, qualify_type);
}

}  // namespace fenceline

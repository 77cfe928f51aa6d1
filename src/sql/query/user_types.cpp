#include "sql/query/user_types.h"

#include "sql/query/regclass_literals.h"
#include "sql/query/sequence_access.h"
#include "sql/query/token_cursor.h"

namespace fenceline {
namespace {

struct TypeReplacement {
  void replace_in(std::string& expression) const {
    expression = replace_type_name(expression, old_type.name, new_type.name);
  }

  void replace_in(ColumnDefinition& column) const {
    replace_in(column.type.enum_type);
    replace_in(column.domain);
    replace_in(column.default_expression);
    replace_in(column.generation_expression);
  }

  void replace_in(UserTypePointer& type) const {
    if (type != nullptr && type->oid == old_type.oid) {
      type = &new_type;
    } else if (type != nullptr && type->base) {
      UserType domain = *type;
      replace_in(*domain.base);
      for (CheckDefinition& check : domain.checks) replace_in(check.expression);
      type = intern_user_type(std::move(domain));
    }
  }

  const UserType& old_type;
  const UserType& new_type;
};

}  // namespace

Result<ColumnDefinition> apply_user_type(const TypeSyntax& syntax, const UserType& type) {
  if (!syntax.modifiers.empty())
    return make_error(ErrorCode::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                      syntax.name);
  if (!type.base)
    return ColumnDefinition{
        .type = {.id = TypeId::kEnum, .is_array = syntax.is_array, .enum_type = &type}};
  if (syntax.is_array)
    return make_error(ErrorCode::kFeatureNotSupported, "an array of a domain is not supported");
  return ColumnDefinition{.type = type.base->type, .domain = &type};
}

std::string replace_type_names(std::string_view expression,
                               absl::FunctionRef<QualifiedName(const QualifiedName&)> rename) {
  if (!expression.contains('.')) return std::string(expression);
  const std::vector<Token> tokens = read_tokens(expression).value_or(std::vector<Token>());
  std::string text;
  const char* copied_end = expression.begin();
  for (TokenCursor cursor(expression, tokens); cursor.position != cursor.end;) {
    const Token* first = cursor.position;
    const bool is_in_cast =
        first != tokens.data() && (first[-1].is_symbol("::") || first[-1].is_keyword("as"));
    const auto schema = cursor.consume_label();
    const bool is_qualified = schema && cursor.accept(".");
    const auto name = cursor.consume_label();
    if (!is_qualified || !name || (!is_in_cast && cursor.peek().kind != TokenKind::kString)) {
      cursor.position = first + 1;
      continue;
    }
    const QualifiedName old_name{*schema, *name};
    const QualifiedName new_name = rename(old_name);
    if (new_name == old_name) continue;
    text.append(copied_end, first->text.begin()).append(quote_qualified_name(new_name));
    copied_end = cursor.position[-1].text.end();
  }
  text.append(copied_end, expression.end());
  return replace_name_literals(
      text, list_regtype_literals(text),
      [&](const NameLiteral& literal) -> std::optional<std::string> {
        const std::optional<TypeSyntax> syntax = parse_type_literal(literal);
        if (!syntax || syntax->schema.empty()) return std::nullopt;
        const QualifiedName old_name{syntax->schema, syntax->name};
        const QualifiedName new_name = rename(old_name);
        if (new_name == old_name) return std::nullopt;
        return quote_qualified_name(new_name) + (syntax->is_array ? "[]" : "");
      });
}

std::string replace_type_name(std::string_view expression, const QualifiedName& old_name,
                              const QualifiedName& new_name) {
  return replace_type_names(
      expression, [&](const QualifiedName& name) { return name == old_name ? new_name : name; });
}

void replace_user_type(TableDefinition& definition, const UserType& old_type,
                       const UserType& new_type) {
  // `definition` can be its last owner.
  const UserTypePointer old_owner = &old_type;
  const TypeReplacement replacement{old_type, new_type};
  replacement.replace_in(definition.user_type);
  if (definition.view) replacement.replace_in(definition.view->query);
  for (ColumnDefinition& column : definition.columns) replacement.replace_in(column);
  for (CheckDefinition& check : definition.checks) replacement.replace_in(check.expression);
}

}  // namespace fenceline

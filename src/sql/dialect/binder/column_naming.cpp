#include "sql/dialect/binder/binding.h"

namespace fenceline::dialect {
namespace {

struct ColumnName {
  std::string_view text = "?column?";
  /// A weak name gives way to that of an enclosing cast or CASE.
  bool is_strong = false;
};

std::string_view get_first_column_name(const Query& query, const Binder& binder) {
  const auto bound = binder.subquery_column_names.find(&query);
  if (bound != binder.subquery_column_names.end()) return bound->second;
  if (query.kind == QueryForm::kValues) return "column1";
  if (query.kind != QueryForm::kSelect) return get_first_column_name(query.inputs[0], binder);
  return query.select_list.empty() ? "" : choose_column_name(query.select_list[0], binder);
}

ColumnName choose_name(const Expression& expression, const Binder& binder) {
  using enum ExpressionKind;
  switch (expression.kind) {
    case kColumn:
    case kFunction:
      return {
          expression.text.substr(expression.kind == kFunction ? expression.text.find('.') + 1 : 0),
          true};
    case kSubscript:
      return choose_name(expression.arguments[0], binder);
    case kExists:
      return {"exists", true};
    case kArray:
      return {"array", true};
    case kScalarSubquery:
      return {get_first_column_name(*expression.subquery, binder), true};
    case kCast:
    case kCase:
    case kSimpleCase: {
      const ColumnName inner = choose_name(expression.arguments.back(), binder);
      return inner.is_strong
                 ? inner
                 : ColumnName{expression.kind == kCast ? std::string_view(expression.type->name)
                                                       : "case"};
    }
    default:
      return {};
  }
}

}  // namespace

std::string_view choose_column_name(const SelectItem& item, const Binder& binder) {
  return item.alias.empty() ? choose_name(item.expression, binder).text : item.alias;
}

}  // namespace fenceline::dialect

#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

struct ColumnName {
  std::string text = "?column?";
  /// A weak name gives way to that of an enclosing cast or CASE.
  bool is_strong = false;
};

std::string get_first_column_name(const Query& query) {
  if (query.kind == QueryKind::kValues) return "column1";
  if (query.kind != QueryKind::kSelect) return get_first_column_name(query.inputs[0]);
  return query.select_list.empty() ? "" : choose_column_name(query.select_list[0]);
}

ColumnName choose_name(const Expression& expression) {
  using enum ExpressionKind;
  switch (expression.kind) {
    case kColumn:
    case kFunction:
      return {
          expression.text.substr(expression.kind == kFunction ? expression.text.find('.') + 1 : 0),
          true};
    case kSubscript:
      return choose_name(expression.arguments[0]);
    case kExists:
      return {"exists", true};
    case kArray:
      return {"array", true};
    case kScalarSubquery:
      return {get_first_column_name(*expression.subquery), true};
    case kCast:
    case kCase:
    case kSimpleCase: {
      const ColumnName inner = choose_name(expression.arguments.back());
      return inner.is_strong ? inner
                             : ColumnName{expression.kind == kCast ? expression.type.name : "case"};
    }
    default:
      return {};
  }
}

}  // namespace

std::string choose_column_name(const SelectItem& item) {
  return item.alias.empty() ? choose_name(item.expression).text : item.alias;
}

}  // namespace fenceline::dialect

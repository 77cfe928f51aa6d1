#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

SortItem parse_sort_item(TokenStream& tokens) {
  SortItem item{parse_expression(tokens)};
  item.is_descending = tokens.accept("desc") || tokens.accept("using", ">");
  if (!item.is_descending && !tokens.accept("asc")) tokens.accept("using", "<");
  item.has_nulls_first =
      tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && item.is_descending);
  return item;
}

FrameBound parse_frame_bound(TokenStream& tokens) {
  if (tokens.accept("unbounded", "preceding")) return {FrameBoundKind::kStart};
  if (tokens.accept("unbounded", "following")) return {FrameBoundKind::kEnd};
  if (tokens.accept("current", "row")) return {FrameBoundKind::kCurrentRow};
  Expression offset = parse_expression(tokens);
  if (tokens.accept("preceding")) return {FrameBoundKind::kPreceding, std::move(offset)};
  tokens.expect("following");
  return {FrameBoundKind::kFollowing, std::move(offset)};
}

WindowFrame parse_frame(TokenStream& tokens) {
  const std::uint32_t position = tokens.get_position();
  WindowFrame frame{tokens.take().text};
  const bool has_end = tokens.accept("between");
  frame.start = parse_frame_bound(tokens);
  if (has_end) {
    tokens.expect("and");
    frame.end = parse_frame_bound(tokens);
  }
  if (frame.start.kind == FrameBoundKind::kEnd || frame.end.kind == FrameBoundKind::kStart ||
      frame.start.kind > frame.end.kind) {
    throw_error_at(position, ErrorCode::kWindowingError,
                   "window frame cannot end before it starts");
  }
  if (!tokens.accept("exclude") || tokens.accept("no", "others")) return frame;
  if (tokens.matches_any({"group", "ties"})) {
    frame.exclusion = tokens.take().text;
  } else {
    tokens.expect("current", "row");
    frame.exclusion = "current row";
  }
  return frame;
}

Window parse_named_window(TokenStream& tokens) {
  std::string name = tokens.take_name();
  tokens.expect("as");
  Window window = tokens.parse_in_parentheses(parse_window);
  window.name = std::move(name);
  return window;
}

void parse_alias(TokenStream& tokens, FromItem& item) {
  if (!tokens.accept("as") && !tokens.has_name()) return;
  item.alias = tokens.take_name();
  if (tokens.matches("(")) item.column_aliases = parse_name_list(tokens);
}

FromItem parse_from_primary(TokenStream& tokens) {
  FromItem item{.position = tokens.get_position(), .is_lateral = tokens.accept("lateral")};
  if (tokens.accept("(")) {
    if (tokens.has_query()) {
      item.kind = FromKind::kSubquery;
      item.subquery = std::make_shared<Query>(parse_query(tokens));
    } else {
      item = parse_from_item(tokens);
      if (item.kind != FromKind::kJoin) tokens.throw_syntax_error();
    }
    tokens.expect(")");
  } else if (tokens.matches("(", tokens.matches(".", 1) ? 3 : 1)) {
    item.kind = FromKind::kFunction;
    item.function = parse_primary(tokens);
    item.has_ordinality = tokens.accept("with", "ordinality");
  } else {
    if (tokens.matches("rows") && tokens.matches("from", 1)) tokens.reject_keywords({"rows"});
    item = parse_table_name(tokens);
  }
  parse_alias(tokens, item);
  tokens.reject_keywords({"tablesample"});
  return item;
}

bool has_join(const TokenStream& tokens) {
  return tokens.matches_any({"join", "inner", "left", "right", "full", "cross", "natural"});
}

FromItem parse_join(TokenStream& tokens, FromItem left) {
  FromItem join{.kind = FromKind::kJoin, .position = tokens.get_position()};
  const bool is_cross = tokens.accept("cross");
  join.is_natural = !is_cross && tokens.accept("natural");
  if (!is_cross && !tokens.accept("inner")) {
    join.join_kind = tokens.accept("left")    ? JoinKind::kLeft
                     : tokens.accept("right") ? JoinKind::kRight
                     : tokens.accept("full")  ? JoinKind::kFull
                                              : JoinKind::kInner;
    if (join.join_kind != JoinKind::kInner) tokens.accept("outer");
  }
  tokens.expect("join");
  const bool has_condition = !is_cross && !join.is_natural;
  join.join_inputs.push_back(std::move(left));
  join.join_inputs.push_back(has_condition ? parse_from_item(tokens) : parse_from_primary(tokens));
  if (!has_condition) return join;
  if (tokens.accept("using")) {
    join.using_columns = parse_name_list(tokens);
    tokens.reject_keywords({"as"});
  } else {
    tokens.expect("on");
    join.join_condition = parse_expression(tokens);
  }
  return join;
}

GroupingItem parse_grouping_item(TokenStream& tokens) {
  const TokenStream::NestingGuard guard(tokens);
  GroupingItem item;
  if (tokens.accept("(", ")")) return item;
  item.kind = tokens.accept("rollup", "(")             ? GroupingKind::kRollup
              : tokens.accept("cube", "(")             ? GroupingKind::kCube
              : tokens.accept("grouping", "sets", "(") ? GroupingKind::kSets
                                                       : GroupingKind::kExpressions;
  if (item.kind != GroupingKind::kExpressions) {
    item.items = tokens.parse_list(parse_grouping_item);
    tokens.expect(")");
    return item;
  }
  Expression expression = parse_expression(tokens);
  item.expressions = expression.kind == ExpressionKind::kRow
                         ? std::move(expression.arguments)
                         : make_arguments(std::move(expression));
  return item;
}

Query parse_select(TokenStream& tokens) {
  Query query;
  query.is_distinct = !tokens.accept("all") && tokens.accept("distinct");
  if (query.is_distinct && tokens.accept("on")) {
    query.distinct_on = tokens.parse_in_parentheses(parse_expression_list);
  }
  const bool has_no_columns = tokens.peek().kind == TokenKind::kEnd ||
                              tokens.matches_any({"from", "where", ")", ";", "union"});
  if (!has_no_columns) query.select_list = tokens.parse_list(parse_select_item);
  tokens.reject_keywords({"into"});
  if (tokens.accept("from")) query.from = tokens.parse_list(parse_from_item);
  if (tokens.accept("where")) query.where = parse_expression(tokens);
  if (tokens.accept("group", "by")) {
    tokens.reject_keywords({"distinct"});
    tokens.accept("all");
    query.group_by = tokens.parse_list(parse_grouping_item);
  }
  if (tokens.accept("having")) query.having = parse_expression(tokens);
  if (tokens.accept("window")) query.windows = tokens.parse_list(parse_named_window);
  return query;
}

Query select_all_from(FromItem item) {
  Query query;
  query.select_list.push_back({{ExpressionKind::kStar}});
  query.from.push_back(std::move(item));
  return query;
}

Query parse_query_primary(TokenStream& tokens) {
  if (tokens.accept("select")) return parse_select(tokens);
  if (tokens.accept("table")) return select_all_from(parse_table_name(tokens));
  if (!tokens.accept("values")) return tokens.parse_in_parentheses(parse_query);
  return {.kind = QueryKind::kValues, .rows = tokens.parse_list([](TokenStream& stream) {
            return stream.parse_in_parentheses(parse_expression_list);
          })};
}

/// INTERSECT binds more strongly than UNION and EXCEPT.
Query parse_set_operations(TokenStream& tokens, bool is_intersection) {
  const auto parse_input = [&] {
    return is_intersection ? parse_query_primary(tokens) : parse_set_operations(tokens, true);
  };
  Query query = parse_input();
  while (is_intersection ? tokens.matches("intersect") : tokens.matches_any({"union", "except"})) {
    tokens.add_tree_level();
    const bool is_union = tokens.take().text == "union";
    Query operation{is_intersection ? QueryKind::kIntersect
                    : is_union      ? QueryKind::kUnion
                                    : QueryKind::kExcept};
    operation.is_distinct = tokens.accept("distinct") || !tokens.accept("all");
    operation.inputs.push_back(std::move(query));
    operation.inputs.push_back(parse_input());
    query = std::move(operation);
  }
  return query;
}

void parse_row_limits(TokenStream& tokens, Query& query) {
  const auto accept_rows = [&] { return tokens.accept("rows") || tokens.accept("row"); };
  while (true) {
    if (!query.limit && tokens.accept("limit")) {
      query.limit = tokens.accept("all") ? Expression{} : parse_expression(tokens);
    } else if (!query.limit &&
               (tokens.accept("fetch", "first") || tokens.accept("fetch", "next"))) {
      query.limit = Expression{ExpressionKind::kNumber, 0, "1"};
      if (!tokens.matches_any({"row", "rows"})) query.limit = parse_operand(tokens);
      if (!accept_rows()) tokens.throw_syntax_error();
      if (tokens.matches("with")) throw_unsupported("WITH TIES", tokens.get_position());
      tokens.expect("only");
    } else if (!query.offset && tokens.accept("offset")) {
      query.offset = parse_expression(tokens);
      accept_rows();
    } else {
      return;
    }
  }
}

CommonTable parse_common_table(TokenStream& tokens) {
  CommonTable table{tokens.take_name()};
  if (tokens.matches("(")) table.column_aliases = parse_name_list(tokens);
  tokens.expect("as");
  if (!tokens.accept("materialized")) tokens.accept("not", "materialized");
  tokens.expect("(");
  tokens.reject_keywords({"insert", "update", "delete", "merge"});
  table.query = std::make_shared<Query>(parse_query(tokens));
  tokens.expect(")");
  tokens.reject_keywords({"search", "cycle"});
  return table;
}

}  // namespace

Query parse_query(TokenStream& tokens) {
  const TokenStream::NestingGuard guard(tokens);
  return parse_query_after(tokens, parse_with_clause(tokens));
}

Query parse_query_after(TokenStream& tokens, WithClause with) {
  Query query = parse_set_operations(tokens, false);
  if (query.order_by.empty()) query.order_by = parse_order_by(tokens);
  parse_row_limits(tokens, query);
  if (tokens.matches("for")) throw_unsupported("a row locking clause", tokens.get_position());
  if (with.tables.empty()) return query;
  if (!query.with.tables.empty()) {
    throw_error(ErrorCode::kSyntaxError, "multiple WITH clauses not allowed");
  }
  query.with = std::move(with);
  return query;
}

WithClause parse_with_clause(TokenStream& tokens) {
  if (!tokens.accept("with")) return {};
  return {tokens.accept("recursive"), tokens.parse_list(parse_common_table)};
}

SelectItem parse_select_item(TokenStream& tokens) {
  const std::uint32_t position = tokens.get_position();
  if (tokens.accept("*")) return {{ExpressionKind::kStar, position}};
  SelectItem item{parse_expression(tokens)};
  if (tokens.accept("as") || tokens.has_name()) item.alias = tokens.take_label();
  return item;
}

FromItem parse_from_item(TokenStream& tokens) {
  const TokenStream::NestingGuard guard(tokens);
  FromItem item = parse_from_primary(tokens);
  while (has_join(tokens)) {
    tokens.add_tree_level();
    item = parse_join(tokens, std::move(item));
  }
  return item;
}

FromItem parse_table_name(TokenStream& tokens) {
  tokens.reject_keywords({"only"});
  FromItem item{.position = tokens.get_position(), .name = tokens.take_name()};
  if (tokens.accept(".")) item.schema = std::exchange(item.name, tokens.take_label());
  if (tokens.matches(".")) throw_unsupported("a cross-database reference", item.position);
  return item;
}

std::vector<std::string> parse_name_list(TokenStream& tokens) {
  return tokens.parse_in_parentheses([](TokenStream& stream) {
    return stream.parse_list([](TokenStream& names) { return names.take_name(); });
  });
}

std::vector<SortItem> parse_order_by(TokenStream& tokens) {
  if (!tokens.accept("order", "by")) return {};
  return tokens.parse_list(parse_sort_item);
}

Window parse_window(TokenStream& tokens) {
  Window window;
  const auto has_frame = [&] { return tokens.matches_any({"rows", "range", "groups"}); };
  if (tokens.has_name() && !tokens.matches("partition") && !has_frame()) {
    window.base_name = tokens.take_name();
  }
  if (tokens.accept("partition", "by")) window.partition_by = parse_expression_list(tokens);
  window.order_by = parse_order_by(tokens);
  if (has_frame()) window.frame = parse_frame(tokens);
  return window;
}

}  // namespace fenceline::dialect

#include "sql/dialect/parser/as_of_grammar.h"
#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

SortItem parse_sort_item(QueryCursor& cursor) {
  SortItem item{parse_expression(cursor)};
  item.is_descending = cursor.accept("desc") || cursor.accept("using", ">");
  if (!item.is_descending && !cursor.accept("asc")) cursor.accept("using", "<");
  item.has_nulls_first =
      cursor.accept("nulls", "first") || (!cursor.accept("nulls", "last") && item.is_descending);
  return item;
}

FrameBound parse_frame_bound(QueryCursor& cursor) {
  if (cursor.accept("unbounded", "preceding")) return {FrameBoundKind::kStart};
  if (cursor.accept("unbounded", "following")) return {FrameBoundKind::kEnd};
  if (cursor.accept("current", "row")) return {FrameBoundKind::kCurrentRow};
  Expression offset = parse_expression(cursor);
  if (cursor.accept("preceding")) return {FrameBoundKind::kPreceding, offset};
  cursor.expect("following");
  return {FrameBoundKind::kFollowing, offset};
}

WindowFrame parse_frame(QueryCursor& cursor) {
  const std::uint32_t position = cursor.get_byte_position();
  WindowFrame frame{cursor.take_text()};
  const bool has_end = cursor.accept("between");
  frame.start = parse_frame_bound(cursor);
  if (has_end) {
    cursor.expect("and");
    frame.end = parse_frame_bound(cursor);
  }
  if (frame.start.kind == FrameBoundKind::kEnd || frame.end.kind == FrameBoundKind::kStart ||
      frame.start.kind > frame.end.kind) {
    throw_error_at(position, ErrorCode::kWindowingError,
                   "window frame cannot end before it starts");
  }
  if (!cursor.accept("exclude") || cursor.accept("no", "others")) return frame;
  if (cursor.matches_any({"group", "ties"})) {
    frame.exclusion = cursor.take_text();
  } else {
    cursor.expect("current", "row");
    frame.exclusion = "current row";
  }
  return frame;
}

Window parse_named_window(QueryCursor& cursor) {
  std::string_view name = cursor.take_identifier();
  cursor.expect("as");
  Window window = cursor.parse_in_parentheses(parse_window);
  window.name = name;
  return window;
}

void parse_alias(QueryCursor& cursor, FromItem& item) {
  if (!cursor.accept("as") && !cursor.has_identifier()) return;
  item.alias = cursor.take_identifier();
  if (cursor.matches("(")) item.column_aliases = parse_name_list(cursor);
}

FromItem parse_from_primary(QueryCursor& cursor) {
  FromItem item{.position = cursor.get_byte_position(), .is_lateral = cursor.accept("lateral")};
  if (cursor.accept("(")) {
    if (cursor.has_query()) {
      item.kind = FromKind::kSubquery;
      item.subquery = cursor.arena.create_object(parse_query(cursor));
    } else {
      const std::uint32_t position = item.position;
      item = parse_from_item(cursor);
      if (item.kind != FromKind::kJoin) cursor.throw_syntax_error();
      // A join with an alias has the position of the parentheses before that alias.
      if (item.alias.empty()) item.position = position;
    }
    cursor.expect(")");
  } else if (cursor.matches("(", cursor.matches(".", 1) ? 3 : 1)) {
    item.kind = FromKind::kFunction;
    item.function = parse_primary(cursor);
    item.has_ordinality = cursor.accept("with", "ordinality");
  } else {
    if (cursor.matches("rows") && cursor.matches("from", 1)) cursor.reject_keywords({"rows"});
    item = parse_table_name(cursor);
    item.as_of = parse_as_of_clause(cursor);
  }
  parse_alias(cursor, item);
  cursor.reject_keywords({"tablesample"});
  return item;
}

bool has_join(const QueryCursor& cursor) {
  return cursor.matches_any({"join", "inner", "left", "right", "full", "cross", "natural"});
}

FromItem parse_join(QueryCursor& cursor, FromItem left) {
  FromItem join{.kind = FromKind::kJoin, .position = cursor.get_byte_position()};
  const bool is_cross = cursor.accept("cross");
  join.is_natural = !is_cross && cursor.accept("natural");
  if (!is_cross && !cursor.accept("inner")) {
    join.join_kind = cursor.accept("left")    ? JoinKind::kLeft
                     : cursor.accept("right") ? JoinKind::kRight
                     : cursor.accept("full")  ? JoinKind::kFull
                                              : JoinKind::kInner;
    if (join.join_kind != JoinKind::kInner) cursor.accept("outer");
  }
  cursor.expect("join");
  const bool has_condition = !is_cross && !join.is_natural;
  join.join_inputs = cursor.arena.copy_range(
      std::array{left, has_condition ? parse_from_item(cursor) : parse_from_primary(cursor)});
  if (!has_condition) return join;
  if (cursor.accept("using")) {
    join.using_columns = parse_name_list(cursor);
    cursor.reject_keywords({"as"});
  } else {
    cursor.expect("on");
    join.join_condition = parse_expression(cursor);
  }
  return join;
}

GroupingItem parse_grouping_item(QueryCursor& cursor) {
  const QueryCursor::NestingGuard guard(cursor);
  GroupingItem item;
  if (cursor.accept("(", ")")) return item;
  item.kind = cursor.accept("rollup", "(")             ? GroupingKind::kRollup
              : cursor.accept("cube", "(")             ? GroupingKind::kCube
              : cursor.accept("grouping", "sets", "(") ? GroupingKind::kSets
                                                       : GroupingKind::kExpressions;
  if (item.kind != GroupingKind::kExpressions) {
    item.items = cursor.parse_list(parse_grouping_item);
    cursor.expect(")");
    return item;
  }
  Expression expression = parse_expression(cursor);
  item.expressions = expression.kind == ExpressionKind::kRow ? expression.arguments
                                                             : make_arguments(cursor, expression);
  return item;
}

Query parse_select(QueryCursor& cursor) {
  Query query;
  query.is_distinct = !cursor.accept("all") && cursor.accept("distinct");
  if (query.is_distinct && cursor.accept("on")) {
    query.distinct_on = cursor.parse_in_parentheses(parse_expression_list);
  }
  const bool has_no_columns = cursor.peek().kind == TokenKind::kEnd ||
                              cursor.matches_any({"from", "where", ")", ";", "union"});
  if (!has_no_columns) query.select_list = cursor.parse_list(parse_select_item);
  cursor.reject_keywords({"into"});
  if (cursor.accept("from")) query.from = cursor.parse_list(parse_from_item);
  if (cursor.accept("where")) query.where = parse_expression(cursor);
  if (cursor.accept("group", "by")) {
    cursor.reject_keywords({"distinct"});
    cursor.accept("all");
    query.group_by = cursor.parse_list(parse_grouping_item);
  }
  if (cursor.accept("having")) query.having = parse_expression(cursor);
  if (cursor.accept("window")) query.windows = cursor.parse_list(parse_named_window);
  return query;
}

Query select_all_from(QueryCursor& cursor, const FromItem& item) {
  return {.select_list = cursor.arena.copy_range(std::array{SelectItem{{ExpressionKind::kStar}}}),
          .from = cursor.arena.copy_range(std::array{item})};
}

Query parse_query_primary(QueryCursor& cursor) {
  if (cursor.accept("select")) return parse_select(cursor);
  if (cursor.accept("table")) return select_all_from(cursor, parse_table_name(cursor));
  if (!cursor.accept("values")) return cursor.parse_in_parentheses(parse_query);
  return {.kind = QueryForm::kValues, .rows = cursor.parse_list([](QueryCursor& inner) {
            return inner.parse_in_parentheses(parse_expression_list);
          })};
}

/// INTERSECT binds more strongly than UNION and EXCEPT.
Query parse_set_operations(QueryCursor& cursor, bool is_intersection) {
  const auto parse_input = [&] {
    return is_intersection ? parse_query_primary(cursor) : parse_set_operations(cursor, true);
  };
  Query query = parse_input();
  while (is_intersection ? cursor.matches("intersect") : cursor.matches_any({"union", "except"})) {
    cursor.add_tree_level();
    const bool is_union = cursor.take_text() == "union";
    Query operation{is_intersection ? QueryForm::kIntersect
                    : is_union      ? QueryForm::kUnion
                                    : QueryForm::kExcept};
    operation.is_distinct = cursor.accept("distinct") || !cursor.accept("all");
    operation.inputs = cursor.arena.copy_range(std::array{query, parse_input()});
    query = operation;
  }
  return query;
}

CommonTable parse_common_table(QueryCursor& cursor) {
  CommonTable table{cursor.take_identifier()};
  if (cursor.matches("(")) table.column_aliases = parse_name_list(cursor);
  cursor.expect("as");
  table.is_materialized = cursor.accept("materialized");
  if (!table.is_materialized) cursor.accept("not", "materialized");
  cursor.expect("(");
  cursor.reject_keywords({"insert", "update", "delete", "merge"});
  table.query = cursor.arena.create_object(parse_query(cursor));
  cursor.expect(")");
  cursor.reject_keywords({"search", "cycle"});
  return table;
}

}  // namespace

Query parse_query(QueryCursor& cursor) {
  const QueryCursor::NestingGuard guard(cursor);
  const char* const start = cursor.peek().text.data();
  Query query = parse_query_after(cursor, parse_with_clause(cursor));
  query.text = {start, cursor.peek().text.data()};
  if (cursor.matches("for"))
    throw_unsupported("a row locking clause in a subquery", cursor.get_byte_position());
  return query;
}

void parse_row_limits(QueryCursor& cursor, Query& query) {
  const auto accept_rows = [&] { return cursor.accept("rows") || cursor.accept("row"); };
  while (true) {
    if (!query.limit && cursor.accept("limit")) {
      query.limit = cursor.accept("all") ? Expression{} : parse_expression(cursor);
    } else if (!query.limit &&
               (cursor.accept("fetch", "first") || cursor.accept("fetch", "next"))) {
      query.limit = Expression{ExpressionKind::kNumber, 0, "1"};
      if (!cursor.matches_any({"row", "rows"})) query.limit = parse_operand(cursor);
      if (!accept_rows()) cursor.throw_syntax_error();
      query.keeps_ties = cursor.accept("with", "ties");
      if (!query.keeps_ties) cursor.expect("only");
      if (query.keeps_ties && query.order_by.empty())
        throw_error(ErrorCode::kSyntaxError,
                    "WITH TIES cannot be specified without ORDER BY clause");
    } else if (!query.offset && cursor.accept("offset")) {
      query.offset = parse_expression(cursor);
      accept_rows();
    } else {
      return;
    }
  }
}

Query parse_query_after(QueryCursor& cursor, WithClause with) {
  Query query = parse_set_operations(cursor, false);
  if (query.order_by.empty()) query.order_by = parse_order_by(cursor);
  parse_row_limits(cursor, query);
  if (with.tables.empty()) return query;
  if (!query.with.tables.empty()) {
    throw_error(ErrorCode::kSyntaxError, "multiple WITH clauses not allowed");
  }
  query.with = with;
  return query;
}

WithClause parse_with_clause(QueryCursor& cursor) {
  if (!cursor.accept("with")) return {};
  return {cursor.accept("recursive"), cursor.parse_list(parse_common_table)};
}

SelectItem parse_select_item(QueryCursor& cursor) {
  const std::uint32_t position = cursor.get_byte_position();
  if (cursor.accept("*")) return {{ExpressionKind::kStar, position}};
  SelectItem item{parse_expression(cursor)};
  if (cursor.accept("as") || cursor.has_identifier()) item.alias = cursor.take_label();
  return item;
}

FromItem parse_from_item(QueryCursor& cursor) {
  const QueryCursor::NestingGuard guard(cursor);
  FromItem item = parse_from_primary(cursor);
  while (has_join(cursor)) {
    cursor.add_tree_level();
    item = parse_join(cursor, item);
  }
  return item;
}

FromItem parse_table_name(QueryCursor& cursor) {
  const bool has_only_keyword = cursor.accept("only");
  FromItem item{.position = cursor.get_byte_position(),
                .name = cursor.take_identifier(),
                .has_only_keyword = has_only_keyword};
  if (cursor.accept(".")) item.schema = std::exchange(item.name, cursor.take_label());
  if (cursor.accept("."))
    item.database = std::exchange(item.schema, std::exchange(item.name, cursor.take_label()));
  return item;
}

NameList parse_name_list(QueryCursor& cursor) {
  return cursor.parse_in_parentheses([](QueryCursor& inner) {
    return inner.parse_list([](QueryCursor& names) { return names.take_identifier(); });
  });
}

std::span<const SortItem> parse_order_by(QueryCursor& cursor) {
  if (!cursor.accept("order", "by")) return {};
  return cursor.parse_list(parse_sort_item);
}

Window parse_window(QueryCursor& cursor) {
  Window window;
  const auto has_frame = [&] { return cursor.matches_any({"rows", "range", "groups"}); };
  if (cursor.has_identifier() && !cursor.matches("partition") && !has_frame()) {
    window.base_name = cursor.take_identifier();
  }
  if (cursor.accept("partition", "by")) window.partition_by = parse_expression_list(cursor);
  window.order_by = parse_order_by(cursor);
  if (has_frame()) window.frame = parse_frame(cursor);
  return window;
}

}  // namespace fenceline::dialect

#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

/// Returns whether the option turns ANALYZE on.
bool parse_explain_option(QueryCursor& cursor) {
  const std::uint32_t position = cursor.get_byte_position();
  const std::string name = cursor.take_label();
  const std::string value = cursor.matches_any({",", ")"}) ? "true" : cursor.take_text();
  if (name == "analyze" || name == "analyse") {
    return value != "false" && value != "off" && value != "0";
  }
  // These options select details of PostgreSQL's plan text, which has no counterpart.
  const bool is_ignored = name == "verbose" || name == "costs" || name == "buffers" ||
                          name == "timing" || name == "summary" ||
                          (name == "format" && value == "text");
  if (!is_ignored) throw_unsupported(fmt::format("EXPLAIN option {} {}", name, value), position);
  return false;
}

ExplainMode parse_explain(QueryCursor& cursor) {
  if (!cursor.accept("explain")) return ExplainMode::kNone;
  bool is_analyzed = cursor.accept("analyze") || cursor.accept("analyse");
  if (!cursor.accept("verbose") && !cursor.matches_any({"select", "with", "values", "("}, 1) &&
      cursor.accept("(")) {
    for (const bool enables_analysis : cursor.parse_list(parse_explain_option)) {
      is_analyzed |= enables_analysis;
    }
    cursor.expect(")");
  }
  return is_analyzed ? ExplainMode::kAnalyze : ExplainMode::kPlan;
}

void parse_assignment(QueryCursor& cursor, std::vector<Assignment>& assignments) {
  const bool is_row = cursor.matches("(");
  const std::vector<std::string> columns =
      is_row ? parse_name_list(cursor) : std::vector{cursor.take_identifier()};
  cursor.expect("=");
  Expression value = parse_expression(cursor);
  if (!is_row) return assignments.push_back({columns[0], std::move(value)});
  if (value.kind != ExpressionKind::kRow) {
    throw_unsupported("a multiple-column assignment from anything but a row", value.position);
  }
  if (value.arguments.size() != columns.size()) {
    throw_error_at(value.position, ErrorCode::kSyntaxError,
                   "number of columns does not match number of values");
  }
  for (std::size_t index = 0; index < columns.size(); ++index) {
    assignments.push_back({columns[index], std::move(value.arguments[index])});
  }
}

void parse_set_clause(QueryCursor& cursor, Statement& statement) {
  cursor.expect("set");
  do {
    parse_assignment(cursor, statement.assignments);
  } while (cursor.accept(","));
}

void parse_conflict_clause(QueryCursor& cursor, Statement& statement) {
  ConflictClause& clause = statement.on_conflict.emplace();
  if (cursor.matches("(")) clause.key_columns = parse_name_list(cursor);
  cursor.reject_keywords({"on", "where"});
  if (cursor.accept("do", "nothing")) return;
  cursor.expect("do", "update");
  if (clause.key_columns.empty()) {
    throw_error(ErrorCode::kSyntaxError,
                "ON CONFLICT DO UPDATE requires the columns of the primary key");
  }
  parse_set_clause(cursor, statement);
  if (cursor.accept("where")) clause.update_condition = parse_expression(cursor);
}

void parse_insert(QueryCursor& cursor, Statement& statement) {
  statement.kind = RelationUse::kInsert;
  statement.target = parse_table_name(cursor);
  if (cursor.accept("as")) statement.target.alias = cursor.take_identifier();
  if (cursor.matches("(") && !cursor.matches_any({"select", "with", "values", "table", "("}, 1)) {
    statement.insert_columns = parse_name_list(cursor);
  }
  cursor.reject_keywords({"overriding"});
  if (statement.insert_columns.empty() && cursor.accept("default", "values")) {
    statement.query.kind = QueryKind::kValues;
    statement.query.rows.emplace_back();
  } else {
    statement.query = parse_query(cursor);
  }
  if (cursor.accept("on", "conflict")) parse_conflict_clause(cursor, statement);
}

void parse_update_or_delete(QueryCursor& cursor, Statement& statement, RelationUse kind) {
  statement.kind = kind;
  statement.target = parse_table_name(cursor);
  if (cursor.accept("as") || (cursor.has_identifier() && !cursor.matches("set"))) {
    statement.target.alias = cursor.take_identifier();
  }
  if (kind == RelationUse::kUpdate) parse_set_clause(cursor, statement);
  if (cursor.accept(kind == RelationUse::kUpdate ? "from" : "using")) {
    statement.query.from = cursor.parse_list(parse_from_item);
  }
  if (cursor.accept("where", "current", "of")) throw_unsupported("WHERE CURRENT OF");
  if (cursor.accept("where")) statement.query.where = parse_expression(cursor);
}

}  // namespace

Statement parse_statement(QueryCursor& cursor) {
  Statement statement{.explain_mode = parse_explain(cursor), .with = parse_with_clause(cursor)};
  cursor.reject_keywords({"merge"});
  if (cursor.accept("insert", "into")) {
    parse_insert(cursor, statement);
  } else if (cursor.accept("update")) {
    parse_update_or_delete(cursor, statement, RelationUse::kUpdate);
  } else if (cursor.accept("delete", "from")) {
    parse_update_or_delete(cursor, statement, RelationUse::kDelete);
  } else {
    statement.query = parse_query_after(cursor, std::exchange(statement.with, {}));
  }
  if (statement.kind != RelationUse::kSelect && cursor.accept("returning")) {
    statement.returning = cursor.parse_list(parse_select_item);
  }
  cursor.accept(";");
  if (cursor.peek().kind != TokenKind::kEnd) cursor.throw_syntax_error();
  return statement;
}

}  // namespace fenceline::dialect

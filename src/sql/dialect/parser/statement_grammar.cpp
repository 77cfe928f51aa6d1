#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

/// Returns whether the option turns ANALYZE on.
bool parse_explain_option(TokenStream& tokens) {
  const std::uint32_t position = tokens.get_position();
  const std::string name = tokens.take_label();
  const std::string value = tokens.matches_any({",", ")"}) ? "true" : tokens.take().text;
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

ExplainMode parse_explain(TokenStream& tokens) {
  if (!tokens.accept("explain")) return ExplainMode::kNone;
  bool is_analyzed = tokens.accept("analyze") || tokens.accept("analyse");
  if (!tokens.accept("verbose") && !tokens.matches_any({"select", "with", "values", "("}, 1) &&
      tokens.accept("(")) {
    for (const bool enables_analysis : tokens.parse_list(parse_explain_option)) {
      is_analyzed |= enables_analysis;
    }
    tokens.expect(")");
  }
  return is_analyzed ? ExplainMode::kAnalyze : ExplainMode::kPlan;
}

void parse_assignment(TokenStream& tokens, std::vector<Assignment>& assignments) {
  const bool is_row = tokens.matches("(");
  const std::vector<std::string> columns =
      is_row ? parse_name_list(tokens) : std::vector{tokens.take_name()};
  tokens.expect("=");
  Expression value = parse_expression(tokens);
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

void parse_set_clause(TokenStream& tokens, Statement& statement) {
  tokens.expect("set");
  do {
    parse_assignment(tokens, statement.assignments);
  } while (tokens.accept(","));
}

void parse_conflict_clause(TokenStream& tokens, Statement& statement) {
  ConflictClause& clause = statement.on_conflict.emplace();
  if (tokens.matches("(")) clause.key_columns = parse_name_list(tokens);
  tokens.reject_keywords({"on", "where"});
  if (tokens.accept("do", "nothing")) return;
  tokens.expect("do", "update");
  if (clause.key_columns.empty()) {
    throw_error(ErrorCode::kSyntaxError,
                "ON CONFLICT DO UPDATE requires the columns of the primary key");
  }
  parse_set_clause(tokens, statement);
  if (tokens.accept("where")) clause.update_condition = parse_expression(tokens);
}

void parse_insert(TokenStream& tokens, Statement& statement) {
  statement.kind = RelationUse::kInsert;
  statement.target = parse_table_name(tokens);
  if (tokens.accept("as")) statement.target.alias = tokens.take_name();
  if (tokens.matches("(") && !tokens.matches_any({"select", "with", "values", "table", "("}, 1)) {
    statement.insert_columns = parse_name_list(tokens);
  }
  tokens.reject_keywords({"overriding"});
  if (statement.insert_columns.empty() && tokens.accept("default", "values")) {
    statement.query.kind = QueryKind::kValues;
    statement.query.rows.emplace_back();
  } else {
    statement.query = parse_query(tokens);
  }
  if (tokens.accept("on", "conflict")) parse_conflict_clause(tokens, statement);
}

void parse_update_or_delete(TokenStream& tokens, Statement& statement, RelationUse kind) {
  statement.kind = kind;
  statement.target = parse_table_name(tokens);
  if (tokens.accept("as") || (tokens.has_name() && !tokens.matches("set"))) {
    statement.target.alias = tokens.take_name();
  }
  if (kind == RelationUse::kUpdate) parse_set_clause(tokens, statement);
  if (tokens.accept(kind == RelationUse::kUpdate ? "from" : "using")) {
    statement.query.from = tokens.parse_list(parse_from_item);
  }
  if (tokens.accept("where", "current", "of")) throw_unsupported("WHERE CURRENT OF");
  if (tokens.accept("where")) statement.query.where = parse_expression(tokens);
}

}  // namespace

Statement parse_statement(TokenStream& tokens) {
  Statement statement{.explain_mode = parse_explain(tokens), .with = parse_with_clause(tokens)};
  tokens.reject_keywords({"merge"});
  if (tokens.accept("insert", "into")) {
    parse_insert(tokens, statement);
  } else if (tokens.accept("update")) {
    parse_update_or_delete(tokens, statement, RelationUse::kUpdate);
  } else if (tokens.accept("delete", "from")) {
    parse_update_or_delete(tokens, statement, RelationUse::kDelete);
  } else {
    statement.query = parse_query_after(tokens, std::exchange(statement.with, {}));
  }
  if (statement.kind != RelationUse::kSelect && tokens.accept("returning")) {
    statement.returning = tokens.parse_list(parse_select_item);
  }
  tokens.accept(";");
  if (tokens.peek().kind != TokenKind::kEnd) tokens.throw_syntax_error();
  return statement;
}

}  // namespace fenceline::dialect

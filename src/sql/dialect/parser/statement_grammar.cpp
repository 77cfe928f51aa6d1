#include <set>

#include "common/utf8.h"
#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

/// Returns whether the option turns ANALYZE on.
bool parse_explain_option(QueryCursor& cursor) {
  const std::uint32_t position = cursor.get_byte_position();
  const std::string_view name = cursor.take_label();
  const std::string_view value = cursor.matches_any({",", ")"}) ? "true" : cursor.take_text();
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

/// `subqueries` is null where no subquery can be assigned to several columns.
void parse_assignment(QueryCursor& cursor, std::vector<Assignment>& assignments,
                      std::vector<AssignedSubquery>* subqueries) {
  const bool is_row = cursor.matches("(");
  const NameList columns = is_row ? parse_name_list(cursor)
                                  : cursor.arena.copy_range(std::array{cursor.take_identifier()});
  if (cursor.matches("["))
    throw_unsupported("an assignment to an array element", cursor.get_byte_position());
  cursor.expect("=");
  Expression value = parse_expression(cursor);
  if (!is_row) return assignments.push_back({columns[0], value});
  if (value.kind == ExpressionKind::kScalarSubquery && subqueries != nullptr) {
    const std::string_view table_name =
        cursor.arena.copy_text('\0' + std::to_string(subqueries->size()));
    for (std::size_t index = 0; index < columns.size(); ++index) {
      assignments.push_back({columns[index],
                             {ExpressionKind::kColumn,
                              value.position,
                              cursor.arena.copy_text(std::to_string(index)),
                              {},
                              table_name}});
    }
    return subqueries->push_back({table_name, value, columns.size()});
  }
  if (value.kind != ExpressionKind::kRow) {
    throw_unsupported("a multiple-column assignment from anything but a row", value.position);
  }
  if (value.arguments.size() != columns.size()) {
    throw_error_at(value.position, ErrorCode::kSyntaxError,
                   "number of columns does not match number of values");
  }
  for (std::size_t index = 0; index < columns.size(); ++index) {
    assignments.push_back({columns[index], value.arguments[index]});
  }
}

std::span<const Assignment> parse_set_clause(QueryCursor& cursor,
                                             std::vector<AssignedSubquery>* subqueries = nullptr) {
  std::vector<Assignment> assignments;
  cursor.expect("set");
  do {
    parse_assignment(cursor, assignments, subqueries);
  } while (cursor.accept(","));
  return cursor.arena.copy_range(assignments);
}

void parse_conflict_clause(QueryCursor& cursor, Statement& statement) {
  ConflictClause& clause = statement.on_conflict.emplace();
  if (cursor.accept("on", "constraint")) {
    clause.constraint_name = cursor.take_identifier();
  } else if (cursor.matches("(")) {
    clause.key_columns = parse_name_list(cursor);
  }
  cursor.reject_keywords({"where"});
  if (cursor.accept("do", "nothing")) return;
  cursor.expect("do", "update");
  if (!clause.has_target()) {
    throw_error(ErrorCode::kSyntaxError,
                "ON CONFLICT DO UPDATE requires the columns or the name of a key");
  }
  statement.assignments = parse_set_clause(cursor);
  if (cursor.accept("where")) clause.update_condition = parse_expression(cursor);
}

IdentityOverride parse_identity_override(QueryCursor& cursor) {
  if (cursor.accept("overriding", "system", "value")) return IdentityOverride::kSystemValue;
  return cursor.accept("overriding", "user", "value") ? IdentityOverride::kUserValue
                                                      : IdentityOverride::kNone;
}

void parse_insert(QueryCursor& cursor, Statement& statement) {
  statement.kind = RelationUse::kInsert;
  statement.target = parse_table_name(cursor);
  if (cursor.accept("as")) statement.target.alias = cursor.take_identifier();
  if (cursor.matches("(") && !cursor.matches_any({"select", "with", "values", "table", "("}, 1)) {
    statement.insert_columns = parse_name_list(cursor);
  }
  statement.identity_override = parse_identity_override(cursor);
  if (statement.insert_columns.empty() && cursor.accept("default", "values")) {
    statement.query.kind = QueryForm::kValues;
    statement.query.rows = cursor.arena.copy_range(std::array{ExpressionList()});
  } else {
    statement.query = parse_query(cursor);
  }
  if (cursor.accept("on", "conflict")) parse_conflict_clause(cursor, statement);
}

void parse_target(QueryCursor& cursor, Statement& statement, RelationUse kind) {
  statement.kind = kind;
  statement.target = parse_table_name(cursor);
  if (cursor.accept("as") || (cursor.has_identifier() && !cursor.matches("set"))) {
    statement.target.alias = cursor.take_identifier();
  }
}

void parse_update_or_delete(QueryCursor& cursor, Statement& statement, RelationUse kind) {
  parse_target(cursor, statement, kind);
  std::vector<AssignedSubquery> subqueries;
  if (kind == RelationUse::kUpdate) statement.assignments = parse_set_clause(cursor, &subqueries);
  statement.assigned_subqueries = cursor.arena.copy_range(subqueries);
  if (cursor.accept(kind == RelationUse::kUpdate ? "from" : "using")) {
    statement.query.from = cursor.parse_list(parse_from_item);
  }
  if (cursor.accept("where", "current", "of")) throw_unsupported("WHERE CURRENT OF");
  if (cursor.accept("where")) statement.query.where = parse_expression(cursor);
}

MergeAction parse_merge_action(QueryCursor& cursor) {
  MergeAction action;
  if (!cursor.accept("matched")) {
    cursor.expect("not", "matched");
    action.match =
        cursor.accept("by", "source") ? MergeMatch::kTargetOnly : MergeMatch::kSourceOnly;
    if (action.match == MergeMatch::kSourceOnly) cursor.accept("by", "target");
  }
  if (cursor.accept("and")) action.condition = parse_expression(cursor);
  cursor.expect("then");
  if (cursor.accept("do", "nothing")) return action;
  if (action.match != MergeMatch::kSourceOnly) {
    action.kind = RelationUse::kDelete;
    if (cursor.accept("delete")) return action;
    cursor.expect("update");
    action.kind = RelationUse::kUpdate;
    action.assignments = parse_set_clause(cursor);
    return action;
  }
  cursor.expect("insert");
  action.kind = RelationUse::kInsert;
  if (cursor.accept("default", "values")) return action;
  if (cursor.matches("(")) action.insert_columns = parse_name_list(cursor);
  action.identity_override = parse_identity_override(cursor);
  cursor.expect("values");
  action.insert_values = cursor.parse_in_parentheses(parse_expression_list);
  return action;
}

void parse_merge(QueryCursor& cursor, Statement& statement) {
  parse_target(cursor, statement, RelationUse::kMerge);
  cursor.expect("using");
  statement.query.from = cursor.arena.copy_range(std::array{parse_from_item(cursor)});
  cursor.expect("on");
  statement.query.where = parse_expression(cursor);
  cursor.expect("when");
  std::set<MergeMatch> exhausted_matches;
  std::vector<MergeAction> actions;
  do {
    const MergeAction& action = actions.emplace_back(parse_merge_action(cursor));
    if (exhausted_matches.contains(action.match)) {
      throw_error(ErrorCode::kSyntaxError,
                  "unreachable WHEN clause specified after unconditional WHEN clause");
    }
    if (!action.condition) exhausted_matches.insert(action.match);
  } while (cursor.accept("when"));
  statement.merge_actions = cursor.arena.copy_range(actions);
  cursor.reject_keywords({"returning"});
}

/// Returns the names that follow OF.
NameList parse_locking_clause(QueryCursor& cursor, RowLockClause& clause) {
  cursor.reject_keywords({"read"});
  if (cursor.accept("share")) {
    clause.mode = LockMode::kRowShare;
  } else if (cursor.accept("key", "share")) {
    clause.mode = LockMode::kAccessShare;
  } else {
    if (cursor.accept("no", "key")) clause.mode = LockMode::kExclusive;
    cursor.expect("update");
  }
  NameList names;
  if (cursor.accept("of"))
    names = cursor.parse_list([](QueryCursor& inner) { return inner.take_identifier(); });
  if (cursor.accept("nowait")) {
    clause.wait_policy = LockWaitPolicy::kFail;
  } else if (cursor.accept("skip", "locked")) {
    clause.wait_policy = LockWaitPolicy::kSkip;
  }
  cursor.reject_keywords({"for"});
  return names;
}

/// The lexer counts characters, and the errors that are thrown count bytes.
Error convert_position_to_bytes(std::string_view sql, Error error) {
  if (error.position != 0)
    error.position = static_cast<std::uint32_t>(get_prefix(sql, error.position - 1).size() + 1);
  return error;
}

}  // namespace

Expression parse_stored_expression(std::string_view sql, Arena& arena, std::size_t* nesting_depth) {
  const std::vector<Token> tokens = get_or_throw(read_tokens(sql));
  QueryCursor cursor(sql, tokens, arena);
  const Expression expression = parse_expression(cursor);
  if (cursor.peek().kind != TokenKind::kEnd) cursor.throw_syntax_error();
  if (nesting_depth != nullptr) *nesting_depth = cursor.get_max_depth();
  return expression;
}

Statement parse_statement(std::string_view sql, Arena& arena) {
  Result<std::vector<Token>> tokens = read_tokens(sql);
  if (!tokens) throw_error(convert_position_to_bytes(sql, std::move(tokens).error()));
  QueryCursor cursor(sql, *tokens, arena);
  Statement statement{.explain_mode = parse_explain(cursor), .with = parse_with_clause(cursor)};
  if (cursor.accept("merge", "into")) {
    parse_merge(cursor, statement);
  } else if (cursor.accept("insert", "into")) {
    parse_insert(cursor, statement);
  } else if (cursor.accept("update")) {
    parse_update_or_delete(cursor, statement, RelationUse::kUpdate);
  } else if (cursor.accept("delete", "from")) {
    parse_update_or_delete(cursor, statement, RelationUse::kDelete);
  } else {
    statement.query = parse_query_after(cursor, std::exchange(statement.with, {}));
    if (cursor.accept("for")) {
      statement.locked_tables = parse_locking_clause(cursor, statement.row_lock);
      parse_row_limits(cursor, statement.query);
    }
  }
  if (statement.kind != RelationUse::kSelect && cursor.accept("returning")) {
    cursor.reject_keywords({"with"});
    statement.returning = cursor.parse_list(parse_select_item);
  }
  cursor.accept(";");
  if (cursor.peek().kind != TokenKind::kEnd) cursor.throw_syntax_error();
  statement.nesting_depth = cursor.get_max_depth();
  return statement;
}

}  // namespace fenceline::dialect

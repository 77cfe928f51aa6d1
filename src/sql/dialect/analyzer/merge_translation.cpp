#include <algorithm>
#include <ranges>

#include "sql/dialect/analyzer/changed_rows.h"
#include "sql/dialect/parser/query_cursor.h"

namespace fenceline::dialect {
namespace {

/// Joins the source with the target, chooses an action for each joined row, and then computes the
/// new row of that action.
class MergeTranslator {
 public:
  MergeTranslator(const Statement& statement, Relation relation, Scope& outer)
      : statement_(statement), target_{statement.target, std::move(relation)}, outer_(outer) {}

  std::string translate_statement() {
    const std::string has_source = join_source();
    const std::string action = choose_actions(has_source);
    std::vector<ScopeColumn> columns = compute_new_rows(action);
    const std::string& row_id = rows_.row_id->value.sql;
    columns.insert(columns.begin(), *rows_.row_id);
    const std::string number = fmt::format("row_number() OVER (PARTITION BY {})", row_id);
    rows_.source_sql +=
        fmt::format(" WHERE {} IS NOT NULL QUALIFY CASE WHEN {} IS NULL THEN true ELSE {} END",
                    action, row_id, make_first_change_check(number, "MERGE"));
    if (rows_.tables[0]->is_read)
      resolve_relation(target_.item, RelationUse::kSelect, outer_.state);
    return rows_.select_columns(columns).sql;
  }

 private:
  bool has_action(MergeMatch match) const {
    return std::ranges::contains(statement_.merge_actions, match, &MergeAction::match);
  }

  /// Returns a column that is NULL where a row of the target has no source row.
  std::string join_source() {
    rows_.row_id = make_row_id(outer_.state);
    const TranslatedFrom target = bind_relation(target_.relation, target_.item, outer_.state);
    TranslatedFrom source;
    translate_from(statement_.query.from, outer_, source);
    rows_.tables = target.tables;
    append_tables(rows_.tables, source.tables);
    const TranslatedFrom marker =
        bind_source("(SELECT true)", {{"", {"", kBooleanType}}}, outer_.state);
    const bool keeps_source = has_action(MergeMatch::kSourceOnly);
    const std::string_view kind = has_action(MergeMatch::kTargetOnly)
                                      ? (keeps_source ? "FULL" : "LEFT")
                                      : (keeps_source ? "RIGHT" : "INNER");
    Scope scope = outer_.make_child(rows_.tables);
    rows_.source_sql =
        fmt::format("{} {} JOIN ({} CROSS JOIN {}){}", target.sql, kind, source.sql, marker.sql,
                    translate_condition(statement_.query.where, scope, Clause::kFrom, "ON"));
    return marker.tables[0]->columns[0].value.sql;
  }

  /// An action sees only the tables that have a row for it.
  Scope make_scope(const MergeAction& action) {
    const auto source = rows_.tables.begin() + 1;
    Scope scope =
        outer_.make_child({action.match == MergeMatch::kSourceOnly ? source : rows_.tables.begin(),
                           action.match == MergeMatch::kTargetOnly ? source : rows_.tables.end()});
    scope.clause = Clause::kRowChange;
    return scope;
  }

  /// Returns a column with the index of each row's action, or NULL if that changes nothing.
  std::string choose_actions(const std::string& has_source) {
    std::string branches;
    for (const auto& [index, action] : std::views::enumerate(statement_.merge_actions)) {
      Scope scope = make_scope(action);
      branches +=
          fmt::format(" WHEN {} IS {}NULL AND {} IS {}NULL{} THEN {}", rows_.row_id->value.sql,
                      action.match == MergeMatch::kSourceOnly ? "" : "NOT ", has_source,
                      action.match == MergeMatch::kTargetOnly ? "" : "NOT ",
                      translate_condition(action.condition, scope, Clause::kWhere, "AND"),
                      action.kind ? std::to_string(index) : "NULL");
    }
    const ScopeColumn choice{"", make_sql(kIntegerType, "CASE{} END", branches)};
    rows_.tables.push_back(std::make_shared<ScopeTable>("", std::vector{choice}, false));
    rows_.nest_source(outer_.state);
    return rows_.tables.back()->columns[0].value.sql;
  }

  std::vector<ScopeColumn> translate_new_row(const MergeAction& action) {
    Scope scope = make_scope(action);
    if (action.kind == RelationUse::kUpdate)
      return target_.apply_assignments(action.assignments, scope);
    std::vector<ScopeColumn> columns = target_.translate_defaults(outer_.state);
    for (const auto& [value, index] : std::views::zip(
             action.insert_values,
             target_.find_insert_columns(action.insert_columns, action.insert_values.size()))) {
      columns[index].value = translate_new_value(value, target_.relation.columns[index], scope);
    }
    return columns;
  }

  /// Returns the columns of the new row, and then whether there is one.
  std::vector<ScopeColumn> compute_new_rows(const std::string& choice) {
    std::vector<ScopeColumn> columns = rows_.tables[0]->columns;
    columns.push_back({"", {"false", kBooleanType}});
    for (const auto& [index, action] : std::views::enumerate(statement_.merge_actions)) {
      if (!action.kind || action.kind == RelationUse::kDelete) continue;
      std::vector<ScopeColumn> new_row = translate_new_row(action);
      new_row.push_back({"", {"true", kBooleanType}});
      for (const auto& [column, replacement] : std::views::zip(columns, new_row)) {
        column.value = make_sql(column.value.type, "CASE WHEN {} = {} THEN {} ELSE {} END", choice,
                                index, replacement.value.sql, column.value.sql);
        outer_.state.count_generated_bytes(column.value.sql.size());
      }
    }
    return columns;
  }

  const Statement& statement_;
  const ChangeTarget target_;
  Scope& outer_;
  ChangedRows rows_;
};

}  // namespace

TranslatedQuery translate_merge(const Statement& statement, Scope& outer) {
  check_nesting_depth(statement.merge_actions.size());
  std::optional<Relation> relation;
  for (const MergeAction& action : statement.merge_actions) {
    if (action.kind) relation = resolve_relation(statement.target, *action.kind, outer.state);
  }
  if (!relation) throw_unsupported("a MERGE whose only action is DO NOTHING");
  const std::string with = translate_with(statement.with, outer);
  return {with + MergeTranslator(statement, *std::move(relation), outer).translate_statement()};
}

}  // namespace fenceline::dialect

#include "sql/dialect/binder/statement_binding.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "sql/dialect/binder/binding.h"
#include "sql/dialect/binder/view_binding.h"
#include "sql/dialect/parser/grammar.h"
#include "sql/query/lexer.h"

namespace fenceline::dialect {
namespace {

void collect_items(std::span<const FromItem> from, std::vector<const FromItem*>& items) {
  for (const FromItem& item : from)
    item.kind == FromKind::kJoin ? collect_items(item.join_inputs, items) : items.push_back(&item);
}

/// Resolves the table that FOR UPDATE locks, as the target of the statement. `names` follow OF.
void resolve_locked_table(const Query& query, NameList names, RowLockClause clause,
                          Binder& binder) {
  if (query.kind != QueryForm::kSelect || query.is_distinct || binder.statement.query->is_grouped)
    throw_unsupported("a row locking clause with DISTINCT, grouping or a set operation");
  std::vector<const FromItem*> items;
  collect_items(query.from, items);
  const std::vector<const FromItem*> all_items = items;
  if (names.size() == 1) {
    std::erase_if(items, [&](const FromItem* item) {
      return (item->alias.empty() ? item->name : item->alias) != names[0];
    });
    if (items.empty()) {
      throw_error(ErrorCode::kUndefinedTable,
                  "relation \"{}\" in a row locking clause not found in FROM clause", names[0]);
    }
  }
  // The clause does not apply to a function or a WITH query.
  std::erase_if(items, [&](const FromItem* item) {
    return item->kind == FromKind::kFunction ||
           (item->kind == FromKind::kTable && item->schema.empty() &&
            std::ranges::contains(query.with.tables, item->name, &CommonTable::name));
  });
  if (names.size() > 1 || items.size() != 1 || items[0]->kind != FromKind::kTable) {
    throw_unsupported("a row locking clause on anything but one table");
  }
  resolve_relation(binder, *items[0], RelationUse::kUpdate);
  const BoundQuery& bound = *binder.statement.query;
  if (clause.wait_policy == LockWaitPolicy::kSkip && (bound.offset != nullptr || bound.keeps_ties))
    throw_unsupported("SKIP LOCKED with OFFSET or WITH TIES");
  binder.statement.locks_rows = true;
  binder.statement.row_lock = clause;
  binder.statement.locked_item_index =
      static_cast<std::size_t>(std::ranges::find(all_items, items[0]) - all_items.begin());
}

void check_result_types(const BoundStatement& statement) {
  for (const BoundOutput& output : statement.get_outputs()) {
    const DataType& type = output.expression->type;
    if (type.id == TypeId::kRecord || (type.is_array && is_catalog_type(type)))
      throw_unsupported(fmt::format("a result of type {}", type));
  }
}

/// Whether a parameter that has no type in `types` occurs more than once in `sql`.
bool repeats_untyped_parameter(std::string_view sql, std::span<const DataType> types) {
  if (sql.find('$') == sql.rfind('$')) return false;
  absl::flat_hash_set<std::size_t> numbers;
  Lexer lexer(sql);
  for (Token token = lexer.read_token(); token.kind != TokenKind::kEnd;
       token = lexer.read_token()) {
    std::size_t number = 0;
    if (token.kind != TokenKind::kParameter || !absl::SimpleAtoi(token.text.substr(1), &number))
      continue;
    const bool is_declared = number > 0 && number <= types.size() && !is_unknown(types[number - 1]);
    if (!is_declared && !numbers.insert(number).second) return true;
  }
  return false;
}

void bind_body(const Statement& syntax, Binder& binder) {
  Scope scope{binder};
  if (syntax.kind == RelationUse::kSelect) {
    binder.statement.query = bind_query(syntax.query, scope);
  } else {
    binder.statement.change = bind_change(syntax, scope);
  }
}

void infer_parameter_types(const Statement& syntax, Binder& binder) {
  binder.is_inferring_parameters = true;
  bind_body(syntax, binder);
  binder.is_inferring_parameters = false;
  binder.statement.source_count = 0;
  binder.statement.datetime_literals.clear();
}

void bind_text(std::string_view sql, const BindingContext& context, BoundStatement& bound) {
  Arena scratch;
  const Statement syntax = parse_statement(sql, scratch);
  bound.kind = syntax.kind;
  bound.explain_mode = syntax.explain_mode;
  // As in PostgreSQL, a declared precision or length has no effect.
  for (const DataType& type : context.parameter_types)
    bound.parameter_types.push_back(get_base_type(type));
  Binder binder{context, bound, scratch};
  binder.nesting_depth = syntax.nesting_depth;
  if (context.records_names)
    bound.names = binder.names = bound.arena.create_object<RecordedNames>();
  if (repeats_untyped_parameter(sql, bound.parameter_types)) infer_parameter_types(syntax, binder);
  bind_body(syntax, binder);
  if (bound.query != nullptr) {
    if (syntax.locked_tables)
      resolve_locked_table(syntax.query, *syntax.locked_tables, syntax.row_lock, binder);
    if (bound.query->column_count == 0) throw_unsupported("a result without columns");
    if (!bound.sequences.empty()) mark_row_calls(*bound.query, bound);
  }
  check_result_types(bound);
  if (bound.explain_mode == ExplainMode::kAnalyze && bound.kind != RelationUse::kSelect)
    throw_error(ErrorCode::kFeatureNotSupported, "EXPLAIN ANALYZE is supported only for SELECT");
  const auto untyped = std::ranges::find_if(bound.parameter_types, is_unknown);
  if (untyped != bound.parameter_types.end()) {
    throw_error(ErrorCode::kIndeterminateDatatype, "could not determine data type of parameter ${}",
                untyped - bound.parameter_types.begin() + 1);
  }
}

}  // namespace

Status check_query_syntax(std::string_view sql) {
  Arena arena;
  return catch_errors(sql, [&] { parse_statement(sql, arena); });
}

Result<std::shared_ptr<const BoundStatement>> bind_statement(std::string_view sql,
                                                             const BindingContext& context) {
  auto bound = std::make_shared<BoundStatement>();
  bound->text = bound->arena.copy_text(sql);
  RETURN_IF_ERROR(catch_errors(sql, [&] { bind_text(sql, context, *bound); }));
  return bound;
}

}  // namespace fenceline::dialect

#include <algorithm>
#include <ranges>

#include "sql/dialect/binder/call_effects.h"
#include "sql/dialect/check_constraints.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

using Row = std::vector<TypedSql>;

/// A condition that holds if `number` is 1, and otherwise throws kCardinalityViolation.
std::string make_first_change_check(std::string_view number) {
  const Error error{ErrorCode::kCardinalityViolation,
                    "ON CONFLICT DO UPDATE command cannot affect row a second time"};
  return fmt::format("({} = -1)", make_minimum_check({fmt::format("-{}", number)}, -1, error));
}

bool writes_sequence(Bound expression) { return has_effect(expression, EffectKind::kSequence); }

/// Prints a row change as a SELECT of the columns that `TranslatedStatement::duckdb_sql` lists.
class ChangePrinter {
 public:
  ChangePrinter(const BoundChange& change, Printer& printer) : change_(change), printer_(printer) {
    visit_sources(change.from, [&](const BoundFrom& item) { add_live_source(item.source); });
  }

  PrintedQuery print_statement() {
    const RelationUse kind = printer_.statement.kind;
    kind == RelationUse::kInsert  ? print_insert()
    : kind == RelationUse::kMerge ? print_merge()
                                  : print_update_or_delete();
    compute_generated_columns();
    if (!change_.conflict_columns.empty()) {
      resolve_conflicts(*change_.on_conflict);
      // Clients match the returned rows to the proposed ones by position, and the join reorders
      // them.
      if (change_.returning.empty()) row_number_.clear();
      if (std::ranges::any_of(change_.returning, writes_sequence, &BoundOutput::expression))
        restore_proposed_order();
    }
    Row returned;
    if (!change_.returning.empty()) {
      // RETURNING reads the result of an inner query, so that a volatile value is computed once.
      nest_source();
      if (kind != RelationUse::kDelete) printer_.sources[change_.new_source].columns = new_row_;
      for (const BoundOutput& output : change_.returning)
        returned.push_back(print_expression(output.expression, printer_));
    }
    Row columns = row_id_;
    columns.insert(columns.end(), new_row_.begin(), new_row_.end());
    columns.insert(columns.end(), returned.begin(), returned.end());
    std::string sql = select_columns(std::move(columns)).sql;
    if (!row_number_.empty()) sql += " ORDER BY " + row_number_[0].sql;
    return {std::move(sql), std::move(returned)};
  }

 private:
  void add_live_source(SourceId source) { live_rows_.push_back(&printer_.sources[source].columns); }
  const Row& get_stored_row() const { return printer_.sources[change_.target->source].columns; }

  PrintedQuery select_columns(Row columns) const {
    return {fmt::format("SELECT {} FROM {}", format_select_list(columns), source_sql_),
            std::move(columns)};
  }

  /// Moves the source into an inner query, which computes each column of `live_rows_` once.
  void nest_source() {
    Row columns;
    for (const Row* row : live_rows_) columns.insert(columns.end(), row->begin(), row->end());
    const PrintedSource source = make_source(select_columns(std::move(columns)), printer_);
    auto nested = source.columns.begin();
    for (Row* row : live_rows_) {
      for (TypedSql& column : *row) column = *nested++;
    }
    source_sql_ = source.sql;
  }

  /// Gives each value the representation of its column: a numeric may have become a decimal.
  Row print_new_row(const BoundAction& action) {
    Row row;
    for (const Bound value : action.new_row)
      row.push_back(convert(print_expression(value, printer_), value->type));
    return row;
  }

  void compute_generated_columns() {
    if (change_.generated_values.empty()) return;
    nest_source();
    printer_.sources[change_.new_source].columns = new_row_;
    for (const auto& [index, value] : change_.generated_values)
      new_row_[index] = convert(print_expression(value, printer_), value->type);
  }

  /// Returns the scan of the target, and sets `row_id_`.
  std::string print_target() {
    std::string sql = print_from({&change_.target, 1}, printer_);
    add_live_source(change_.target->source);
    row_id_ = {make_sql(kBigintType, "{}.rowid", printer_.sources[change_.target->source].alias)};
    return sql;
  }

  void print_insert() {
    const BoundFrom& item = *change_.from[0];
    PrintedSource& source = printer_.sources[item.source];
    const bool is_order_used = change_.on_conflict || !change_.returning.empty() ||
                               std::ranges::any_of(change_.actions[0].new_row, [](Bound value) {
                                 return value->flags.is_volatile;
                               });
    source = make_source(print_query(*item.subquery, printer_,
                                     is_order_used ? QueryUse::kRows : QueryUse::kUnorderedRows),
                         printer_);
    source_sql_ = std::move(source.sql);
    // The join that implements a subquery reorders the rows.
    if (std::ranges::any_of(change_.returning, [](const BoundOutput& output) {
          return output.expression->flags.has_subquery;
        }))
      row_number_ = {{"row_number() OVER ()", kBigintType}};
    new_row_ = print_new_row(change_.actions[0]);
    source.columns.clear();
  }

  /// Evaluates the subquery of `SET (a, b) = (SELECT ...)` once for each row.
  void print_assigned_subquery(const BoundFrom& item) {
    const std::size_t first_rank = printer_.sequence_calls.size();
    printer_.is_in_subquery = true;
    const PrintedSource result = make_source(print_query(*item.subquery, printer_), printer_);
    printer_.is_in_subquery = false;
    defer_sequence_calls(item.source, first_rank, printer_);
    std::vector<std::string> members;
    for (const TypedSql& field : result.columns)
      members.push_back(fmt::format("f{} := {}", members.size(), field.sql));
    Row& fields = printer_.sources[item.source].columns;
    fields = {make_sql(kTextType, "(SELECT struct_pack({}) FROM {})", fmt::join(members, ", "),
                       result.sql)};
    add_live_source(item.source);
    nest_source();
    const std::string packed = std::exchange(fields, {})[0].sql;
    for (const TypedSql& field : result.columns) {
      fields.push_back(make_duckdb_cast(
          fmt::format("struct_extract({}, 'f{}')", packed, fields.size()), field.type));
    }
  }

  void print_update_or_delete() {
    source_sql_ = print_target();
    if (!change_.from.empty())
      source_sql_ += ", " + print_from(change_.from, printer_, change_.where);
    source_sql_ += print_condition("WHERE", change_.where, printer_);
    if (!change_.from.empty()) {
      // The writer skips repetitions too, but this spares the later steps a copy for each match.
      // DuckDB moves no filter below the projection of a volatile value.
      choice_ = {make_sql(kBooleanType, "pg_is_first_match({})", row_id_[0].sql)};
      nest_source();
      source_sql_ += " WHERE " + std::exchange(choice_, {})[0].sql;
    }
    for (const BoundFrom* item : change_.assigned_subqueries) print_assigned_subquery(*item);
    new_row_ = print_new_row(change_.actions[0]);
  }

  /// Returns the columns of `row` that ON CONFLICT compares, with commas between them.
  std::string format_key(const Row& row) const {
    std::vector<std::string_view> key;
    for (const std::size_t index : change_.conflict_columns) key.emplace_back(row[index].sql);
    return fmt::format("{}", fmt::join(key, ", "));
  }

  /// Returns a condition with which the scan of the target can prune by its column `index`.
  std::string restrict_to_proposed_values(std::size_t index) {
    const Bound value = change_.actions[0].new_row[index];
    const auto& rows = change_.from[0]->subquery->rows;
    if (value->kind != BoundKind::kColumn || rows.empty()) return "";
    std::vector<std::string> constants;
    for (const std::span<const Bound> row : rows) {
      if (row[value->index]->flags.is_variable) return "";
      constants.push_back(print_expression(row[value->index], printer_).sql);
    }
    return fmt::format(" AND {} IN ({})", get_stored_row()[index].sql, fmt::join(constants, ", "));
  }

  /// Returns a WHERE clause that fails for a proposed row that violates NOT NULL or CHECK. A row
  /// that conflicts does not reach the check of the written rows.
  std::string print_row_checks() {
    const std::optional<TableDependency>& table = change_.target->relation->table;
    if (!table) return "";
    std::string branches;
    for (const auto& [column, value] : std::views::zip(table->definition->columns, new_row_)) {
      if (column.is_nullable) continue;
      const TypedSql is_present = make_duckdb_cast(value.sql + " IS NOT NULL", kBigintType);
      const Error error{
          ErrorCode::kNotNullViolation,
          fmt::format("null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                      column.name, table->name.name)};
      branches += fmt::format(
          " WHEN {} = 0 THEN false",
          make_minimum_check(is_present, 1,
                             add_subject(std::unexpected(error), {.column = column.name}).error()));
    }
    printer_.sources[change_.excluded_source].columns = new_row_;
    for (const auto& [check, condition] : std::views::zip(
             list_row_checks(table->name.name, *table->definition), change_.proposed_row_checks)) {
      const TypedSql holds =
          make_duckdb_cast(print_expression(condition, printer_).sql, kBigintType);
      branches += fmt::format(" WHEN {} = 0 THEN false", make_minimum_check(holds, 1, check.error));
    }
    return branches.empty() ? "" : fmt::format(" WHERE CASE{} ELSE true END", branches);
  }

  /// Returns the number of `new_row_` among those with its key, in the order of the proposed rows.
  std::string print_number_in_key() const {
    std::string has_null = "false";
    for (const std::size_t index : change_.conflict_columns) {
      if (!change_.target->relation->columns[index].is_in_primary_key)
        has_null += fmt::format(" OR {} IS NULL", new_row_[index].sql);
    }
    return fmt::format(
        "CASE WHEN {} THEN 1 ELSE row_number() OVER (PARTITION BY {} ORDER BY {}) END", has_null,
        format_key(new_row_), row_number_[0].sql);
  }

  /// Joins the proposed rows with the stored ones. If one appears later, the statement restarts.
  /// Returns the number of each row among those with its key, in the order of their insertion.
  std::string join_proposed_rows() {
    row_number_ = {{"row_number() OVER ()", kBigintType}};
    nest_source();
    choice_ = {{print_number_in_key(), kBigintType}};
    source_sql_ += print_row_checks();
    nest_source();
    source_sql_ += fmt::format(" LEFT JOIN {} ON true", print_target());
    for (const std::size_t index : change_.conflict_columns) {
      source_sql_ += fmt::format(" AND {} = {}{}", get_stored_row()[index].sql, new_row_[index].sql,
                                 restrict_to_proposed_values(index));
    }
    // DuckDB moves no filter below the projection of a volatile value.
    row_id_ = {make_sql(kBigintType, "pg_record_conflict({})", row_id_[0].sql)};
    nest_source();
    printer_.sources[change_.excluded_source].columns = new_row_;
    return std::exchange(choice_, {})[0].sql;
  }

  /// Whether DO UPDATE can give a row another value of the key that ON CONFLICT compares.
  bool may_change_key(const BoundAction& action) const {
    return std::ranges::any_of(change_.conflict_columns, [&](std::size_t index) {
      const Bound value = action.new_row[index];
      return value->kind != BoundKind::kColumn || value->index != index ||
             (value->source != change_.target->source && value->source != change_.excluded_source);
    });
  }

  std::string print_is_new() const { return fmt::format("{} IS NULL", row_id_[0].sql); }

  /// Keeps the rows whose `number` is positive. Those above 1 lose their stored row, which has left
  /// their key unless `check_inserted_keys` fails.
  void unmatch_later_rows(std::string number) {
    choice_ = {{std::move(number), kBigintType}};
    nest_source();
    number = std::exchange(choice_, {})[0].sql;
    source_sql_ += fmt::format(" WHERE {} >= 1", number);
    for (Row* row : {&row_id_, &printer_.sources[change_.target->source].columns}) {
      for (TypedSql& column : *row)
        column = make_sql(column.type, "CASE WHEN {} = 1 THEN {} END", number, column.sql);
    }
    nest_source();
    printer_.sources[change_.excluded_source].columns = new_row_;
  }

  /// Undoes the reordering by the join and the windows of ON CONFLICT, for later sequence calls.
  void restore_proposed_order() {
    if (std::exchange(has_proposed_order_, true)) return;
    nest_source();
    source_sql_ += " ORDER BY " + row_number_[0].sql;
    nest_source();
    printer_.sources[change_.excluded_source].columns = new_row_;
  }

  /// Fails for a proposed row whose key is that of a row which an earlier one has written.
  void check_inserted_keys() {
    has_proposed_order_ = false;
    nest_source();
    source_sql_ +=
        " QUALIFY " + make_first_change_check(fmt::format("CASE WHEN {} THEN {} ELSE 1 END",
                                                          print_is_new(), print_number_in_key()));
  }

  /// Replaces each proposed row that has a conflict by the result of the DO UPDATE `action`.
  void apply_conflict_update(const BoundAction& action) {
    const auto print_column = [&](std::size_t index) {
      const Bound value = action.new_row[index];
      return make_sql(new_row_[index].type, "CASE WHEN {} THEN {} ELSE {} END", print_is_new(),
                      new_row_[index].sql,
                      convert(print_expression(value, printer_), value->type).sql);
    };
    // The join that implements a subquery reorders the rows, so it precedes their sort.
    const bool needs_order = std::ranges::any_of(action.new_row, writes_sequence);
    const auto precedes_sort = [&](Bound value) {
      return needs_order && value->flags.has_subquery && !value->flags.is_volatile;
    };
    Row early_columns;
    for (const auto& [index, value] : std::views::enumerate(action.new_row)) {
      if (precedes_sort(value)) early_columns.push_back(print_column(index));
    }
    live_rows_.push_back(&early_columns);
    if (needs_order) restore_proposed_order();
    live_rows_.pop_back();
    auto early_column = early_columns.begin();
    for (const auto& [index, value] : std::views::enumerate(action.new_row))
      new_row_[index] = precedes_sort(value) ? *early_column++ : print_column(index);
  }

  void resolve_conflicts(const BoundAction& action) {
    std::string number = join_proposed_rows();
    if (!action.kind) {
      source_sql_ += fmt::format(" WHERE {} AND {} = 1", print_is_new(), number);
      return row_id_.clear();
    }
    if (action.condition != nullptr) {
      // Among the rows with one key, those before the first that passes it change nothing.
      number = fmt::format(
          "({0} + 1 - min(CASE WHEN {1} THEN {0} WHEN {2} THEN {0} END) OVER (PARTITION BY {3}))",
          number, print_is_new(), print_expression(action.condition, printer_).sql,
          format_key(new_row_));
    }
    // The general form needs a second window over all rows.
    const bool changes_key = may_change_key(action);
    if (changes_key) {
      unmatch_later_rows(std::move(number));
    } else {
      source_sql_ += fmt::format(" {} {}", action.condition != nullptr ? "QUALIFY" : "WHERE",
                                 make_first_change_check(number));
    }
    apply_conflict_update(action);
    compute_generated_columns();
    if (changes_key) check_inserted_keys();
  }

  /// Returns whether `term` reads the source of MERGE, and whether it reads the target.
  std::pair<bool, bool> find_read_inputs(Bound term) const {
    std::pair<bool, bool> inputs;
    visit_columns(*term, [&](Bound column) {
      (column->source == change_.target->source ? inputs.second : inputs.first) = true;
    });
    return inputs;
  }

  /// An outer join of DuckDB accepts a subquery in a term that filters an input without unmatched
  /// rows, or if each other term compares a value of one input with a value of the other. So the
  /// terms on one input become a comparison with `has_source` or `has_target`, which are true.
  std::string print_merge_condition(std::string_view has_source, bool keeps_source,
                                    bool keeps_target) {
    const auto is_join_term = [&](Bound term) {
      const auto [reads_source, reads_target] = find_read_inputs(term);
      return reads_source == reads_target || (reads_source ? keeps_source : keeps_target);
    };
    const std::span<const Bound> terms = get_conjuncts(change_.where);
    if (!keeps_source && !keeps_target) return print_condition("ON", change_.where, printer_);
    const bool has_subquery = std::ranges::any_of(
        terms, [&](Bound term) { return term->flags.has_subquery && is_join_term(term); });
    const std::string has_target = fmt::format("({} IS NOT NULL)", row_id_[0].sql);
    std::string sql;
    std::string source_terms;
    std::string target_terms;
    for (const Bound term : terms) {
      const auto [reads_source, reads_target] = find_read_inputs(term);
      std::string& destination =
          !has_subquery || !is_join_term(term) || (reads_source && reads_target) ? sql
          : reads_target                                                         ? target_terms
                                                                                 : source_terms;
      destination += " AND " + print_join_term(term, has_subquery, printer_).sql;
    }
    if (!source_terms.empty())
      sql += fmt::format(" AND ({}{}) = {}", has_source, source_terms, has_target);
    if (!target_terms.empty())
      sql += fmt::format(" AND ({}{}) = {}", has_target, target_terms, has_source);
    return " ON" + sql.substr(std::string_view(" AND").size());
  }

  /// Joins the source with the target, and sets `choice_` to the index of each row's action, or to
  /// NULL if that changes nothing.
  void choose_merge_actions() {
    const auto has_action = [&](MergeMatch match) {
      return std::ranges::contains(change_.actions, match, &BoundAction::match);
    };
    const bool keeps_source = has_action(MergeMatch::kSourceOnly);
    const std::string_view kind = has_action(MergeMatch::kTargetOnly)
                                      ? (keeps_source ? "FULL" : "LEFT")
                                      : (keeps_source ? "RIGHT" : "INNER");
    const std::string target = print_target();
    const std::string source = print_from(change_.from, printer_);
    // Its column is NULL where a row of the target has no source row.
    const PrintedSource marker = make_source({"SELECT true", {{"", kBooleanType}}}, printer_);
    source_sql_ = fmt::format("{} {} JOIN ({} CROSS JOIN {}){}", target, kind, source, marker.sql,
                              print_merge_condition(marker.columns[0].sql, keeps_source,
                                                    has_action(MergeMatch::kTargetOnly)));
    std::string branches;
    for (const auto& [index, action] : std::views::enumerate(change_.actions)) {
      branches +=
          fmt::format(" WHEN {} IS {}NULL AND {} IS {}NULL{} THEN {}", row_id_[0].sql,
                      action.match == MergeMatch::kSourceOnly ? "" : "NOT ", marker.columns[0].sql,
                      action.match == MergeMatch::kTargetOnly ? "" : "NOT ",
                      print_condition("AND", action.condition, printer_),
                      action.kind ? std::to_string(index) : "NULL");
    }
    choice_ = {make_sql(kIntegerType, "CASE{} END", branches)};
    nest_source();
  }

  void print_merge() {
    choose_merge_actions();
    const std::string& choice = choice_[0].sql;
    // The last column says whether there is a new row.
    new_row_ = get_stored_row();
    new_row_.push_back({"false", kBooleanType});
    for (const auto& [index, action] : std::views::enumerate(change_.actions)) {
      if (action.new_row.empty()) continue;
      Row replacements = print_new_row(action);
      replacements.push_back({"true", kBooleanType});
      for (const auto& [column, replacement] : std::views::zip(new_row_, replacements)) {
        column = make_sql(column.type, "CASE WHEN {} = {} THEN {} ELSE {} END", choice, index,
                          replacement.sql, column.sql);
        printer_.count_printed_bytes(column.sql.size());
      }
    }
    source_sql_ += fmt::format(" WHERE {} IS NOT NULL", choice);
  }

  const BoundChange& change_;
  Printer& printer_;
  /// From FROM on.
  std::string source_sql_;
  Row new_row_;
  /// Each of these has one column or none: the replaced row, the order of RETURNING, and the value
  /// that decides what happens to a row.
  Row row_id_;
  Row row_number_;
  Row choice_;
  bool has_proposed_order_ = false;
  /// The columns that later expressions can read.
  std::vector<Row*> live_rows_{&row_id_, &new_row_, &row_number_, &choice_};
};

}  // namespace

PrintedQuery print_change(const BoundChange& change, Printer& printer) {
  const std::string with = print_with(change.with, 0, printer);
  PrintedQuery result = ChangePrinter(change, printer).print_statement();
  result.sql.insert(0, with);
  return result;
}

}  // namespace fenceline::dialect

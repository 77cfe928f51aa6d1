// Prints the CPU time of parsing and binding typical statements, and of printing DuckDB's SQL.

#include <ctime>

#include "sql/dialect/statement_translation.h"

namespace fenceline {
namespace {

constexpr std::size_t kBytesPerMeasurement = 4'000'000;

Result<Relation> resolve_relation(std::string_view, std::string_view name, RelationUse) {
  using enum TypeId;
  if (name == "accounts")
    return Relation{"scan(1)", {{"id", {kBigint}, "", true}, {"name", {kText}}}};
  return Relation{"scan(0)",
                  {{"account_id", {kBigint}, "", true},
                   {"billed_on", {kDate}, "", true},
                   {"invoice_id", {kBigint}, "", true},
                   {"line_no", {kInteger}, "", true},
                   {"product_code", {kText}},
                   {"description", {kText}},
                   {"quantity", {kInteger}},
                   {"unit_price", {kNumeric, 18, 4}},
                   {"amount", {kNumeric, 18, 4}},
                   {"created_at", {kTimestamp}}}};
}

std::string make_insert(int row_count) {
  std::string sql = "INSERT INTO lines VALUES ";
  for (int row = 0; row < row_count; ++row) {
    sql += fmt::format(
        "{0}({1}, '2026-01-15', 9{1}, 3, 'API', 'Requests of {1}', 12, 0.25, {1}.5, "
        "'2026-01-15 10:00:00')",
        row == 0 ? "" : ", ", row);
  }
  return sql;
}

/// Returns microseconds for each call.
double measure_time(std::string_view sql, auto function) {
  const std::size_t call_count = kBytesPerMeasurement / sql.size();
  const std::clock_t start_time = std::clock();
  for (std::size_t call = 0; call < call_count; ++call) FENCELINE_ASSERT(function().has_value());
  return 1e6 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC /
         static_cast<double>(call_count);
}

void measure_statement(std::string_view name, const std::string& sql) {
  const BindingContext context{resolve_relation};
  const auto statement = dialect::bind_statement(sql, context).value();
  fmt::println("{:<12} {:>8} {:>10.1f} {:>14.1f} {:>10.1f}", name, statement->cost,
               measure_time(sql, [&] { return dialect::check_query_syntax(sql); }),
               measure_time(sql, [&] { return dialect::bind_statement(sql, context); }),
               measure_time(sql, [&] { return translate_statement(*statement); }));
}

}  // namespace
}  // namespace fenceline

int main() {
  using fenceline::measure_statement;
  fmt::println("Statement        Cost  Parse, us  Parse and bind  Print, us");
  measure_statement("Lookup",
                    "SELECT line_no, product_code, amount FROM lines WHERE account_id = 4711 AND "
                    "billed_on >= '2026-01-01' AND billed_on < '2026-02-01' ORDER BY line_no");
  measure_statement(
      "Join",
      "SELECT a.name, product_code, round(sum(quantity * unit_price), 2) FROM lines l "
      "JOIN accounts a ON a.id = l.account_id WHERE a.id = $1 AND billed_on BETWEEN $2 "
      "AND $3 GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10");
  measure_statement("1 row", fenceline::make_insert(1));
  measure_statement("10,000 rows", fenceline::make_insert(10'000));
}

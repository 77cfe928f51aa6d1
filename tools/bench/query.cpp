#include "bench/query.h"

#include <fmt/ranges.h>

#include <array>
#include <utility>

namespace fenceline::bench {
namespace {

/// Maps the kinds that share a statement to one of them.
QueryKind get_statement_kind(const Query& query) {
  const bool is_variant =
      query.kind == QueryKind::kUniformAccountLines || query.kind == QueryKind::kChangedPartition;
  return is_variant ? QueryKind::kAccountLines : query.kind;
}

}  // namespace

std::string_view get_kind_name(QueryKind kind) {
  static constexpr std::array kNames = {
      "account_lines", "invoice",           "monthly_totals", "uniform_account_lines",
      "report",        "changed_partition", "position"};
  return kNames[std::to_underlying(kind)];
}

std::string format_statement_name(const Query& query) {
  return fmt::format("s{}_{}", std::to_underlying(get_statement_kind(query)), query.table);
}

std::string format_statement(const Dataset& dataset, const Query& query) {
  const std::string table = dataset.get_table_name(query.table);
  switch (get_statement_kind(query)) {
    case QueryKind::kInvoice:
      return fmt::format("SELECT * FROM {} WHERE invoice_id = $1 ORDER BY line_no", table);
    case QueryKind::kMonthlyTotals:
      return fmt::format(
          "SELECT date_trunc('month', billed_on) AS month, count(*), sum(amount) FROM {} "
          "WHERE account_id = $1 AND billed_on >= $2 AND billed_on < $3 "
          "GROUP BY date_trunc('month', billed_on) ORDER BY month",
          table);
    case QueryKind::kReport:
      return fmt::format(
          "SELECT product_code, count(*), sum(quantity), sum(amount) FROM {} "
          "WHERE billed_on >= $1 AND billed_on < $2 GROUP BY product_code ORDER BY product_code",
          table);
    case QueryKind::kPosition:
      return "SELECT fenceline_replay_lsn()";
    default:
      return fmt::format(
          "SELECT * FROM {} WHERE account_id = $1 AND billed_on >= $2 AND billed_on < $3 "
          "ORDER BY billed_on, invoice_id, line_no",
          table);
  }
}

std::vector<std::string> format_parameters(const Dataset& dataset, const Query& query) {
  if (query.kind == QueryKind::kPosition) return {};
  if (query.kind == QueryKind::kInvoice) {
    return {dataset.format_key(
        dataset.get_invoice_id(query.table, query.first_partition, query.account, query.invoice))};
  }
  std::string start_date = dataset.format_start_date(query.table, query.first_partition);
  std::string end_date = dataset.format_start_date(query.table, query.end_partition);
  if (query.kind == QueryKind::kReport) return {std::move(start_date), std::move(end_date)};
  return {dataset.format_key(Dataset::get_account_id(query.account)), std::move(start_date),
          std::move(end_date)};
}

std::string describe_query(const Dataset& dataset, const Query& query) {
  return fmt::format("\"{}\" with parameters={} and min_lsn={}", format_statement(dataset, query),
                     format_parameters(dataset, query), query.min_lsn);
}

std::string compute_answer(const Dataset& dataset, const Query& query,
                           absl::FunctionRef<Generation(std::uint32_t)> get_generation) {
  std::string rows;
  for (auto partition = query.first_partition; partition < query.end_partition; ++partition) {
    const PartitionContent content{query.table, partition, get_generation(partition)};
    if (content.generation == kAbsent) continue;
    switch (query.kind) {
      case QueryKind::kInvoice:
        dataset.append_invoice_lines(content, query.account, query.invoice, rows);
        break;
      case QueryKind::kMonthlyTotals:
        dataset.append_account_total(content, query.account, rows);
        break;
      case QueryKind::kReport:
        dataset.append_product_totals(content, rows);
        break;
      default:
        dataset.append_account_lines(content, query.account, rows);
    }
  }
  return rows;
}

}  // namespace fenceline::bench

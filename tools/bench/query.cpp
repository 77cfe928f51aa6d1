#include "bench/query.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <array>
#include <ranges>
#include <utility>

namespace fenceline::bench {
namespace {

/// Maps the kinds that share a statement to one of them.
QueryKind get_statement_kind(const Query& query) {
  switch (query.kind) {
    case QueryKind::kUniformAccountLines:
    case QueryKind::kPeakAccountLines:
    case QueryKind::kCorrectedLines:
    case QueryKind::kChangedPartition:
      return QueryKind::kAccountLines;
    case QueryKind::kHistoryTotals:
      return QueryKind::kMonthlyTotals;
    default:
      return query.kind;
  }
}

/// Returns the SELECT and FROM clauses of a lookup of lines.
std::string format_line_source(const Dataset& dataset, const std::string& table) {
  if (!dataset.get_parameters().has_joined_lookups) return "SELECT * FROM " + table;
  return fmt::format(
      "SELECT l.*, a.name, upper(p.name), l.quantity * l.unit_price FROM {} l "
      "JOIN bench_accounts a USING (account_id) LEFT JOIN bench_products p USING (product_code)",
      table);
}

/// Appends to each of `lines` the further columns of a joined lookup.
std::string add_joined_columns(std::string_view lines) {
  enum Column : std::uint8_t { kAccount = 0, kProduct = 4, kAmount = 8 };
  std::string rows;
  for (const std::string_view line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
    const std::vector<std::string_view> values = absl::StrSplit(line, '\t');
    rows += fmt::format("{}\tAccount {}\tPRODUCT {}\t{}\n", line, values[kAccount],
                        absl::AsciiStrToUpper(values[kProduct]), values[kAmount]);
  }
  return rows;
}

std::string compute_latest_lines(const Dataset& dataset, const Query& query,
                                 absl::FunctionRef<Generation(std::uint32_t)> get_generation,
                                 Corrections corrections) {
  std::string rows;
  std::size_t row_count = 0;
  for (auto partition = query.end_partition; partition-- > query.first_partition;) {
    const PartitionContent content{query.table, partition, get_generation(partition)};
    if (content.generation == kAbsent || !dataset.has_rows(query.table, partition, query.account))
      continue;
    std::string month_rows;
    dataset.append_account_lines(content, query.account, month_rows, corrections);
    const std::vector<std::string_view> lines = absl::StrSplit(month_rows, '\n', absl::SkipEmpty());
    for (const std::string_view line : std::views::reverse(lines)) {
      rows.append(line).push_back('\n');
      if (++row_count == kLatestLineCount) return rows;
    }
  }
  return rows;
}

/// Returns the rows that each partition contributes, in the order of the partitions.
std::string concatenate_partition_rows(const Dataset& dataset, const Query& query,
                                       absl::FunctionRef<Generation(std::uint32_t)> get_generation,
                                       Corrections corrections) {
  std::string rows;
  for (auto partition = query.first_partition; partition < query.end_partition; ++partition) {
    const PartitionContent content{query.table, partition, get_generation(partition)};
    if (content.generation == kAbsent) continue;
    if (!query.reads_all_accounts() && !dataset.has_rows(query.table, partition, query.account))
      continue;
    switch (get_statement_kind(query)) {
      case QueryKind::kInvoice:
        dataset.append_invoice_lines(content, query.account, query.invoice, rows, corrections);
        break;
      case QueryKind::kMonthlyTotals:
        dataset.append_account_total(content, query.account, rows, corrections);
        break;
      case QueryKind::kReport:
        dataset.append_product_totals(content, query.price_margins.value_or(PriceMargins()), rows,
                                      corrections);
        break;
      case QueryKind::kExport:
        dataset.append_digest(content, rows, corrections);
        break;
      default:
        dataset.append_account_lines(content, query.account, rows, corrections);
    }
  }
  return rows;
}

}  // namespace

std::string_view get_kind_name(QueryKind kind) {
  static constexpr std::array kNames = {
      "account_lines",   "invoice",      "monthly_totals",    "uniform_account_lines",
      "report",          "latest_lines", "history_totals",    "peak_account_lines",
      "corrected_lines", "export",       "changed_partition", "position"};
  return kNames[std::to_underlying(kind)];
}

std::string format_statement_name(const Query& query) {
  return fmt::format("s{}_{}{}", std::to_underlying(get_statement_kind(query)), query.table,
                     query.price_margins ? "_price" : "");
}

std::string format_statement(const Dataset& dataset, const Query& query) {
  const std::string table = dataset.get_table_name(query.table);
  switch (get_statement_kind(query)) {
    case QueryKind::kInvoice:
      return fmt::format("{} WHERE invoice_id = $1 ORDER BY line_no",
                         format_line_source(dataset, table));
    case QueryKind::kMonthlyTotals:
      return fmt::format(
          "SELECT date_trunc('month', billed_on) AS month, count(*), sum(amount) FROM {} "
          "WHERE account_id = $1 AND billed_on >= $2 AND billed_on < $3 "
          "GROUP BY date_trunc('month', billed_on) ORDER BY month",
          table);
    case QueryKind::kReport:
      return fmt::format(
          "SELECT product_code, count(*), sum(quantity), sum(amount) FROM {} "
          "WHERE billed_on >= $1 AND billed_on < $2{} GROUP BY product_code ORDER BY product_code",
          table, query.price_margins ? " AND unit_price BETWEEN $3 AND $4" : "");
    case QueryKind::kLatestLines:
      return fmt::format(
          "{} WHERE account_id = $1 ORDER BY billed_on DESC, invoice_id DESC, line_no DESC LIMIT "
          "{}",
          format_line_source(dataset, table), kLatestLineCount);
    case QueryKind::kExport:
      return fmt::format(
          "COPY (SELECT * FROM {} WHERE billed_on >= '{}' AND billed_on < '{}') TO STDOUT", table,
          dataset.format_start_date(query.table, query.first_partition),
          dataset.format_start_date(query.table, query.end_partition));
    case QueryKind::kPosition:
      return "SELECT fenceline_replay_lsn()";
    default:
      return fmt::format(
          "{} WHERE account_id = $1 AND billed_on >= $2 AND billed_on < $3 "
          "ORDER BY billed_on, invoice_id, line_no",
          format_line_source(dataset, table));
  }
}

std::vector<std::string> format_parameters(const Dataset& dataset, const Query& query) {
  if (query.kind == QueryKind::kPosition || query.kind == QueryKind::kExport) return {};
  if (query.kind == QueryKind::kInvoice) {
    return {dataset.format_invoice_number(query.table, query.first_partition, query.account,
                                          query.invoice)};
  }
  std::string account = dataset.format_key(Dataset::get_account_id(query.account));
  if (query.kind == QueryKind::kLatestLines) return {std::move(account)};
  std::string start_date = dataset.format_start_date(query.table, query.first_partition);
  std::string end_date = dataset.format_start_date(query.table, query.end_partition);
  if (query.price_margins) {
    auto [lowest_price, highest_price] = Dataset::format_price_bounds(*query.price_margins);
    return {std::move(start_date), std::move(end_date), std::move(lowest_price),
            std::move(highest_price)};
  }
  if (query.kind == QueryKind::kReport) return {std::move(start_date), std::move(end_date)};
  return {std::move(account), std::move(start_date), std::move(end_date)};
}

std::string describe_query(const Dataset& dataset, const Query& query) {
  return fmt::format("\"{}\" with parameters={} and min_lsn={}", format_statement(dataset, query),
                     format_parameters(dataset, query), query.min_lsn);
}

std::string compute_answer(const Dataset& dataset, const Query& query,
                           absl::FunctionRef<Generation(std::uint32_t)> get_generation,
                           Corrections corrections) {
  std::string rows = query.kind == QueryKind::kLatestLines
                         ? compute_latest_lines(dataset, query, get_generation, corrections)
                         : concatenate_partition_rows(dataset, query, get_generation, corrections);
  const bool has_lines =
      get_statement_kind(query) != QueryKind::kMonthlyTotals && !query.reads_all_accounts();
  if (has_lines && dataset.get_parameters().has_joined_lookups) return add_joined_columns(rows);
  return rows;
}

}  // namespace fenceline::bench

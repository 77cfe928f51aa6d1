#include "bench/archive/archive_layout.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "block_storage/manifest.h"

namespace fenceline::bench {
namespace {

/// Rounds down to whole manifests or, below one, to three significant bits.
std::uint32_t round_to_size_class(std::uint64_t block_count) {
  const std::uint64_t step =
      std::clamp<std::uint64_t>(std::bit_floor(block_count) / 4, 1, kMaxManifestBlockCount);
  const std::uint64_t unit = block_count >= kMaxManifestBlockCount ? kMaxManifestBlockCount : step;
  return static_cast<std::uint32_t>(std::max<std::uint64_t>(block_count / unit * unit, 1));
}

}  // namespace

ArchiveLayout::ArchiveLayout(const DatasetParameters& dataset, const ArchiveParameters& parameters)
    : dataset_(dataset), parameters_(parameters), block_counts_(dataset.table_count) {
  const auto assign_counts = [&](std::uint64_t scale) {
    for (std::uint32_t table = 0; table < dataset.table_count; ++table) {
      block_counts_[table] = round_to_size_class(
          std::min<std::uint64_t>(scale / (table + 1), parameters.max_partition_block_count));
    }
    return std::accumulate(block_counts_.begin(), block_counts_.end(), std::uint64_t{0}) *
           dataset.month_count;
  };
  const auto scales = std::views::iota(std::uint64_t{1}, parameters.block_count + 1);
  const auto scale = std::ranges::partition_point(
      scales, [&](std::uint64_t value) { return assign_counts(value) < parameters.block_count; });
  assign_counts(scale == scales.end() ? parameters.block_count : *scale);
  block_counts_.push_back(block_counts_.back());
}

std::vector<std::uint32_t> ArchiveLayout::list_staged_tables() const {
  std::vector<std::uint32_t> tables{0, dataset_.get_daily_table() - 1, dataset_.get_daily_table()};
  tables.erase(std::ranges::unique(tables).begin(), tables.end());
  return tables;
}

std::pair<std::uint32_t, std::uint32_t> ArchiveLayout::divide_age(
    const PartitionContent& content) const {
  const std::uint32_t count = dataset_.get_partition_count(content.table);
  const std::uint32_t spacing = std::max(count / (kFullFileCount - 1), 1U);
  const std::uint32_t age = count - 1 - content.partition;
  return {age / spacing, age % spacing};
}

bool ArchiveLayout::has_invoice_numbers(const PartitionContent& content) const {
  const auto [quotient, remainder] = divide_age(content);
  return content.generation == 1 || (remainder == 0 && quotient < kFullFileCount - 1);
}

std::uint32_t ArchiveLayout::get_first_file(const PartitionContent& content) const {
  return content.generation == 1 ? kFullFileCount - 1 : divide_age(content).first % kFullFileCount;
}

std::vector<std::string> ArchiveLayout::list_invoice_lines(std::uint32_t file,
                                                           std::uint32_t account,
                                                           std::uint32_t invoice) const {
  std::string lines;
  dataset_.append_invoice_lines({0, 0, static_cast<Generation>(file)}, account, invoice, lines);
  return absl::StrSplit(lines, '\n', absl::SkipEmpty());
}

std::string ArchiveLayout::format_invoice_number(std::uint32_t file, std::uint32_t account,
                                                 std::uint32_t invoice) const {
  const std::uint64_t index = (std::uint64_t{file} << 32 | account) * kInvoicesPerAccount + invoice;
  return fmt::format("INV-{:016X}", combine_hash(dataset_.get_parameters().seed, index));
}

std::string ArchiveLayout::format_create_table(std::string_view name) const {
  return fmt::format(
      "CREATE TABLE {0} (ledger_id bigint, period date, {1}, invoice_number text, "
      "PRIMARY KEY (ledger_id, period, account_id, invoice_id, line_no)); "
      "CREATE INDEX ON {0} (invoice_number)",
      name, dataset_.format_columns());
}

std::string ArchiveLayout::format_condition(const ArchiveLookup& lookup) const {
  if (lookup.invoice) {
    return fmt::format(
        "invoice_number = '{}'",
        format_invoice_number(get_first_file(lookup.content), lookup.account, *lookup.invoice));
  }
  return fmt::format("ledger_id = {} AND period = '{}' AND account_id = '{}'", lookup.block,
                     dataset_.format_start_date(lookup.content.table, lookup.content.partition),
                     dataset_.format_key(Dataset::get_account_id(lookup.account)));
}

std::string ArchiveLayout::format_lookup(const ArchiveLookup& lookup) const {
  return fmt::format(
      "SELECT ledger_id, period, account_id, billed_on, invoice_id, line_no, product_code, "
      "description, quantity, unit_price, amount, rated_at, generation "
      "FROM {} WHERE {} ORDER BY billed_on, line_no",
      dataset_.get_table_name(lookup.content.table), format_condition(lookup));
}

std::string ArchiveLayout::compute_answer(const ArchiveLookup& lookup) const {
  const auto& [table, partition, generation] = lookup.content;
  if (generation == kAbsent) return {};
  const std::uint32_t file = select_file(get_first_file(lookup.content), lookup.block);
  std::string rows;
  for (std::uint32_t invoice = 0; invoice < kInvoicesPerAccount; ++invoice) {
    if (invoice != lookup.invoice.value_or(invoice)) continue;
    for (const std::string& line : list_invoice_lines(file, lookup.account, invoice)) {
      rows += fmt::format("{}\t{}\t{}\n", lookup.block,
                          dataset_.format_start_date(table, partition), line);
    }
  }
  return rows;
}

std::string ArchiveLayout::format_totals(std::span<const ArchiveLookup> months) const {
  const auto periods =
      months | std::views::transform([this](const ArchiveLookup& month) {
        return dataset_.format_start_date(month.content.table, month.content.partition);
      });
  const ArchiveLookup& first = months.front();
  return fmt::format(
      "SELECT period, count(*), sum(amount) FROM {} WHERE ledger_id = {} AND "
      "period IN ('{}') AND account_id = '{}' GROUP BY period ORDER BY period",
      dataset_.get_table_name(first.content.table), first.block, fmt::join(periods, "', '"),
      dataset_.format_key(Dataset::get_account_id(first.account)));
}

std::string ArchiveLayout::compute_totals(std::span<const ArchiveLookup> months) const {
  std::string rows;
  for (const auto& [content, block, account, invoice] : months) {
    const auto file = static_cast<Generation>(select_file(get_first_file(content), block));
    std::string row;
    dataset_.append_account_total({0, 0, file}, account, row, {});
    rows +=
        dataset_.format_start_date(content.table, content.partition) + row.substr(row.find('\t'));
  }
  return rows;
}

}  // namespace fenceline::bench

#include "bench/dataset.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <map>
#include <mutex>
#include <string_view>
#include <tuple>

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::year_month_day kFirstDate = 2016y / 1 / 1;
constexpr std::uint32_t kMeanLinesPerInvoice = 10;
constexpr std::uint32_t kMeanLinesPerAccount = kMeanLinesPerInvoice * kInvoicesPerAccount;
constexpr std::uint32_t kAccountsPerLargeAccount = 500;
/// Invoice `n` of a month is billed in its `n`th period of this length.
constexpr std::uint32_t kDaysPerInvoice = 28 / kInvoicesPerAccount;
/// Money is computed in ten-thousandths, the scale of its columns.
constexpr std::uint64_t kMoneyScale = 10'000;
constexpr std::uint64_t kLowestUnitPrice = 1;
constexpr std::uint64_t kHighestUnitPrice = 500 * kMoneyScale;

struct Product {
  std::string_view code;
  std::string_view description;
};

/// Sorted by code.
constexpr auto kProducts = std::to_array<Product>({{"API", "API requests"},
                                                   {"BACKUP", "Backup storage"},
                                                   {"COMPUTE", "Compute hours"},
                                                   {"DATA", "Data transfer"},
                                                   {"LICENSE", "User licenses"},
                                                   {"SMS", "Text messages"},
                                                   {"SUPPORT", "Support hours"},
                                                   {"VOICE", "Voice minutes"}});

struct Line {
  explicit Line(std::uint64_t line_hash)
      : hash(line_hash),
        product(hash % kProducts.size()),
        quantity(1 + (hash >> 8) % 1000),
        unit_price(kLowestUnitPrice + (hash >> 32) % kHighestUnitPrice),
        amount(quantity * unit_price) {}

  std::uint64_t hash;
  std::uint64_t product;
  std::uint64_t quantity;
  std::uint64_t unit_price;
  std::uint64_t amount;
};

struct ProductTotal {
  void add_line(const Line& line) {
    ++line_count;
    quantity += line.quantity;
    amount += line.amount;
  }

  std::uint64_t line_count = 0;
  std::uint64_t quantity = 0;
  std::uint64_t amount = 0;
};

bool is_within_margins(const Line& line, PriceMargins margins) {
  return line.unit_price >= kLowestUnitPrice + margins.low &&
         line.unit_price <= kHighestUnitPrice - margins.high;
}

std::string format_date(std::chrono::year_month_day date) {
  return fmt::format(FMT_COMPILE("{}-{:02}-{:02}"), static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()));
}

std::string format_money(std::uint64_t amount) {
  return fmt::format(FMT_COMPILE("{}.{:04}"), amount / kMoneyScale, amount % kMoneyScale);
}

/// A permutation of the integers of `bit_count` bits, selected by `key`: each step is invertible.
std::uint64_t permute_bits(std::uint64_t number, int bit_count, std::uint64_t key) {
  const std::uint64_t mask = (1ULL << bit_count) - 1;
  for (int round = 0; round < 3; ++round) {
    number = (number * 0x9E3779B97F4A7C15 + key) & mask;
    number ^= number >> ((bit_count + 1) / 2);
  }
  return number;
}

/// A permutation of the integers below `count`, selected by `key`, by cycle walking.
std::uint64_t permute_index(std::uint64_t index, std::uint64_t count, std::uint64_t key) {
  do {
    index = permute_bits(index, std::bit_width(count), key);
  } while (index >= count);
  return index;
}

}  // namespace

struct Dataset::ProductSummary {
  /// Of the lines that are within any `PriceMargins`.
  std::array<ProductTotal, kProducts.size()> totals;
  /// Of the other lines, which are 2.6% of all.
  std::vector<std::uint64_t> marginal_line_hashes;
};

struct Dataset::SummaryCache {
  std::mutex mutex;
  /// By table, partition and generation. Entries are never changed or removed.
  std::map<std::tuple<std::uint32_t, std::uint32_t, Generation>, ProductSummary> summaries;
};

std::uint64_t combine_hash(std::uint64_t hash, std::uint64_t value) {
  // One step of SplitMix64.
  hash += (value + 1) * 0x9E3779B97F4A7C15;
  hash = (hash ^ (hash >> 30)) * 0xBF58476D1CE4E5B9;
  hash = (hash ^ (hash >> 27)) * 0x94D049BB133111EB;
  return hash ^ (hash >> 31);
}

Dataset::Dataset(const DatasetParameters& parameters)
    : parameters_(parameters), summary_cache_(std::make_shared<SummaryCache>()) {
  double harmonic_sum = 0;
  for (std::uint32_t rank = 1; rank <= parameters.table_count; ++rank) harmonic_sum += 1.0 / rank;
  const double largest_account_count = static_cast<double>(parameters.row_count) /
                                       parameters.month_count / kMeanLinesPerAccount / harmonic_sum;
  for (std::uint32_t rank = 1; rank <= parameters.table_count; ++rank) {
    account_counts_.push_back(std::max(1L, std::lround(largest_account_count / rank)));
  }
  account_counts_.push_back(parameters.daily_account_count);
}

std::uint32_t Dataset::get_partition_count(std::uint32_t table) const {
  return table == get_daily_table() ? parameters_.day_count : parameters_.month_count;
}

std::uint64_t Dataset::estimate_partition_row_count(std::uint32_t table) const {
  return std::uint64_t{get_account_count(table)} * kMeanLinesPerAccount;
}

std::string Dataset::get_table_name(std::uint32_t table) const {
  return table == get_daily_table() ? "daily_lines" : fmt::format("lines_{}", table + 1);
}

std::string Dataset::get_partition_name(std::uint32_t table, std::uint32_t partition) const {
  std::string name = 'p' + format_start_date(table, partition);
  std::ranges::replace(name, '-', '_');
  return table == get_daily_table() ? name : name.substr(0, name.rfind('_'));
}

std::chrono::sys_days Dataset::get_start_date(std::uint32_t table, std::uint32_t partition) const {
  if (table != get_daily_table()) return kFirstDate + std::chrono::months(partition);
  return std::chrono::sys_days(kFirstDate) + std::chrono::days(partition);
}

std::string Dataset::format_start_date(std::uint32_t table, std::uint32_t partition) const {
  return format_date(get_start_date(table, partition));
}

std::uint64_t Dataset::get_account_id(std::uint32_t account) { return 100'000 + 7ULL * account; }

std::uint64_t Dataset::get_invoice_id(std::uint32_t table, std::uint32_t partition,
                                      std::uint32_t account, std::uint32_t invoice) const {
  const std::uint64_t account_count = get_account_count(table);
  const std::uint64_t offset =
      parameters_.has_shuffled_invoice_numbers
          ? permute_index(account, account_count, combine_hash(parameters_.seed, partition))
          : account;
  std::uint64_t number = 1'000'000 + partition * account_count + offset;
  if (parameters_.has_random_invoice_numbers) number = permute_bits(number, 48, 0);
  return number * kInvoicesPerAccount + invoice;
}

std::string Dataset::format_key(std::uint64_t id) const {
  if (parameters_.key_type == "bigint") return fmt::to_string(id);
  const std::uint64_t suffix = combine_hash(parameters_.seed, id);
  if (parameters_.key_type == "text") return fmt::format("ref-{:015}-{:06x}", id, suffix >> 40);
  return fmt::format("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}", id >> 32, (id >> 16) & 0xffff,
                     id & 0xffff, suffix & 0xffff, suffix >> 16);
}

std::pair<std::string, std::string> Dataset::format_price_bounds(PriceMargins margins) {
  return {format_money(kLowestUnitPrice + margins.low),
          format_money(kHighestUnitPrice - margins.high)};
}

std::string Dataset::format_columns() const {
  return fmt::format(
      "account_id {0}, billed_on date, invoice_id {0}, line_no integer, "
      "product_code text NOT NULL, description text NOT NULL, quantity integer NOT NULL, "
      "unit_price numeric(18,4) NOT NULL, amount numeric(18,4) NOT NULL, "
      "rated_at timestamp NOT NULL, generation integer NOT NULL",
      parameters_.key_type);
}

std::string Dataset::format_create_dimensions() const {
  std::string script = fmt::format(
      "DROP TABLE IF EXISTS bench_accounts, bench_products;"
      "CREATE TABLE bench_accounts (account_id {} PRIMARY KEY, name text);"
      "CREATE TABLE bench_products (product_code text PRIMARY KEY, name text);",
      parameters_.key_type);
  for (const Product& product : kProducts)
    script +=
        fmt::format("INSERT INTO bench_products VALUES ('{0}', 'Product {0}');", product.code);
  constexpr std::uint32_t kRowsPerStatement = 10'000;
  for (std::uint32_t account = 0, end = std::ranges::max(account_counts_); account < end;
       ++account) {
    script +=
        fmt::format("{0}('{1}', 'Account {1}')",
                    account % kRowsPerStatement == 0 ? ";INSERT INTO bench_accounts VALUES " : ",",
                    format_key(get_account_id(account)));
  }
  return script;
}

std::string Dataset::format_create_table(std::uint32_t table) const {
  return fmt::format(
      "CREATE TABLE {0} ({1}, PRIMARY KEY (account_id, billed_on, invoice_id, line_no)) "
      "PARTITION BY RANGE (billed_on); CREATE INDEX {0}_invoice ON {0} (invoice_id);",
      get_table_name(table), format_columns());
}

std::string Dataset::format_add_partition(std::uint32_t table, std::uint32_t partition) const {
  return fmt::format("ADD PARTITION {} FOR VALUES FROM ('{}') TO ('{}')",
                     get_partition_name(table, partition), format_start_date(table, partition),
                     format_start_date(table, partition + 1));
}

std::uint64_t Dataset::hash_invoice(const PartitionContent& content, std::uint32_t account,
                                    std::uint32_t invoice) const {
  std::uint64_t hash = combine_hash(parameters_.seed, content.table);
  hash = combine_hash(combine_hash(hash, content.partition), content.generation);
  return combine_hash(hash, std::uint64_t{account} * kInvoicesPerAccount + invoice);
}

template <typename Visitor>
void Dataset::visit_lines(std::uint32_t account, std::uint64_t invoice_hash, Visitor visit) const {
  auto line_count = kMeanLinesPerInvoice / 2 + invoice_hash % (kMeanLinesPerInvoice + 1);
  if ((account + 1) % kAccountsPerLargeAccount == 0) line_count *= parameters_.large_account_factor;
  for (std::uint32_t line_number = 1; line_number <= line_count; ++line_number) {
    visit(line_number, Line(combine_hash(invoice_hash, line_number)));
  }
}

void Dataset::append_invoice_lines(const PartitionContent& content, std::uint32_t account,
                                   std::uint32_t invoice, std::string& output) const {
  const std::uint64_t invoice_hash = hash_invoice(content, account, invoice);
  std::chrono::sys_days billed_on = get_start_date(content.table, content.partition);
  if (content.table != get_daily_table()) {
    billed_on += std::chrono::days(invoice * kDaysPerInvoice + invoice_hash % kDaysPerInvoice);
  }
  const std::string date = format_date(billed_on);
  const std::string key_prefix =
      fmt::format(FMT_COMPILE("{}\t{}\t{}"), format_key(get_account_id(account)), date,
                  format_key(get_invoice_id(content.table, content.partition, account, invoice)));
  visit_lines(account, invoice_hash, [&](std::uint32_t line_number, const Line& line) {
    const Product& product = kProducts[line.product];
    const std::uint64_t reference = combine_hash(line.hash, 0);
    std::array<char, 256> row;
    const char* end = fmt::format_to(
        row.data(), FMT_COMPILE("{}\t{}\t{}\t{} {:016x}\t{}\t{}\t{}\t{} {:02}:{:02}:{:02}\t{}\n"),
        key_prefix, line_number, product.code, product.description, reference, line.quantity,
        format_money(line.unit_price), format_money(line.amount), date, reference % 24,
        (reference >> 16) % 60, (reference >> 32) % 60, content.generation);
    output.append(row.data(), end - row.data());
  });
}

void Dataset::append_account_lines(const PartitionContent& content, std::uint32_t account,
                                   std::string& output) const {
  for (std::uint32_t invoice = 0; invoice < kInvoicesPerAccount; ++invoice) {
    append_invoice_lines(content, account, invoice, output);
  }
}

void Dataset::append_account_total(const PartitionContent& content, std::uint32_t account,
                                   std::string& output) const {
  std::uint64_t line_count = 0;
  std::uint64_t amount = 0;
  for (std::uint32_t invoice = 0; invoice < kInvoicesPerAccount; ++invoice) {
    visit_lines(account, hash_invoice(content, account, invoice),
                [&](std::uint32_t, const Line& line) {
                  ++line_count;
                  amount += line.amount;
                });
  }
  output += fmt::format(FMT_COMPILE("{} 00:00:00+00\t{}\t{}\n"),
                        format_start_date(content.table, content.partition), line_count,
                        format_money(amount));
}

Dataset::ProductSummary Dataset::compute_product_summary(const PartitionContent& content) const {
  constexpr auto kLargestMargin = std::numeric_limits<std::uint16_t>::max();
  ProductSummary summary;
  const auto add_line = [&](std::uint32_t, const Line& line) {
    if (is_within_margins(line, {kLargestMargin, kLargestMargin})) {
      summary.totals[line.product].add_line(line);
    } else {
      summary.marginal_line_hashes.push_back(line.hash);
    }
  };
  for (std::uint32_t account = 0; account < get_account_count(content.table); ++account) {
    for (std::uint32_t invoice = 0; invoice < kInvoicesPerAccount; ++invoice) {
      visit_lines(account, hash_invoice(content, account, invoice), add_line);
    }
  }
  return summary;
}

const Dataset::ProductSummary& Dataset::get_product_summary(const PartitionContent& content) const {
  const std::tuple key(content.table, content.partition, content.generation);
  auto& summaries = summary_cache_->summaries;
  std::unique_lock lock(summary_cache_->mutex);
  if (const auto entry = summaries.find(key); entry != summaries.end()) return entry->second;
  lock.unlock();
  ProductSummary summary = compute_product_summary(content);
  lock.lock();
  return summaries.try_emplace(key, std::move(summary)).first->second;
}

void Dataset::append_product_totals(const PartitionContent& content, PriceMargins margins,
                                    std::string& output) const {
  const ProductSummary& summary = get_product_summary(content);
  auto totals = summary.totals;
  for (const std::uint64_t hash : summary.marginal_line_hashes) {
    const Line line(hash);
    if (is_within_margins(line, margins)) totals[line.product].add_line(line);
  }
  for (std::size_t product = 0; product < totals.size(); ++product) {
    const ProductTotal& total = totals[product];
    if (total.line_count == 0) continue;
    output += fmt::format("{}\t{}\t{}\t{}\n", kProducts[product].code, total.line_count,
                          total.quantity, format_money(total.amount));
  }
}

}  // namespace fenceline::bench

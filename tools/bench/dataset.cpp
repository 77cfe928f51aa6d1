#include "bench/dataset.h"

#include <absl/hash/hash.h>
#include <absl/strings/str_split.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <map>
#include <mutex>
#include <ranges>
#include <string_view>
#include <tuple>

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::year_month_day kFirstDate = 2016y / 1 / 1;
constexpr std::uint32_t kMeanLinesPerInvoice = kMeanLinesPerAccount / kInvoicesPerAccount;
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
  explicit Line(std::uint64_t line_hash, std::uint64_t added_quantity = 0)
      : hash(line_hash),
        product(hash % kProducts.size()),
        quantity(1 + (hash >> 8) % kCorrectionQuantity + added_quantity),
        unit_price(kLowestUnitPrice + (hash >> 32) % kHighestUnitPrice),
        amount(quantity * unit_price) {}

  std::uint64_t hash;
  std::uint64_t product;
  std::uint64_t quantity;
  std::uint64_t unit_price;
  std::uint64_t amount;
};

struct ProductTotal {
  /// A `multiplicity` of -1 removes the line.
  void add_line(const Line& line, int multiplicity = 1) {
    line_count += multiplicity;
    quantity += multiplicity * line.quantity;
    amount += multiplicity * line.amount;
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

// These write at `output`, and return the end. fmt's padded fields were a large part of the
// checker's CPU time; see journal/month-end-profile.md.

/// Writes the last `kDigitCount` digits of `value`.
template <int kDigitCount, unsigned kBase = 10>
char* write_digits(char* output, std::uint64_t value) {
  for (int index = kDigitCount; index-- > 0; value /= kBase)
    output[index] = "0123456789abcdef"[value % kBase];
  return output + kDigitCount;
}

char* write_money(char* output, std::uint64_t amount) {
  return write_digits<4>(fmt::format_to(output, FMT_COMPILE("{}."), amount / kMoneyScale), amount);
}

char* write_time(char* output, std::uint64_t hash, std::uint64_t microseconds) {
  output = write_digits<2>(output, hash % 24);
  for (const int shift : {16, 32}) {
    *output++ = ':';
    output = write_digits<2>(output, (hash >> shift) % 60);
  }
  if (microseconds == 0) return output;
  *output++ = '.';
  output = write_digits<6>(output, microseconds);
  while (output[-1] == '0') --output;
  return output;
}

std::string format_money(std::uint64_t amount) {
  std::array<char, 32> text;
  return {text.data(), write_money(text.data(), amount)};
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

/// Opens as many accounts in each month as the growth needs, after the expected closures.
std::vector<double> compute_opened_account_ratios(const DatasetParameters& parameters,
                                                  double closure_probability) {
  // The growth ends this long after the initial load.
  constexpr std::uint32_t kAddedMonthCount = 120;
  const std::uint32_t month_count = parameters.month_count;
  const auto get_size = [&](double month) {
    return std::pow(1 + parameters.yearly_growth, month / 12);
  };
  double total_size = 0;
  for (std::uint32_t month = 0; month < month_count; ++month) total_size += get_size(month);
  std::vector<double> ratios;
  double closed_ratio = 0;
  double closures_per_month = 0;
  for (std::uint32_t month = 0; month < month_count + kAddedMonthCount; ++month) {
    const double previous_ratio = month > 0 ? ratios.back() : 0;
    ratios.push_back(get_size(month) * month_count / total_size + closed_ratio);
    if (month + 1 >= month_count) continue;
    closures_per_month +=
        closure_probability * (ratios.back() - previous_ratio) / (month_count - 1 - month);
    closed_ratio += closures_per_month;
  }
  return ratios;
}

/// The accounts of the newest month cannot have closed, so the others close slightly more often.
double compute_closure_probability(const DatasetParameters& parameters) {
  const double fraction = parameters.closed_account_fraction;
  const std::vector<double> ratios = compute_opened_account_ratios(parameters, fraction);
  return fraction * ratios[parameters.month_count - 1] / ratios[parameters.month_count - 2];
}

bool has_correction(Corrections corrections, const PartitionContent& content, std::uint32_t account,
                    std::uint32_t invoice) {
  return std::ranges::contains(corrections,
                               Correction{content.table, content.partition, account, invoice});
}

auto select_corrections(Corrections corrections, const PartitionContent& content) {
  return corrections | std::views::filter([content](const Correction& correction) {
           return correction.table == content.table && correction.partition == content.partition;
         });
}

/// Entries are never changed or removed. Thread-safe.
template <typename Value>
class ContentCache {
 public:
  const Value& get_value(const PartitionContent& content, const auto& compute_value) {
    const std::tuple key(content.table, content.partition, content.generation);
    std::unique_lock lock(mutex_);
    if (const auto entry = values_.find(key); entry != values_.end()) return entry->second;
    lock.unlock();
    Value value = compute_value();
    lock.lock();
    return values_.try_emplace(key, std::move(value)).first->second;
  }

 private:
  std::mutex mutex_;
  std::map<std::tuple<std::uint32_t, std::uint32_t, Generation>, Value> values_;
};

}  // namespace

void RowDigest::add_rows(std::string_view rows, int multiplicity) {
  for (const std::string_view row : absl::StrSplit(rows, '\n', absl::SkipEmpty())) {
    row_count += multiplicity;
    hash_sum += multiplicity * combine_hash(absl::HashOf(row), 0);
  }
}

std::string RowDigest::format_row() const {
  return fmt::format("row_count={} hash_sum={:016x}\n", row_count, hash_sum);
}

struct Dataset::ProductSummary {
  /// Of the lines that are within any `PriceMargins`.
  std::array<ProductTotal, kProducts.size()> totals;
  /// Of the other lines, which are 2.6% of all.
  std::vector<std::uint64_t> marginal_line_hashes;
};

struct Dataset::SummaryCache {
  ContentCache<ProductSummary> product_summaries;
  ContentCache<RowDigest> digests;
};

std::uint64_t combine_hash(std::uint64_t hash, std::uint64_t value) {
  // One step of SplitMix64.
  hash += (value + 1) * 0x9E3779B97F4A7C15;
  hash = (hash ^ (hash >> 30)) * 0xBF58476D1CE4E5B9;
  hash = (hash ^ (hash >> 27)) * 0x94D049BB133111EB;
  return hash ^ (hash >> 31);
}

Dataset::Dataset(const DatasetParameters& parameters)
    : parameters_(parameters),
      closure_probability_(compute_closure_probability(parameters)),
      opened_account_ratios_(compute_opened_account_ratios(parameters, closure_probability_)),
      summary_cache_(std::make_shared<SummaryCache>()) {
  double harmonic_sum = 0;
  for (std::uint32_t rank = 1; rank <= parameters.table_count; ++rank) harmonic_sum += 1.0 / rank;
  const double largest_account_count = static_cast<double>(parameters.row_count) /
                                       parameters.month_count / kMeanLinesPerAccount / harmonic_sum;
  for (std::uint32_t rank = 1; rank <= parameters.table_count; ++rank) {
    mean_account_counts_.push_back(std::max(1L, std::lround(largest_account_count / rank)));
  }
  mean_account_counts_.push_back(parameters.daily_account_count);
}

std::uint32_t Dataset::get_partition_count(std::uint32_t table) const {
  return table == get_daily_table() ? parameters_.day_count : parameters_.month_count;
}

std::uint32_t Dataset::get_account_count(std::uint32_t table, std::uint32_t partition) const {
  if (table == get_daily_table()) return mean_account_counts_[table];
  const std::size_t month = std::min<std::size_t>(partition, opened_account_ratios_.size() - 1);
  return std::max(1L, std::lround(mean_account_counts_[table] * opened_account_ratios_[month]));
}

std::uint32_t Dataset::get_account_count(std::uint32_t table) const {
  return get_account_count(table, parameters_.month_count - 1);
}

bool Dataset::has_rows(std::uint32_t table, std::uint32_t partition, std::uint32_t account) const {
  const auto is_before_opening = [&](std::uint32_t month) {
    return account >= get_account_count(table, month);
  };
  if (is_before_opening(partition)) return false;
  if (account == 0 || table == get_daily_table()) return true;
  const std::uint64_t hash = combine_hash(combine_hash(~parameters_.seed, table), account);
  if (static_cast<double>(hash >> 32) >= closure_probability_ * 0x1p32) return true;
  const auto months = std::views::iota(0U, parameters_.month_count - 1);
  const auto first_month = std::ranges::partition_point(months, is_before_opening);
  if (first_month == months.end()) return true;
  return partition <=
         *first_month + static_cast<std::uint32_t>(hash) % (months.end() - first_month);
}

std::uint64_t Dataset::estimate_partition_row_count(std::uint32_t table) const {
  return std::uint64_t{mean_account_counts_[table]} * kMeanLinesPerAccount;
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

std::string Dataset::format_invoice_number(std::uint32_t table, std::uint32_t partition,
                                           std::uint32_t account, std::uint32_t invoice) const {
  if (!parameters_.has_text_invoice_numbers) {
    return format_key(get_invoice_id(table, partition, account, invoice));
  }
  // `combine_hash` permutes its second argument, so the numbers of a table are distinct.
  const std::uint64_t index =
      (std::uint64_t{partition} << 32 | account) * kInvoicesPerAccount + invoice;
  return fmt::format(FMT_COMPILE("INV-{:016X}"),
                     combine_hash(combine_hash(parameters_.seed, table), index));
}

std::pair<std::string, std::string> Dataset::format_price_bounds(PriceMargins margins) {
  return {format_money(kLowestUnitPrice + margins.low),
          format_money(kHighestUnitPrice - margins.high)};
}

std::string Dataset::format_columns() const {
  return fmt::format(
      "account_id {0}, billed_on date, invoice_id {1}, line_no integer, "
      "product_code text NOT NULL, description text NOT NULL, quantity integer NOT NULL, "
      "unit_price numeric(18,4) NOT NULL, amount numeric(18,4) NOT NULL, "
      "rated_at timestamp NOT NULL, generation integer NOT NULL",
      parameters_.key_type, parameters_.has_text_invoice_numbers ? "text" : parameters_.key_type);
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
  for (std::uint32_t account = 0,
                     end = std::max(get_account_count(0, std::numeric_limits<std::uint32_t>::max()),
                                    parameters_.daily_account_count);
       account < end; ++account) {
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
void Dataset::visit_lines(std::uint32_t account, std::uint64_t invoice_hash, bool is_corrected,
                          Visitor visit) const {
  auto line_count = kMeanLinesPerInvoice / 2 + invoice_hash % (kMeanLinesPerInvoice + 1);
  if ((account + 1) % kAccountsPerLargeAccount == 0) line_count *= parameters_.large_account_factor;
  for (std::uint32_t line_number = is_corrected ? 0 : 1; line_number <= line_count; ++line_number) {
    visit(line_number, Line(combine_hash(invoice_hash, line_number),
                            is_corrected && line_number == 1 ? kCorrectionQuantity : 0));
  }
}

std::size_t Dataset::count_account_lines(const PartitionContent& content,
                                         std::uint32_t account) const {
  std::size_t line_count = 0;
  for (std::uint32_t invoice = 0; invoice < kInvoicesPerAccount; ++invoice) {
    visit_lines(account, hash_invoice(content, account, invoice), /*is_corrected=*/false,
                [&](std::uint32_t, const Line&) { ++line_count; });
  }
  return line_count;
}

void Dataset::append_invoice_lines(const PartitionContent& content, std::uint32_t account,
                                   std::uint32_t invoice, std::string& output,
                                   Corrections corrections) const {
  const std::uint64_t invoice_hash = hash_invoice(content, account, invoice);
  std::chrono::sys_days billed_on = get_start_date(content.table, content.partition);
  if (content.table != get_daily_table()) {
    billed_on += std::chrono::days(invoice * kDaysPerInvoice + invoice_hash % kDaysPerInvoice);
  }
  const std::string date = format_date(billed_on);
  const std::string key_prefix =
      fmt::format(FMT_COMPILE("{}\t{}\t{}"), format_key(get_account_id(account)), date,
                  format_invoice_number(content.table, content.partition, account, invoice));
  const bool is_corrected = has_correction(corrections, content, account, invoice);
  visit_lines(
      account, invoice_hash, is_corrected, [&](std::uint32_t line_number, const Line& line) {
        const Product& product = kProducts[line.product];
        const std::uint64_t reference = combine_hash(line.hash, 0);
        std::array<char, 320> row;
        char* end = fmt::format_to(row.data(), FMT_COMPILE("{}\t{}\t{}\t{} "), key_prefix,
                                   line_number, product.code, product.description);
        end = write_digits<16, 16>(end, reference);
        end = fmt::format_to(end, FMT_COMPILE("\t{}\t"), line.quantity);
        end = write_money(end, line.unit_price);
        *end++ = '\t';
        end = write_money(end, line.amount);
        end = fmt::format_to(end, FMT_COMPILE("\t{} "), date);
        end = write_time(end, reference,
                         parameters_.has_microseconds ? combine_hash(line.hash, 1) % 1'000'000 : 0);
        end = fmt::format_to(end, FMT_COMPILE("\t{}\n"), content.generation);
        output.append(row.data(), end - row.data());
      });
}

void Dataset::append_account_lines(const PartitionContent& content, std::uint32_t account,
                                   std::string& output, Corrections corrections) const {
  for (std::uint32_t invoice = 0; invoice < kInvoicesPerAccount; ++invoice) {
    append_invoice_lines(content, account, invoice, output, corrections);
  }
}

void Dataset::append_account_total(const PartitionContent& content, std::uint32_t account,
                                   std::string& output, Corrections corrections) const {
  ProductTotal total;
  for (std::uint32_t invoice = 0; invoice < kInvoicesPerAccount; ++invoice) {
    visit_lines(account, hash_invoice(content, account, invoice),
                has_correction(corrections, content, account, invoice),
                [&](std::uint32_t, const Line& line) { total.add_line(line); });
  }
  output += fmt::format(FMT_COMPILE("{} 00:00:00+00\t{}\t{}\n"),
                        format_start_date(content.table, content.partition), total.line_count,
                        format_money(total.amount));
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
  for (std::uint32_t account = 0; account < get_account_count(content.table, content.partition);
       ++account) {
    if (!has_rows(content.table, content.partition, account)) continue;
    for (std::uint32_t invoice = 0; invoice < kInvoicesPerAccount; ++invoice) {
      visit_lines(account, hash_invoice(content, account, invoice), /*is_corrected=*/false,
                  add_line);
    }
  }
  return summary;
}

RowDigest Dataset::compute_digest(const PartitionContent& content) const {
  RowDigest digest;
  std::string rows;
  for (std::uint32_t account = 0; account < get_account_count(content.table, content.partition);
       ++account) {
    if (!has_rows(content.table, content.partition, account)) continue;
    rows.clear();
    append_account_lines(content, account, rows);
    digest.add_rows(rows);
  }
  return digest;
}

void Dataset::append_digest(const PartitionContent& content, std::string& output,
                            Corrections corrections) const {
  RowDigest digest =
      summary_cache_->digests.get_value(content, [&] { return compute_digest(content); });
  std::string old_rows;
  std::string new_rows;
  for (const Correction& correction : select_corrections(corrections, content)) {
    append_invoice_lines(content, correction.account, correction.invoice, old_rows);
    append_invoice_lines(content, correction.account, correction.invoice, new_rows,
                         {&correction, 1});
  }
  digest.add_rows(old_rows, -1);
  digest.add_rows(new_rows);
  output += digest.format_row();
}

void Dataset::append_product_totals(const PartitionContent& content, PriceMargins margins,
                                    std::string& output, Corrections corrections) const {
  const ProductSummary& summary = summary_cache_->product_summaries.get_value(
      content, [&] { return compute_product_summary(content); });
  auto totals = summary.totals;
  const auto add_line = [&](const Line& line, int multiplicity) {
    if (is_within_margins(line, margins)) totals[line.product].add_line(line, multiplicity);
  };
  for (const std::uint64_t hash : summary.marginal_line_hashes) add_line(Line(hash), 1);
  for (const Correction& correction : select_corrections(corrections, content)) {
    for (const bool is_corrected : {false, true}) {
      visit_lines(correction.account, hash_invoice(content, correction.account, correction.invoice),
                  is_corrected,
                  [&](std::uint32_t, const Line& line) { add_line(line, is_corrected ? 1 : -1); });
    }
  }
  for (std::size_t product = 0; product < totals.size(); ++product) {
    const ProductTotal& total = totals[product];
    if (total.line_count == 0) continue;
    output += fmt::format("{}\t{}\t{}\t{}\n", kProducts[product].code, total.line_count,
                          total.quantity, format_money(total.amount));
  }
}

}  // namespace fenceline::bench

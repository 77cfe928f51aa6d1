#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace fenceline::bench {

/// Everything that determines the rows.
struct DatasetParameters {
  std::uint64_t seed = 0;
  /// Tables with monthly partitions. One more table has daily partitions.
  std::uint32_t table_count = 90;
  std::uint32_t month_count = 24;
  /// The expected number of rows in all monthly tables.
  std::uint64_t row_count = 7'000'000;
  std::uint32_t day_count = 2000;
  std::uint32_t daily_account_count = 5;
  /// If true, an invoice number says nothing about its month or its account.
  bool has_random_invoice_numbers = false;
  /// If true, invoice numbers ascend by month, and within a month are unrelated to the account.
  bool has_shuffled_invoice_numbers = false;
  /// Of the account and the invoice: bigint, uuid or text.
  std::string key_type = "bigint";
  /// One account in 500 has this many times the lines of the others, beyond `row_count`.
  std::uint32_t large_account_factor = 1;
  /// If true, each lookup of lines joins them with `bench_accounts` and `bench_products`.
  bool has_joined_lookups = false;
  /// By this fraction, new accounts increase the rows of a month in each year.
  double yearly_growth = 0;
  /// These accounts have no rows after a random month from their first to the last but one.
  double closed_account_fraction = 0;
  bool has_microseconds = false;
  /// If true, invoice numbers are random text, whatever `key_type` is.
  bool has_text_invoice_numbers = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DatasetParameters, seed, table_count, month_count,
                                                row_count, day_count, daily_account_count,
                                                has_random_invoice_numbers,
                                                has_shuffled_invoice_numbers, key_type,
                                                large_account_factor, has_joined_lookups,
                                                yearly_growth, closed_account_fraction,
                                                has_microseconds, has_text_invoice_numbers)

/// Identifies the rows of a partition. The initial load has generation 0.
using Generation = std::int32_t;
inline constexpr Generation kAbsent = -1;

struct PartitionContent {
  std::uint32_t table = 0;
  std::uint32_t partition = 0;
  Generation generation = 0;
};

/// Each account has this many invoices in each partition.
inline constexpr std::uint32_t kInvoicesPerAccount = 2;
inline constexpr std::uint32_t kMeanLinesPerAccount = 20;

/// Restricts a report to the lines whose unit price is at least `low` ten-thousandths above the
/// lowest possible one, and at least `high` below the highest.
struct PriceMargins {
  std::uint16_t low = 0;
  std::uint16_t high = 0;
};

/// An invoice whose line 1 has `kCorrectionQuantity` more units, and which has a further line 0.
struct Correction {
  std::uint32_t table = 0;
  std::uint32_t partition = 0;
  std::uint32_t account = 0;
  std::uint32_t invoice = 0;

  auto operator<=>(const Correction&) const = default;
};
using Corrections = std::span<const Correction>;

/// Also the highest quantity of a line without a correction.
inline constexpr std::uint64_t kCorrectionQuantity = 1000;

/// Identifies a multiset of rows, within one process.
struct RowDigest {
  /// Each of `rows` ends with a newline. A `multiplicity` of -1 removes them.
  void add_rows(std::string_view rows, int multiplicity = 1);
  std::string format_row() const;

  std::uint64_t row_count = 0;
  std::uint64_t hash_sum = 0;
};

/// Computes every row from (seed, table, partition, generation). Tables, partitions and accounts
/// are zero-based indexes. Rows are appended in primary key order, in PostgreSQL's text format,
/// with a tab between values and a newline after each row. Thread-safe.
class Dataset {
 public:
  explicit Dataset(const DatasetParameters& parameters);

  const DatasetParameters& get_parameters() const { return parameters_; }
  /// The daily table is the last one.
  std::uint32_t get_daily_table() const { return parameters_.table_count; }
  std::uint32_t get_table_count() const { return parameters_.table_count + 1; }
  std::uint32_t get_partition_count(std::uint32_t table) const;
  /// Returns the number of accounts that were opened up to `partition`, the closed ones included.
  std::uint32_t get_account_count(std::uint32_t table, std::uint32_t partition) const;
  /// The same, up to the newest partition of the initial load.
  std::uint32_t get_account_count(std::uint32_t table) const;
  /// Account 0 has rows in every partition.
  bool has_rows(std::uint32_t table, std::uint32_t partition, std::uint32_t account) const;
  /// Returns the mean over the partitions of the initial load.
  std::uint64_t estimate_partition_row_count(std::uint32_t table) const;

  std::string get_table_name(std::uint32_t table) const;
  std::string get_partition_name(std::uint32_t table, std::uint32_t partition) const;
  /// Returns the first date of `partition`, which is the upper bound of the previous one.
  std::string format_start_date(std::uint32_t table, std::uint32_t partition) const;
  static std::uint64_t get_account_id(std::uint32_t account);
  std::uint64_t get_invoice_id(std::uint32_t table, std::uint32_t partition, std::uint32_t account,
                               std::uint32_t invoice) const;

  /// Returns an account's or an invoice's ID as a value of `key_type`, preserving their order.
  std::string format_key(std::uint64_t id) const;
  std::string format_invoice_number(std::uint32_t table, std::uint32_t partition,
                                    std::uint32_t account, std::uint32_t invoice) const;

  /// Returns the lowest and the highest unit price that `margins` allows.
  static std::pair<std::string, std::string> format_price_bounds(PriceMargins margins);

  /// Returns the column definitions of CREATE TABLE.
  std::string format_columns() const;
  /// Returns the statements that create `table` and its index, without partitions.
  std::string format_create_table(std::uint32_t table) const;
  /// Returns the statements that replace and fill `bench_accounts` and `bench_products`.
  std::string format_create_dimensions() const;
  /// Returns the clause of ALTER TABLE that adds `partition`.
  std::string format_add_partition(std::uint32_t table, std::uint32_t partition) const;

  std::size_t count_account_lines(const PartitionContent& content, std::uint32_t account) const;

  // These apply those of `corrections` that concern their rows. An `account` must have rows.
  void append_invoice_lines(const PartitionContent& content, std::uint32_t account,
                            std::uint32_t invoice, std::string& output,
                            Corrections corrections = {}) const;
  void append_account_lines(const PartitionContent& content, std::uint32_t account,
                            std::string& output, Corrections corrections = {}) const;
  /// Appends one row: the month, the account's line count and its total amount.
  void append_account_total(const PartitionContent& content, std::uint32_t account,
                            std::string& output, Corrections corrections) const;
  /// Appends one row for each product: its code, line count, total quantity and total amount.
  /// Only the first call for `content` visits all of its lines.
  void append_product_totals(const PartitionContent& content, PriceMargins margins,
                             std::string& output, Corrections corrections) const;
  /// Appends the `RowDigest` of all lines. Only the first call for `content` visits them.
  void append_digest(const PartitionContent& content, std::string& output,
                     Corrections corrections) const;

 private:
  struct ProductSummary;
  struct SummaryCache;

  ProductSummary compute_product_summary(const PartitionContent& content) const;
  RowDigest compute_digest(const PartitionContent& content) const;
  std::chrono::sys_days get_start_date(std::uint32_t table, std::uint32_t partition) const;
  std::uint64_t hash_invoice(const PartitionContent& content, std::uint32_t account,
                             std::uint32_t invoice) const;

  /// Calls `visit(line_number, line)` for each line of an invoice.
  template <typename Visitor>
  void visit_lines(std::uint32_t account, std::uint64_t invoice_hash, bool is_corrected,
                   Visitor visit) const;

  DatasetParameters parameters_;
  /// By table: the accounts with rows in a mean partition.
  std::vector<std::uint32_t> mean_account_counts_;
  /// For an account that was opened before the newest month of the initial load.
  double closure_probability_;
  /// By month: the accounts opened so far, as a multiple of the table's mean account count.
  std::vector<double> opened_account_ratios_;
  std::shared_ptr<SummaryCache> summary_cache_;
};

/// Mixes `value` into `hash`. The result is the same in every process.
std::uint64_t combine_hash(std::uint64_t hash, std::uint64_t value);

}  // namespace fenceline::bench

#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/dataset.h"

/// The profile `archive` is a valid database whose blocks are aliases of a few stored files. A file
/// holds the lines of some accounts. Its manifest adds two constant key columns: `ledger_id`, which
/// is the block's ordinal in its partition, and `period`, which is the partition's first date.
///
/// Each file also has random invoice numbers, which are indexed. A manifest maps that column in at
/// most one block of each file and table, so it is NULL elsewhere, and each number is unique.
namespace fenceline::bench {

struct ArchiveParameters {
  /// Of all monthly tables.
  std::uint64_t block_count = 62'500'000;
  std::uint32_t max_partition_block_count = 1 << 18;
  /// A partition's further blocks have few rows, but the partition map counts their full size.
  /// Their manifests would otherwise take 60 GB.
  std::uint32_t full_block_count = 64;
  /// 7,240 give 4 MB.
  std::uint32_t block_account_count = 7240;
  /// Selects `run_archive_job`, in which no merged segment covers the staged month.
  bool runs_job = false;
};

/// The files of full size. One more file has the rows of the other blocks.
inline constexpr std::uint32_t kFullFileCount = 16;
inline constexpr std::uint32_t kSmallFileAccountCount = 5;

/// One account's lines in one block, or those of one of its invoices.
struct ArchiveLookup {
  PartitionContent content;
  std::uint32_t block = 0;
  std::uint32_t account = 0;
  /// If set, the lookup has only the invoice's number. Requires a block with invoice numbers.
  std::optional<std::uint32_t> invoice;
};

/// Immutable.
class ArchiveLayout {
 public:
  ArchiveLayout(const DatasetParameters& dataset, const ArchiveParameters& parameters);

  const Dataset& get_dataset() const { return dataset_; }
  const ArchiveParameters& get_parameters() const { return parameters_; }
  /// Of each partition of `table`. It falls as 1/rank from the maximum, in a few size classes.
  std::uint32_t get_block_count(std::uint32_t table) const { return block_counts_[table]; }
  std::uint32_t count_full_blocks(std::uint32_t table) const {
    return std::min(block_counts_[table], parameters_.full_block_count);
  }

  /// The largest, the smallest and the daily table. Each has a staging table, which holds
  /// generation 1 of its last partition.
  std::vector<std::uint32_t> list_staged_tables() const;
  std::string get_staging_name(std::uint32_t table) const {
    return "staging_" + dataset_.get_table_name(table);
  }
  PartitionContent get_staged_content(std::uint32_t table) const {
    return {table, dataset_.get_partition_count(table) - 1, 1};
  }

  /// Whether the first block of `content` has invoice numbers. Up to 15 evenly spaced partitions
  /// do, among them the last, and so does the staged content.
  bool has_invoice_numbers(const PartitionContent& content) const;
  std::uint32_t get_first_file(const PartitionContent& content) const;
  std::uint32_t select_file(std::uint32_t first_file, std::uint32_t block) const {
    return block < parameters_.full_block_count ? (first_file + block) % kFullFileCount
                                                : kFullFileCount;
  }
  /// Returns the lines of one invoice in `file`, in the format of `Dataset`, without newlines.
  std::vector<std::string> list_invoice_lines(std::uint32_t file, std::uint32_t account,
                                              std::uint32_t invoice) const;
  std::string format_invoice_number(std::uint32_t file, std::uint32_t account,
                                    std::uint32_t invoice) const;

  std::string format_create_table(std::string_view name) const;
  std::string format_condition(const ArchiveLookup& lookup) const;
  std::string format_lookup(const ArchiveLookup& lookup) const;
  std::string compute_answer(const ArchiveLookup& lookup) const;
  /// These two take ascending months of one account, and give one row for each.
  std::string format_totals(std::span<const ArchiveLookup> months) const;
  std::string compute_totals(std::span<const ArchiveLookup> months) const;

 private:
  /// Returns the quotient and the remainder of the partition's age and the spacing of those with
  /// invoice numbers.
  std::pair<std::uint32_t, std::uint32_t> divide_age(const PartitionContent& content) const;

  Dataset dataset_;
  ArchiveParameters parameters_;
  std::vector<std::uint32_t> block_counts_;
};

}  // namespace fenceline::bench

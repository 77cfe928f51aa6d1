#pragma once

#include <string>
#include <vector>

#include "bench/dataset.h"

/// The profile `archive` is a valid database whose blocks are aliases of a few stored files. A file
/// holds the lines of some accounts. Its manifest adds two constant key columns: `ledger_id`, which
/// is the block's ordinal in its partition, and `period`, which is the partition's first date.
namespace fenceline::bench {

struct ArchiveParameters {
  /// Of all monthly tables.
  std::uint64_t block_count = 62'500'000;
  std::uint32_t max_partition_block_count = 2048;
  /// 7,240 give 4 MB.
  std::uint32_t block_account_count = 7240;
};

/// The number of distinct files. It is the radix of the last digit of an object key.
inline constexpr std::uint32_t kArchiveFileCount = 16;

/// One account's lines in one block.
struct ArchiveLookup {
  PartitionContent content;
  std::uint32_t block = 0;
  std::uint32_t account = 0;
};

/// Immutable.
class ArchiveLayout {
 public:
  ArchiveLayout(const DatasetParameters& dataset, const ArchiveParameters& parameters);

  const Dataset& get_dataset() const { return dataset_; }
  const ArchiveParameters& get_parameters() const { return parameters_; }
  /// Of each partition of `table`. It falls as 1/rank from the maximum, in a few size classes.
  std::uint32_t get_block_count(std::uint32_t table) const { return block_counts_[table]; }

  /// The largest, the smallest and the daily table. Each has a staging table, which holds
  /// generation 1 of its last partition.
  std::vector<std::uint32_t> list_staged_tables() const;
  std::string get_staging_name(std::uint32_t table) const {
    return "staging_" + dataset_.get_table_name(table);
  }
  PartitionContent get_staged_content(std::uint32_t table) const {
    return {table, dataset_.get_partition_count(table) - 1, 1};
  }

  /// The counter in the object ID of a block. Its last digit selects the file.
  static std::uint32_t get_block_counter(std::uint32_t block, Generation generation) {
    return block + static_cast<std::uint32_t>(generation);
  }
  /// Appends the stored columns of the lines of `account` in `file`, in the format of `Dataset`.
  void append_file_lines(std::uint32_t file, std::uint32_t account, std::string& output) const;

  std::string format_create_table(std::string_view name) const;
  std::string format_condition(const ArchiveLookup& lookup) const;
  std::string format_lookup(const ArchiveLookup& lookup) const;
  std::string compute_answer(const ArchiveLookup& lookup) const;

 private:
  Dataset dataset_;
  ArchiveParameters parameters_;
  std::vector<std::uint32_t> block_counts_;
};

}  // namespace fenceline::bench

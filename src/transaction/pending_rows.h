#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "schema/key_encoding.h"

namespace fenceline {

/// Identifies a row in every version of a table that has the same partitions.
struct RowKey {
  friend auto operator<=>(const RowKey&, const RowKey&) = default;

  std::uint32_t partition = 0;
  /// In a table without a primary key, the number of a new row within its transaction.
  EncodedKey key;
};

/// The state that a transaction gives to one key, whatever the stored state is.
struct PendingRow : RowKey {
  bool is_deletion() const { return values.empty(); }

  std::vector<Value> values;
};

using PendingRowList = std::vector<std::shared_ptr<const PendingRow>>;
using PendingRowSpan = std::span<const PendingRowList::value_type>;

inline const RowKey& get_row_key(const PendingRowList::value_type& row) { return *row; }

/// Divides the sorted `rows` into those of each partition.
std::vector<PendingRowSpan> divide_by_partition(PendingRowSpan rows);

/// The memory of rows that still exist, whoever keeps them.
using LiveRowSize = std::shared_ptr<std::atomic<std::size_t>>;

/// Returns pointers to `rows` that count towards `live_size` while they or their copies exist.
PendingRowList count_rows(PendingRowList rows, const LiveRowSize& live_size);

/// The changes of one table that a transaction has not written to blocks. A copy, as each savepoint
/// makes, takes logarithmic time.
class PendingRows {
 public:
  /// An estimate for a row's entry and its lock.
  static constexpr std::size_t kRowOverhead = 512;

  bool is_empty() const { return runs_.empty(); }
  /// An upper bound, because a replaced row can count too.
  std::size_t get_memory_size() const;

  const PendingRow* find_row(const RowKey& key) const;
  /// In the order of their keys.
  PendingRowList list_rows() const;

  /// `rows` are sorted and distinct. They replace those with the same keys.
  void add_rows(PendingRowList rows);
  /// Removes the rows of the partitions that `is_selected` accepts, and returns them in order.
  PendingRowList take_rows(absl::FunctionRef<bool(std::uint32_t)> is_selected);

 private:
  struct Run {
    PendingRowList rows;
    std::size_t memory_size = 0;
  };

  /// The oldest comes first. Each has more than twice the rows of the next.
  std::vector<std::shared_ptr<const Run>> runs_;
};

}  // namespace fenceline

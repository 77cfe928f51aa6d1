#pragma once

#include <absl/random/discrete_distribution.h>
#include <absl/random/random.h>

#include <random>
#include <vector>

#include "capacity_simulator/configuration.h"

namespace fenceline::capacity_simulator {

using Generator = std::mt19937_64;

/// Reads one account in the partitions of the ages [first_age, first_age + month_count).
struct Lookup {
  bool is_narrow() const { return month_count > 1; }

  std::size_t table_index = 0;
  /// The account's position among the keys of its table, in [0, 1).
  double key_fraction = 0;
  std::size_t first_age = 0;
  std::size_t month_count = 1;
  bool uses_index = false;
};

/// The tables and the lookups of the load generator; see docs/benchmarking.md.
class Workload {
 public:
  explicit Workload(const Configuration& configuration);

  double get_partition_bytes(std::size_t table_index) const {
    return account_counts_[table_index] * kAccountMonthBytes;
  }
  Lookup draw_lookup(Generator& generator);

 private:
  std::vector<double> account_counts_;
  /// The normalization of each table's Zipf distribution of accounts.
  std::vector<double> harmonic_sums_;
  absl::discrete_distribution<std::size_t> tables_by_popularity_;
  absl::discrete_distribution<std::size_t> tables_by_size_;
  absl::discrete_distribution<std::size_t> ages_;
};

}  // namespace fenceline::capacity_simulator

#include "capacity_simulator/workload.h"

#include <cmath>
#include <numbers>

namespace fenceline::capacity_simulator {
namespace {

constexpr double kZipfExponent = 0.99;
/// The Riemann zeta function of `kZipfExponent`.
constexpr double kZeta = -99.4235;
constexpr double kUniformShare = 0.05;
constexpr double kTotalsShare = 0.149;
constexpr double kInvoiceShare = 0.2;

absl::discrete_distribution<std::size_t> make_power_law(std::size_t count, double exponent) {
  return absl::discrete_distribution<std::size_t>(
      count, 0.5, static_cast<double>(count) + 0.5,
      [&](double rank) { return std::pow(rank, -exponent); });
}

}  // namespace

Workload::Workload(const Configuration& configuration)
    : tables_by_popularity_(make_power_law(configuration.table_count, kZipfExponent)),
      tables_by_size_(make_power_law(configuration.table_count, 1)),
      ages_(make_power_law(kMonthCount, 2)) {
  for (const double share : tables_by_size_.probabilities()) {
    const double account_count = account_counts_.emplace_back(std::max(
        1.0, std::round(share * configuration.data_bytes / kMonthCount / kAccountMonthBytes)));
    harmonic_sums_.push_back(
        std::pow(account_count + 0.5, 1 - kZipfExponent) / (1 - kZipfExponent) + kZeta);
  }
}

Lookup Workload::draw_lookup(Generator& generator) {
  const double kind = absl::Uniform(generator, 0.0, 1.0);
  const double point = absl::Uniform(generator, 0.0, 1.0);
  if (kind < kUniformShare)
    return {tables_by_size_(generator), point, absl::Uniform(generator, 0UZ, kMonthCount)};
  const std::size_t table = tables_by_popularity_(generator);
  const double rank = std::round(std::pow(
      (point * harmonic_sums_[table] - kZeta) * (1 - kZipfExponent), 1 / (1 - kZipfExponent)));
  // Multiples of the golden ratio scatter the popular accounts evenly over the keys.
  const double position = std::max(rank, 1.0) * std::numbers::phi;
  const double key_fraction = position - std::floor(position);
  if (kind < kUniformShare + kTotalsShare) return {table, key_fraction, 0, 12};
  return {table, key_fraction, ages_(generator), 1, kind > 1 - kInvoiceShare};
}

}  // namespace fenceline::capacity_simulator

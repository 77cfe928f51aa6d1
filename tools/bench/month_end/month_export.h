#pragma once

#include <random>

#include "bench/run_record.h"

namespace fenceline::bench {

/// Exports the month before the newest one of each monthly table, one table after another, and
/// passes the digest of each to the checker. Each attempt goes to a random replica.
class MonthExporter {
 public:
  /// `state` determines the months.
  MonthExporter(const ClusterAddresses& cluster, const Dataset& dataset, const DatabaseState& state,
                AnswerChecker& checker, Duration silence_timeout, std::uint64_t seed)
      : cluster_(cluster),
        dataset_(dataset),
        state_(state),
        checker_(checker),
        silence_timeout_(silence_timeout),
        random_(seed) {}

  /// Blocks until the export is complete, an error is not retryable, or `deadline` expires.
  ExportRecord export_month(Deadline deadline);

 private:
  Task<Status> export_table(std::uint32_t table, Deadline deadline, ExportRecord& record);

  const ClusterAddresses& cluster_;
  const Dataset& dataset_;
  const DatabaseState& state_;
  AnswerChecker& checker_;
  Duration silence_timeout_;
  std::mt19937_64 random_;
};

}  // namespace fenceline::bench

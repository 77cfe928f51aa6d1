#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/dataset.h"

namespace fenceline::bench {

enum class QueryKind : std::uint8_t {
  kAccountLines,
  kInvoice,
  kMonthlyTotals,
  /// As kAccountLines, with parameters that are uniform over all data.
  kUniformAccountLines,
  kReport,
  /// An account's newest `kLatestLineCount` lines. The statement names no date.
  kLatestLines,
  /// As kMonthlyTotals, for `kMonthsPerHistory` months.
  kHistoryTotals,
  /// As kAccountLines, for one of the two newest months of a uniformly chosen open account.
  kPeakAccountLines,
  /// As kAccountLines, for an account whose correction was acknowledged.
  kCorrectedLines,
  /// A COPY of one partition. Its answer is the `RowDigest` of the rows.
  kExport,
  /// As kAccountLines, on a partition whose change was just acknowledged.
  kChangedPartition,
  /// Reads the replica's log position.
  kPosition,
};

/// The kinds of the workload mix come first.
inline constexpr std::size_t kMixKindCount = 5;
inline constexpr std::uint32_t kMonthsPerTotal = 12;
inline constexpr std::uint32_t kMonthsPerHistory = 60;
inline constexpr std::size_t kLatestLineCount = 20;
/// The `end_partition` of a query that reads every partition, also those added later.
inline constexpr std::uint32_t kNoEndPartition = std::numeric_limits<std::uint32_t>::max();

struct Query {
  QueryKind kind = QueryKind::kAccountLines;
  std::uint32_t table = 0;
  /// The query reads the partitions from `first_partition` up to, not including, `end_partition`.
  std::uint32_t first_partition = 0;
  std::uint32_t end_partition = 0;
  std::uint32_t account = 0;
  std::uint32_t invoice = 0;
  /// 0 if the query does not set `fenceline.min_lsn`.
  std::uint64_t min_lsn = 0;
  /// If set, a kReport query has a predicate on the unit price.
  std::optional<PriceMargins> price_margins;

  bool reads_all_accounts() const {
    return kind == QueryKind::kReport || kind == QueryKind::kExport;
  }
  bool reads_partition(std::uint32_t partition) const {
    return partition >= first_partition && partition < end_partition;
  }
};

std::string_view get_kind_name(QueryKind kind);

/// Two queries have the same name if and only if they have the same SQL text.
std::string format_statement_name(const Query& query);
std::string format_statement(const Dataset& dataset, const Query& query);
std::vector<std::string> format_parameters(const Dataset& dataset, const Query& query);

/// Returns the statement, its parameters and `min_lsn`, for an error message.
std::string describe_query(const Dataset& dataset, const Query& query);

/// Returns the rows, in the format of `Dataset`, that answer `query` when each partition has the
/// generation that `get_generation` returns, after `corrections`. `query` must be neither of kind
/// kPosition nor have kNoEndPartition.
std::string compute_answer(const Dataset& dataset, const Query& query,
                           absl::FunctionRef<Generation(std::uint32_t)> get_generation,
                           Corrections corrections = {});

}  // namespace fenceline::bench

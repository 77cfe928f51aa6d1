#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <string_view>

#include "sql/query/query_plan.h"

namespace fenceline {

struct CopyStatement;

/// The queries that a client has described, but not executed. A driver takes the types of a binary
/// COPY from such a query of its columns.
///
/// Invariant: a binary COPY does not start while the latest such description has other types.
/// Some drivers cache it for as long as the connection lasts, and no error makes them discard it.
/// The 40001 of `DescribedTables` alone would therefore only postpone their wrong values.
class CopyDescriptions {
 public:
  void record_description(std::string_view sql, const QueryPlan& plan);
  void record_execution(std::string_view sql);

  /// `name` is the table or partition as `copy` was written, and `schema` the one that has it.
  /// `columns` are the current ones that it fills.
  /// Errors: kAdminShutdown, since only a new connection has no cached description.
  [[nodiscard]] Status check_types(const CopyStatement& copy, const TableName& name,
                                   std::string_view schema, std::span<const ResultColumn> columns);

 private:
  struct Description {
    /// As the query has written it, but always resolved for a partition.
    std::string schema;
    /// Of the table's name and the column list of the COPY that it serves.
    std::size_t target_hash = 0;
    std::size_t type_hash = 0;
    /// The value of `use_count_` at its last use.
    std::uint64_t use_number = 0;
  };

  /// By the hash of the query's text.
  absl::flat_hash_map<std::size_t, Description> descriptions_;
  std::uint64_t use_count_ = 0;
};

}  // namespace fenceline

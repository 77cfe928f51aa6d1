#pragma once

#include "sql/engine/system_views.h"

/// The view fenceline.history.
namespace fenceline {

SystemView declare_history_view();

/// Conditions that every row of the result must satisfy. The statement still checks them.
struct HistoryFilter {
  std::optional<std::string> table_name;
  std::optional<std::string> partition_name;
  std::span<const RequiredBound> bounds;
  std::span<const Value> parameters;
};

/// Returns the rows that the user may see: a superuser all, and any other user those of the
/// existing tables that it may select from. Reads only the segments within the bounds of `filter`.
Task<Result<RowBatch>> load_history_rows(const SystemView& view, const StatementContext& context,
                                         HistoryFilter filter);

}  // namespace fenceline

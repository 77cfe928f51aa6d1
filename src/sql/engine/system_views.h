#pragma once

#include <string_view>
#include <vector>

#include "sql/engine/query_engine.h"

namespace fenceline {

using ViewRows = std::vector<std::vector<Value>>;

/// A relation whose rows are computed when a statement starts.
struct SystemView {
  std::string_view schema;
  std::string_view name;
  std::vector<ResultColumn> columns;
  Task<Result<ViewRows>> (*compute_rows)(EngineServices, const StatementContext&);
};

/// Returns null if there is no such view.
const SystemView* find_system_view(const TableName& name);

}  // namespace fenceline

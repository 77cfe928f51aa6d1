#pragma once

namespace duckdb {
class DatabaseInstance;
}  // namespace duckdb

namespace fenceline::dialect {

/// DuckDB pushes no filter that can fail, such as `a.day = b.day + 7`, below a projection,
/// but it pulls such a join condition above one. Either way it joins by a cross product. This keeps
/// the condition next to its inputs. Call it after the registration of all other plan changes.
void register_join_condition_placement(duckdb::DatabaseInstance& database);

}  // namespace fenceline::dialect

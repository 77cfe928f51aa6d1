#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>

namespace fenceline {

/// Makes the text keys of `aggregate` dictionary vectors for as long as they are short and few.
/// DuckDB then hashes and compares each distinct key once, instead of once for each row.
void encode_group_keys(duckdb::LogicalAggregate& aggregate, duckdb::ClientContext& context);
void encode_group_key(duckdb::unique_ptr<duckdb::Expression>& key);

}  // namespace fenceline

#pragma once

namespace duckdb {
class Expression;
class LogicalOperator;
}  // namespace duckdb

namespace fenceline::dialect {

/// Whether `node` reports that a row uses a subquery with sequence calls.
bool is_sequence_guard(const duckdb::Expression& node);

/// Whether the result can differ if each sequence call runs for a whole chunk before the next call.
/// Disregards the reads beside a write for every row, which `SequenceCalls` refuses for several
/// rows.
bool has_interleaved_sequence_calls(duckdb::LogicalOperator& plan);

}  // namespace fenceline::dialect

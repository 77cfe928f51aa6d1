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

/// PostgreSQL makes all sequence calls for one row before those for the next. DuckDB collects all
/// rows of VALUES, of a WITH query, and of the input of a sort, a window or a correlated subquery.
/// Makes `plan` report the writes that this moves past a read; see `mark_reordered_writes`.
void report_reordered_sequence_writes(duckdb::LogicalOperator& plan);

}  // namespace fenceline::dialect

#pragma once

#include <duckdb/planner/logical_operator.hpp>
#include <functional>

/// Operators that return the rows of their input, and control the chunks in which they continue.
namespace fenceline::dialect {

/// Keeps the later filters and joins of the pipeline from buffering small chunks, which they would
/// yield after later large ones. Unlike a limit, it leaves the pipeline parallel.
duckdb::unique_ptr<duckdb::LogicalOperator> keep_chunk_order(
    duckdb::unique_ptr<duckdb::LogicalOperator> input);

/// Returns the rows of `input` in chunks of one row, on one thread. A limit in the same pipeline
/// then ends it before the operators in between have seen a further row. It also ends once
/// `is_finished` returns true, unless that is empty.
duckdb::unique_ptr<duckdb::LogicalOperator> split_into_single_rows(
    duckdb::unique_ptr<duckdb::LogicalOperator> input, std::function<bool()> is_finished);

using RowCountCallback = std::function<void(duckdb::ClientContext&)>;

/// Calls `callback` once in each execution in which `input` yields `row_count` rows, before the
/// last of them continues.
duckdb::unique_ptr<duckdb::LogicalOperator> call_at_row_count(
    duckdb::unique_ptr<duckdb::LogicalOperator> input, std::size_t row_count,
    RowCountCallback callback);

}  // namespace fenceline::dialect

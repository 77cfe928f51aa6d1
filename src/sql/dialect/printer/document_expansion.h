#pragma once

#include "sql/dialect/printer/printer.h"

/// A set-returning call in FROM that expands a string or a document of the items before it.
/// DuckDB's lateral join would store a copy of that value for each element, so the call moves into
/// a select list over those items.
namespace fenceline::dialect {

/// Whether `item` is such a call, and reads only columns of `inputs`.
bool reads_document(const BoundFrom& item, std::span<const BoundFrom* const> inputs);

/// False in a correlated query, with a locking clause, and in UPDATE and DELETE, whose join with
/// the target could then not guard the call.
bool can_move_expansion(const Printer& printer);

/// For a call that stays in a lateral join. Returns a FROM item with the rows of `input`, whose SQL
/// is `sql`, that satisfy the terms of `filter` that read only it.
std::string guard_input(const BoundFrom* input, std::string_view sql, Bound filter,
                        Printer& printer);

/// Returns a FROM item that joins the call, which is the last of `items`, with the others, whose
/// SQL is `sql`. The terms of `filters` that read only those guard the call. With
/// `keeps_unmatched_rows`, a call without rows yields NULL.
std::string expand_document(std::span<const BoundFrom* const> items, std::string_view sql,
                            std::span<const Bound> filters, bool keeps_unmatched_rows,
                            Printer& printer);

}  // namespace fenceline::dialect

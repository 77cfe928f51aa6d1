#pragma once

#include "sql/ddl/ddl_execution.h"

/// The checks of a restore that need the history or an evaluator, which `TableEditor` lacks.
namespace fenceline::ddl {

/// `table` has today's types. A type that has only the name of a dropped one can order its
/// labels differently, so it validates what depends on one. `as_of` is the position of `past`.
/// Errors: kCheckViolation.
Task<Status> check_replaced_types(const Environment& environment, const TableEditor& table,
                                  const TableState& past, const std::string& as_of);

/// Release 3 left `ColumnDefinition::rewrite_id` unchanged, so each ALTER TABLE that it committed
/// after `lsn` counts as a rewrite unless it has kept existing rows. Errors: kDatatypeMismatch.
Task<Status> check_unrecorded_rewrites(const StatementContext& context, const TableEditor& table,
                                       const TableState& past, Lsn lsn);

}  // namespace fenceline::ddl

#pragma once

#include "sql/query/statement_context.h"

namespace fenceline {

/// Returns the context from which system views and catalog functions read. It differs from
/// `context` only under REPEATABLE READ: each table that was created, dropped or redefined after
/// the snapshot is at its newest version. The other tables, which are those that the transaction
/// can read, stay at the snapshot, so their row counts agree with their rows.
/// Takes time in proportion to the number of tables.
StatementContext make_catalog_context(StatementContext context);

}  // namespace fenceline

#pragma once

#include "sql/ddl/ddl_execution.h"

namespace fenceline::ddl {

/// Precedes the move of the rows of the locked table `source` into a partition. The values that an
/// identity column of `source` has generated would repeat those of the partitioned table.
/// Errors: kObjectNotInPrerequisiteState.
Task<Status> check_unused_identities(const Environment& environment, const TableEditor& source);

}  // namespace fenceline::ddl

#pragma once

#include <map>

#include "common/identifiers.h"

/// Process-wide counts of each user's answered statements, by which `UserDivider` recognizes bulk
/// readers. Thread-safe.
namespace fenceline {

using UserStatementCounts = std::map<UserId, double>;

void count_answered_statement(UserId user);
/// Returns the counts since the last call.
UserStatementCounts take_statement_counts();

}  // namespace fenceline

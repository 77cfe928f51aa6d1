#pragma once

#include "sql/dialect/binder/bound_tree.h"

/// Finds the calls that a client makes for their effect, such as pg_advisory_lock() or setval().
/// Each must run for exactly the rows for which PostgreSQL runs it.
namespace fenceline::dialect {

enum class EffectKind : std::uint8_t { kAny, kSessionOrLock, kSequence };

/// `expression` may be null.
bool has_effect(Bound expression, EffectKind kind = EffectKind::kAny);
bool has_output_with_effect(const BoundQuery& query, EffectKind kind = EffectKind::kAny);

}  // namespace fenceline::dialect

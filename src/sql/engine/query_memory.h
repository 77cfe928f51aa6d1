#pragma once

#include <cstddef>

namespace duckdb {
struct DBConfig;
}

namespace fenceline {

/// Limits the memory of all statements to `limit` bytes. DuckDB's own limit covers only its buffer
/// pool; this one adds the strings of vectors and the states of aggregates. It applies to the whole
/// process, as DuckDB's default allocator does.
void limit_query_memory(duckdb::DBConfig& config, std::size_t limit);

/// For its lifetime, limits the total size of the large values that this thread computes. The
/// planner copies the value of each constant expression to memory that no limit covers.
class PlanningMemoryGuard {
 public:
  PlanningMemoryGuard();
  PlanningMemoryGuard(const PlanningMemoryGuard&) = delete;
  ~PlanningMemoryGuard();
};

}  // namespace fenceline

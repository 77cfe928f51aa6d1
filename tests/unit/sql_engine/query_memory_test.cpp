#include "sql/engine/query_memory.h"

#include <gtest/gtest.h>

#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/main/config.hpp>

#include "common/memory_budget.h"

namespace fenceline {
namespace {

/// A cache owner serializes its partial aggregates without a `MemoryAccount`.
TEST(QueryMemory, releases_the_reserved_size_after_a_refused_reallocation_without_an_account) {
  constexpr std::size_t kBudgetSize = 1 << 20;
  duckdb::DBConfig config;
  limit_query_memory(config);
  const std::vector<duckdb::data_t> bytes(2 * kBudgetSize);
  const std::size_t original_budget_size = get_memory_budget();
  const std::size_t reserved_size = get_reserved_memory();
  set_memory_budget(kBudgetSize);
  EXPECT_THROW(duckdb::MemoryStream().WriteData(bytes.data(), bytes.size()),
               duckdb::OutOfMemoryException);
  set_memory_budget(original_budget_size);
  EXPECT_EQ(get_reserved_memory(), reserved_size);
}

}  // namespace
}  // namespace fenceline

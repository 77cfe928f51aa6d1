#pragma once

#include <atomic>
#include <duckdb/function/scalar_function.hpp>

/// DuckDB notices a cancellation only between chunks of rows. These functions let a slow scalar
/// function notice it sooner.
namespace fenceline::dialect {

/// The flag of the statement for which this thread evaluates a function, or null.
inline constinit thread_local const std::atomic<bool>* current_interruption_flag = nullptr;

/// Throws if the statement that called the current function is canceled.
inline void check_interruption() {
  const std::atomic<bool>* flag = current_interruption_flag;
  if (flag != nullptr && flag->load(std::memory_order_relaxed)) throw duckdb::InterruptException();
}

/// Returns a function within which `check_interruption` takes effect, and whose allocations count
/// towards the memory budget.
duckdb::scalar_function_t make_interruptible(duckdb::scalar_function_t function);

}  // namespace fenceline::dialect

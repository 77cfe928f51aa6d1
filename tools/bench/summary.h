#pragma once

#include "bench/samples.h"

namespace fenceline::bench {

/// Prints the result of `load_dataset` as text.
void print_load_summary(const Json& load);
/// Prints the result of `build_report` or `build_month_end_report` as text.
void print_run_summary(const Json& report);

}  // namespace fenceline::bench

#include "bench/options.h"

namespace fenceline::bench {

BenchmarkOptions make_profile_options(std::string_view name) {
  BenchmarkOptions options;
  if (name == "small") return options;
  options.dataset.table_count = 9000;
  options.dataset.month_count = 120;
  options.dataset.row_count = 550'000'000;
  options.load_connection_count = 24;
  options.warm_up_seconds = 120;
  options.steady_seconds = 30;
  options.after_job_seconds = 60;
  options.rate = 18'000;
  options.reads.thread_count = 4;
  if (name == "large-partitions") {
    options.dataset.table_count = 1;
    options.dataset.has_shuffled_invoice_numbers = true;
    options.load_connection_count = 12;
    options.job_count = 5;
    options.change_count = 6;
    options.isolated_change_count = 0;
  }
  if (name == "scale-out") {
    options.rate = 180'000;
    options.reads.connection_count = 16;
  }
  return options;
}

}  // namespace fenceline::bench

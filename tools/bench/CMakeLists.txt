fenceline_add_library(bench
  PUBLIC fenceline_common absl::flat_hash_set absl::inlined_vector absl::random_random absl::strings
         nlohmann_json::nlohmann_json pq
  PRIVATE Boost::process CURL::libcurl fenceline_maintenance)
fenceline_add_program(fenceline-bench fenceline_bench CLI11::CLI11)
# GCC reports a false positive in absl's discrete distribution.
target_compile_options(fenceline_bench PRIVATE -Wno-free-nonheap-object)

fenceline_add_library(common
  PUBLIC absl::flat_hash_map absl::flat_hash_set absl::btree absl::strings absl::time fmt::fmt
         fenceline_messages OpenSSL::SSL prometheus-cpp::core spdlog::spdlog
  PRIVATE icuuc xxhash zstd)

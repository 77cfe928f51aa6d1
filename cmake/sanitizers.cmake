# Options of the builds that set FENCELINE_SANITIZE.

# absl seeds its hashes with an address. A fixed address makes the fuzzers reproducible.
target_compile_options(fenceline_options INTERFACE -fno-pie)
target_link_options(fenceline_options INTERFACE -no-pie)

# The shared libraries are built by GCC, whose symbol names Clang matches only up to ABI version 17.
# Warnings are the job of the release build.
target_compile_options(fenceline_options INTERFACE -O1 -w -fclang-abi-compat=17
                       -fsanitize=${FENCELINE_SANITIZE} -fno-sanitize-recover=all
                       "SHELL:-include ${PROJECT_SOURCE_DIR}/tests/sanitizers/asio_reference_count.h"
                       "SHELL:-include ${PROJECT_SOURCE_DIR}/tests/sanitizers/uninstrumented_absl.h")
target_link_options(fenceline_options INTERFACE -fsanitize=${FENCELINE_SANITIZE})

target_compile_definitions(fenceline_options INTERFACE _GLIBCXX_ASSERTIONS)

file(CONFIGURE OUTPUT empty.cpp CONTENT "")
add_library(fenceline_precompiled_header OBJECT "${PROJECT_BINARY_DIR}/empty.cpp")
target_link_libraries(fenceline_precompiled_header PRIVATE fenceline_options spdlog::spdlog
                      protobuf::libprotobuf)
target_precompile_headers(fenceline_precompiled_header PRIVATE
  <algorithm> <chrono> <filesystem> <ranges> <absl/container/btree_map.h>
  <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h> <absl/strings/str_cat.h>
  <boost/asio.hpp> <fmt/format.h> <google/protobuf/message.h> <spdlog/spdlog.h>)

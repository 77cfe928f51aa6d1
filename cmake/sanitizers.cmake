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

# Preloaded into servers. It has no dependencies, because allocators call it while they start.
add_library(clock_offset MODULE clock_offset.cpp)
set_target_properties(clock_offset PROPERTIES LIBRARY_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/tests")

# Preloaded into servers. They have no dependencies, because allocators call them while they start.
foreach(name clock_offset failing_sync slow_disk)
  add_library(${name} MODULE ${name}.cpp)
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/tests")
endforeach()

# Preloaded into servers. They have no dependencies, because allocators call them while they start.
foreach(name clock_offset driven_clock failing_sync slow_disk)
  add_library(${name} MODULE ${name}.cpp)
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/tests")
endforeach()

add_executable(fenceline-garbage-checker garbage_checker.cpp)
target_link_libraries(fenceline-garbage-checker PRIVATE fenceline_catalog fenceline_log)
target_include_directories(fenceline-garbage-checker PRIVATE "${PROJECT_SOURCE_DIR}/tests")
set_target_properties(fenceline-garbage-checker PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                           "${PROJECT_BINARY_DIR}/bin")
add_dependencies(programs fenceline-garbage-checker)

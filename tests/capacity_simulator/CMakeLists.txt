fenceline_add_library(capacity_simulator PUBLIC fenceline_residency absl::random_random
                      PRIVATE fenceline_bench)
target_include_directories(fenceline_capacity_simulator PUBLIC "${PROJECT_SOURCE_DIR}/tests")

add_executable(fenceline-capacity-simulator main.cpp)
target_link_libraries(fenceline-capacity-simulator
                      PRIVATE fenceline_allocator fenceline_capacity_simulator CLI11::CLI11)
set_target_properties(fenceline-capacity-simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                              "${PROJECT_BINARY_DIR}/tests")

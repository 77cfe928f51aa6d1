fenceline_add_library(simulator PUBLIC fenceline_replication PRIVATE CLI11::CLI11)
target_include_directories(fenceline_simulator PUBLIC "${PROJECT_SOURCE_DIR}/tests")

add_executable(fenceline-simulator main.cpp)
target_link_libraries(fenceline-simulator PRIVATE fenceline_allocator fenceline_simulator)
set_target_properties(fenceline-simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                     "${PROJECT_BINARY_DIR}/tests")
add_test(NAME simulator_seeds COMMAND fenceline-simulator --seed 1 --seed-count 5000)

fenceline_add_library(pool_simulator PUBLIC fenceline_simulator fenceline_residency)
# virtual_time.cpp replaces these: steady_clock::now, random_device's source, and Asio's waits.
foreach(symbol _ZNSt6chrono3_V212steady_clock3nowEv _ZNSt13random_device9_M_getvalEv
               timerfd_create epoll_ctl epoll_wait)
  target_link_options(fenceline_pool_simulator INTERFACE "LINKER:--wrap=${symbol}")
endforeach()

add_executable(fenceline-pool-simulator main.cpp)
target_link_libraries(fenceline-pool-simulator PRIVATE fenceline_allocator fenceline_pool_simulator)
set_target_properties(fenceline-pool-simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                          "${PROJECT_BINARY_DIR}/tests")
add_test(NAME pool_simulator_seeds COMMAND fenceline-pool-simulator --seed 1 --seed-count 100)

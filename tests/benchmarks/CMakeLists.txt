foreach(name binding_benchmark cache_benchmark disk_cache_benchmark peer_benchmark slice_benchmark store_benchmark
             verification_benchmark)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE fenceline_block_storage fenceline_allocator absl::random_random)
  target_include_directories(${name} PRIVATE "${PROJECT_SOURCE_DIR}/tests")
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/tests")
endforeach()
target_link_libraries(binding_benchmark PRIVATE fenceline_sql_dialect)
target_link_libraries(verification_benchmark PRIVATE fenceline_maintenance)

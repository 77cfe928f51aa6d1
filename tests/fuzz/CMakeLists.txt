# Every build compiles the fuzzers. Only the AddressSanitizer build links them with libFuzzer.
add_library(fenceline_fuzzer STATIC fuzzer.cpp)
target_link_libraries(fenceline_fuzzer PUBLIC fenceline_pgwire fenceline_proxy fenceline_sql_copy fenceline_sql_ddl
                      fenceline_sql_dialect fenceline_sql_engine fenceline_sql_lookup
                      fenceline_sql_session fenceline_transfer duckdb)
target_include_directories(fenceline_fuzzer PUBLIC "${PROJECT_SOURCE_DIR}/tests")
target_compile_options(fenceline_fuzzer PUBLIC "-idirafter${FENCELINE_TOOLCHAIN}/lib/clang/22/include")

file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
if(NOT FENCELINE_SANITIZE MATCHES "address")
  target_sources(fenceline_fuzzer PRIVATE ${sources})
  return()
endif()

add_custom_target(fuzzers)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE fenceline_fuzzer)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/fuzzers")
  add_dependencies(fuzzers ${name})
endforeach()

foreach(library block_storage catalog common log object_store pgwire proxy schema sql_copy sql_ddl
                sql_dialect sql_engine sql_lookup sql_query sql_session transfer)
  target_compile_options(fenceline_${library} PRIVATE
                         -fsanitize-coverage=inline-8bit-counters,pc-table,trace-cmp)
endforeach()

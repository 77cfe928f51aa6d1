# fenceline_add_library(<name> [PUBLIC <target>...] [PRIVATE <target>...] [TEST <target>...])
#
# Builds every .cpp file below the current directory, except main.cpp, as the static
# library fenceline_<name>. Builds tests/unit/<name>/*.cpp as the test program <name>_test.
function(fenceline_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "PUBLIC;PRIVATE;TEST")
  set(target fenceline_${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(${target} STATIC ${sources})
  target_link_libraries(${target} PUBLIC fenceline_options ${ARG_PUBLIC} PRIVATE ${ARG_PRIVATE})
  add_dependencies(${target} fenceline_messages_generated)
  fenceline_use_precompiled_header(${target})
  fenceline_add_test(${name} "${PROJECT_SOURCE_DIR}/tests/unit/${name}" ${target} ${ARG_PRIVATE}
                     ${ARG_TEST})
endfunction()

# fenceline_add_test(<name> <directory> <library>...)
function(fenceline_add_test name directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS "${directory}/*.cpp")
  if(NOT sources)
    return()
  endif()
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE "${PROJECT_SOURCE_DIR}/tests")
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main rapidcheck)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                "${PROJECT_BINARY_DIR}/tests")
  fenceline_use_precompiled_header(${name}_test)
  add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
  # Only these tests stop event loops that have waiting tasks; see leak_suppressions.txt.
  if(NOT name MATCHES "^(cache|pool_simulator|residency|store_contract)$")
    set_tests_properties(${name} PROPERTIES ENVIRONMENT_MODIFICATION LSAN_OPTIONS=unset:)
  endif()
endfunction()

# fenceline_add_program(<program> <library>...): builds main.cpp as build/bin/<program>.
function(fenceline_add_program program)
  add_executable(${program} main.cpp)
  target_link_libraries(${program} PRIVATE fenceline_allocator ${ARGN})
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/bin")
  add_dependencies(programs ${program})
endfunction()

# Only sanitizer builds have a precompiled header.
function(fenceline_use_precompiled_header target)
  if(TARGET fenceline_precompiled_header)
    target_precompile_headers(${target} REUSE_FROM fenceline_precompiled_header)
  endif()
endfunction()

# fenceline_add_library(<name> [PUBLIC <target>...] [PRIVATE <target>...] [TEST <target>...])
#
# Builds every .cpp file below the current directory, except main.cpp, as the static
# library fenceline_<name>. Builds tests/unit/<name>/*.cpp as the test program <name>_test.
function(fenceline_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "PUBLIC;PRIVATE;TEST")
  set(target fenceline_${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  fenceline_combine_sources(${target} sources)
  add_library(${target} STATIC ${sources})
  target_link_libraries(${target} PUBLIC fenceline_options ${ARG_PUBLIC} PRIVATE ${ARG_PRIVATE})
  add_dependencies(${target} fenceline_messages_generated)
  fenceline_add_test(${name} "${PROJECT_SOURCE_DIR}/tests/unit/${name}" ${target} ${ARG_PRIVATE}
                     ${ARG_TEST})
endfunction()

# fenceline_add_test(<name> <directory> <library>...)
function(fenceline_add_test name directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS "${directory}/*.cpp")
  if(NOT sources)
    return()
  endif()
  fenceline_combine_sources(${name}_test sources)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE "${PROJECT_SOURCE_DIR}/tests")
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main rapidcheck)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                "${PROJECT_BINARY_DIR}/tests")
  add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
  # These take up to 10 minutes under a sanitizer, so they start first.
  if(name MATCHES "^(pool_)?simulator$")
    set_tests_properties(${name} PROPERTIES COST 1000)
  endif()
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

# fenceline_combine_sources(<target> <variable>)
#
# Replaces the sources in <variable> by the translation units of a unity build.
function(fenceline_combine_sources target variable)
  execute_process(COMMAND "${FENCELINE_TOOLCHAIN}/bin/python" "${PROJECT_SOURCE_DIR}/scripts/unity_build.py"
                          "${PROJECT_BINARY_DIR}/unity/${target}" ${${variable}}
                  OUTPUT_VARIABLE units OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  set(${variable} ${units} PARENT_SCOPE)
endfunction()
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS scripts/unity_build.py)

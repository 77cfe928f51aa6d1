cmake_minimum_required(VERSION 3.30)
project(fenceline VERSION 0.4.0 LANGUAGES C CXX)

set(FENCELINE_SANITIZE "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")
set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_BUILD_RPATH "${FENCELINE_TOOLCHAIN}/lib")
enable_testing()
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

add_library(fenceline_options INTERFACE)
target_include_directories(fenceline_options INTERFACE src tools)
# The units of the unity build name their sources relative to the root. GCC takes an included
# source for a header, in which a coroutine could not use the types of an unnamed namespace.
target_compile_options(fenceline_options INTERFACE "-iquote${PROJECT_SOURCE_DIR}" -Wno-subobject-linkage)
target_include_directories(fenceline_options SYSTEM INTERFACE "${FENCELINE_TOOLCHAIN}/include"
                                                              "${PROJECT_BINARY_DIR}/generated")
target_compile_options(fenceline_options INTERFACE -O2 -g1 -march=x86-64-v2 -fno-omit-frame-pointer
                       -fno-plt -Wall -Wextra -Werror -Wno-missing-field-initializers)
# GCC reports false positives for these in coroutine frames and inlined library code.
target_compile_options(fenceline_options INTERFACE -Wno-maybe-uninitialized -Wno-array-bounds
                       -Wno-mismatched-new-delete -Wno-stringop-overflow -Wno-tsan)
target_compile_definitions(fenceline_options INTERFACE FENCELINE_VERSION="${PROJECT_VERSION}"
                           BOOST_ASIO_SEPARATE_COMPILATION)
# Coroutine frames and handlers use `operator new`. Asio's own cache ends with each `run_one`, and
# would hide a use after free from the sanitizers.
target_compile_definitions(fenceline_options INTERFACE
                           BOOST_ASIO_DISABLE_AWAITABLE_FRAME_RECYCLING
                           BOOST_ASIO_DISABLE_SMALL_BLOCK_RECYCLING
                           BOOST_ASIO_DISABLE_STD_ALIGNED_ALLOC BOOST_ASIO_DISABLE_BOOST_ALIGN)
target_link_libraries(fenceline_options INTERFACE Threads::Threads)

add_library(fenceline_allocator INTERFACE)
target_sources(fenceline_allocator INTERFACE src/allocator/allocator.cpp)
if(FENCELINE_SANITIZE)
  include(cmake/sanitizers.cmake)
else()
  # GCC can emit an empty cold part of a function, whose unwind entry hides that of the next one.
  target_compile_options(fenceline_options INTERFACE -fno-reorder-blocks-and-partition)
  # Omits the libraries' debug checks. FENCELINE_ASSERT does not depend on it.
  target_compile_definitions(fenceline_options INTERFACE NDEBUG)
  target_link_libraries(fenceline_allocator INTERFACE mimalloc)
endif()

# Every src/<module>/<name>.proto is compiled to "<module>/<name>.pb.h".
file(GLOB_RECURSE message_files CONFIGURE_DEPENDS src/*.proto)
add_library(fenceline_messages STATIC ${message_files})
file(MAKE_DIRECTORY "${PROJECT_BINARY_DIR}/generated")
protobuf_generate(TARGET fenceline_messages IMPORT_DIRS src OUT_VAR message_sources
                  PROTOC_OUT_DIR "${PROJECT_BINARY_DIR}/generated")
target_sources(fenceline_messages PRIVATE ${message_sources})
target_link_libraries(fenceline_messages PUBLIC fenceline_options protobuf::libprotobuf)
target_compile_options(fenceline_messages PRIVATE -w)
add_custom_target(fenceline_messages_generated DEPENDS ${message_sources})
add_dependencies(fenceline_messages fenceline_messages_generated)

add_custom_target(programs)

# Each module depends only on earlier ones.
foreach(directory
    src/common src/schema src/object_store src/rpc src/cache src/log src/block_storage src/catalog
    src/residency src/replication src/history src/transaction src/maintenance src/backup src/sql
    src/pgwire src/proxy src/server src/transfer src/cli
    tools/store_emulator tools/bench tests/store_contract tests/benchmarks tests/simulator tests/faults
    tests/pool_simulator tests/transaction_simulator tests/capacity_simulator tests/fuzz
    experiments/relay_tree experiments/table_index)
  file(GLOB module CONFIGURE_DEPENDS "${directory}/CMakeLists.txt")
  if(module)
    add_subdirectory(${directory})
  endif()
endforeach()

find_package(Threads REQUIRED)
find_package(absl CONFIG REQUIRED)
find_package(Arrow CONFIG REQUIRED)
find_package(Boost CONFIG REQUIRED COMPONENTS headers process url)
find_package(CLI11 CONFIG REQUIRED)
find_package(CURL REQUIRED)
find_package(fmt CONFIG REQUIRED)
find_package(GTest CONFIG REQUIRED)
find_package(mimalloc CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Parquet CONFIG REQUIRED)
find_package(prometheus-cpp CONFIG REQUIRED)
find_package(protobuf CONFIG REQUIRED)
find_package(spdlog CONFIG REQUIRED)

# Imports lib<name>.so, which has no CMake package, as the target <name>.
function(fenceline_import_library name)
  add_library(${name} SHARED IMPORTED GLOBAL)
  set_target_properties(${name} PROPERTIES IMPORTED_LOCATION
                                           "${FENCELINE_TOOLCHAIN}/lib/lib${name}.so")
endfunction()

fenceline_import_library(aws-c-auth)
fenceline_import_library(aws-c-common)
fenceline_import_library(aws-c-sdkutils)
fenceline_import_library(aws-crt-cpp)
fenceline_import_library(icuuc)
fenceline_import_library(pq)
fenceline_import_library(re2)
fenceline_import_library(uring)
fenceline_import_library(xxhash)
fenceline_import_library(zstd)

file(GLOB_RECURSE duckdb_inputs CONFIGURE_DEPENDS third_party/duckdb/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${duckdb_inputs} scripts/install-duckdb)
execute_process(COMMAND "${PROJECT_SOURCE_DIR}/scripts/install-duckdb" ${FENCELINE_SANITIZE}
                OUTPUT_VARIABLE duckdb_prefix OUTPUT_STRIP_TRAILING_WHITESPACE
                COMMAND_ERROR_IS_FATAL ANY)
add_library(duckdb SHARED IMPORTED GLOBAL)
set_target_properties(duckdb PROPERTIES IMPORTED_LOCATION
                                        "${duckdb_prefix}/lib/libfenceline_duckdb.so")
target_include_directories(duckdb SYSTEM INTERFACE "${duckdb_prefix}/include")

find_library(RAPIDCHECK_LIBRARY rapidcheck REQUIRED)
add_library(rapidcheck INTERFACE)
target_link_libraries(rapidcheck INTERFACE "${RAPIDCHECK_LIBRARY}")

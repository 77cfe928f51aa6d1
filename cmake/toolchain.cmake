# Selects the compiler and the libraries that `make dependencies` installs.
file(REAL_PATH "${CMAKE_CURRENT_LIST_DIR}/../.deps" FENCELINE_DEPS)
file(REAL_PATH "${CMAKE_CURRENT_LIST_DIR}/.." FENCELINE_ROOT)
# DuckDB is built under .deps, so checkouts that share that directory share its compiler cache too.
if(DUCKDB_SOURCE)
  cmake_path(GET FENCELINE_DEPS PARENT_PATH FENCELINE_ROOT)
endif()
set(FENCELINE_TOOLCHAIN "${FENCELINE_DEPS}/toolchain")

# Sanitizer builds use Clang, because libFuzzer needs its instrumentation.
list(APPEND CMAKE_TRY_COMPILE_PLATFORM_VARIABLES FENCELINE_SANITIZE)
if(FENCELINE_SANITIZE)
  set(CMAKE_C_COMPILER "${FENCELINE_TOOLCHAIN}/bin/clang-22")
  set(CMAKE_CXX_COMPILER "${FENCELINE_TOOLCHAIN}/bin/clang++-22")
else()
  set(CMAKE_C_COMPILER "${FENCELINE_TOOLCHAIN}/bin/x86_64-conda-linux-gnu-gcc")
  set(CMAKE_CXX_COMPILER "${FENCELINE_TOOLCHAIN}/bin/x86_64-conda-linux-gnu-g++")
endif()
set(CMAKE_CXX_COMPILER_LAUNCHER "${FENCELINE_TOOLCHAIN}/bin/ccache" "base_dir=${FENCELINE_ROOT}"
                                hash_dir=false max_size=20G)
set(CMAKE_PREFIX_PATH "${FENCELINE_TOOLCHAIN}")
set(CMAKE_EXE_LINKER_FLAGS_INIT "-B${FENCELINE_TOOLCHAIN}/bin -fuse-ld=lld")

fenceline_add_test(store_contract "${CMAKE_CURRENT_SOURCE_DIR}" fenceline_object_store
                   Boost::process nlohmann_json::nlohmann_json)
target_compile_definitions(store_contract_test PRIVATE
                           FENCELINE_EMULATOR_PATH="$<TARGET_FILE:fenceline-store-emulator>"
                           FENCELINE_MINIO_PATH="${FENCELINE_TOOLCHAIN}/bin/minio")
add_dependencies(store_contract_test fenceline-store-emulator)

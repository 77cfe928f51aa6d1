fenceline_add_library(transaction_simulator PUBLIC fenceline_pool_simulator
                      PRIVATE fenceline_sql_session fenceline_sql_engine fenceline_backup)
# simulation.cpp replaces EventLoop::get_executor, so that no work leaves the simulation's thread.
target_link_options(fenceline_transaction_simulator INTERFACE
                    "LINKER:--wrap=_ZNK9fenceline9EventLoop12get_executorEv")
target_link_options(
  fenceline_transaction_simulator INTERFACE
  "LINKER:--wrap=_ZNK9fenceline11TableAccess16get_pending_sizeENS_10IdentifierINS_10TableIdTagEmEE"
  "LINKER:--wrap=_ZNK9fenceline16ProposedVersions31list_visible_definition_changesEv"
  "LINKER:--wrap=_ZN9fenceline14prepare_commitERKNS_8WriteSetERNS_8UploaderERNS_11ObjectCacheE")

add_executable(fenceline-transaction-simulator main.cpp)
target_link_libraries(fenceline-transaction-simulator PRIVATE fenceline_allocator
                                                              fenceline_transaction_simulator)
set_target_properties(fenceline-transaction-simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                                 "${PROJECT_BINARY_DIR}/tests")
add_test(NAME transaction_simulator_seeds
         COMMAND fenceline-transaction-simulator --seed 1 --seed-count 100)

fenceline_add_library(store_emulator
  PUBLIC fenceline_common absl::random_random Boost::url nlohmann_json::nlohmann_json
  PRIVATE protobuf::libprotobuf)
fenceline_add_program(fenceline-store-emulator fenceline_store_emulator CLI11::CLI11)

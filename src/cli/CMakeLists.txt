fenceline_add_library(cli PUBLIC fenceline_backup fenceline_server fenceline_transfer CLI11::CLI11
                      PRIVATE fenceline_proxy CURL::libcurl nlohmann_json::nlohmann_json)
fenceline_add_program(fenceline fenceline_cli)

fenceline_add_library(server
  PUBLIC fenceline_replication
  PRIVATE fenceline_pgwire fenceline_sql_engine fenceline_sql_lookup fenceline_sql_session
          nlohmann_json::nlohmann_json)

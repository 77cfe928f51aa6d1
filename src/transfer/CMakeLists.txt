fenceline_add_library(transfer PUBLIC fenceline_object_store fenceline_schema
                      PRIVATE Parquet::parquet_shared icuuc nlohmann_json::nlohmann_json pq)

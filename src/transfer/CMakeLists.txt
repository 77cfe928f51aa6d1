fenceline_add_library(transfer PUBLIC fenceline_schema PRIVATE Parquet::parquet_shared icuuc pq)

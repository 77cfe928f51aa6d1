fenceline_add_library(sql_lookup PUBLIC fenceline_sql_dialect fenceline_catalog)
# An empty cold part of a function hides the unwind entry of the next one. See
# journal/bug-V191-empty-unwind-entries.md.
target_compile_options(fenceline_sql_lookup
                       PRIVATE $<$<CXX_COMPILER_ID:GNU>:-fno-reorder-blocks-and-partition>)

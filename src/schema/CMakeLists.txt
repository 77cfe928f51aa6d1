fenceline_add_library(schema PUBLIC fenceline_common PRIVATE utf8_range::utf8_validity)

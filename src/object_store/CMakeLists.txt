fenceline_add_library(object_store PUBLIC fenceline_common PRIVATE Boost::url CURL::libcurl)

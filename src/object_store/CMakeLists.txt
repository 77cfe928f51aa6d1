fenceline_add_library(object_store PUBLIC fenceline_common
                      PRIVATE aws-c-auth aws-c-common aws-c-sdkutils aws-crt-cpp Boost::url
                              CURL::libcurl)

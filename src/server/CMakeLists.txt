fenceline_add_library(server
  PUBLIC fenceline_replication fenceline_residency
  PRIVATE fenceline_maintenance fenceline_pgwire fenceline_sql_activity fenceline_sql_engine
          fenceline_sql_lookup fenceline_sql_session nlohmann_json::nlohmann_json)

# Embeds the status page as a string literal.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status_page.html)
file(READ status_page.html status_page)
file(CONFIGURE OUTPUT "${PROJECT_BINARY_DIR}/generated/server/status_page.inc"
     CONTENT "R\"html(@status_page@)html\"" @ONLY)

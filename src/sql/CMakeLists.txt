# Each part depends only on earlier ones.
foreach(directory query activity dialect ddl copy engine lookup session)
  file(GLOB part CONFIGURE_DEPENDS "${directory}/CMakeLists.txt")
  if(part)
    add_subdirectory(${directory})
  endif()
endforeach()

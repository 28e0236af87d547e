# The HTTP server is an executable of its own, so that only `metacomm status --serve` needs cpp-httplib and the
# libraries that it loads.
# A portable build has the single-header form of that library.
if(NOT METACOMM_PORTABLE)
  find_package(PkgConfig REQUIRED)
  pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
endif()

# Every file of status/page is compiled into the server.
file(GLOB page_paths CONFIGURE_DEPENDS ../status/page/*.html ../status/page/*.css ../status/page/*.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_paths})
foreach(path ${page_paths})
  cmake_path(GET path FILENAME name)
  string(REGEX REPLACE ".*\\." "text/" type ${name})
  string(REPLACE "text/js" "text/javascript" type ${type})
  file(READ ${path} contents)
  string(APPEND page_files "{\"/${name}\", \"${type}; charset=utf-8\", R\"page_file(${contents})page_file\"},\n")
endforeach()
configure_file(page_files.h.in page_files.h @ONLY)

file(GLOB server_sources CONFIGURE_DEPENDS *.cc)
add_executable(status_server ${server_sources})
set_target_properties(status_server PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/libexec/metacomm)
target_include_directories(status_server PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(status_server PRIVATE metacomm_host $<TARGET_NAME_IF_EXISTS:PkgConfig::httplib>)
install(TARGETS status_server RUNTIME DESTINATION libexec/metacomm)

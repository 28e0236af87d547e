# The HTTP server is an executable of its own, so that only `metacomm status --serve` needs cpp-httplib and the
# libraries that it loads.
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

foreach(extension html css js)
  file(READ page/status.${extension} page_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/status.${extension})
endforeach()
configure_file(page_files.h.in page_files.h @ONLY)

add_executable(status_server status_server_main.cc)
set_target_properties(status_server PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/libexec/metacomm)
target_include_directories(status_server PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(status_server PRIVATE metacomm_host PkgConfig::httplib)
install(TARGETS status_server RUNTIME DESTINATION libexec/metacomm)

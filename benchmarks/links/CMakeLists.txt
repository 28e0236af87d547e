add_executable(link_load link_load.cc)
target_link_libraries(link_load PRIVATE metacomm_host)

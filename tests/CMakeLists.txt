if(METACOMM_BUILD_TESTS)
  add_subdirectory(simulation)
endif()

if(METACOMM_RANK_LIBRARY_ONLY)
  return()
endif()

install(TARGETS metacomm_cli RUNTIME DESTINATION bin)

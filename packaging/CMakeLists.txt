if(METACOMM_RANK_LIBRARY_ONLY)
  return()
endif()

install(TARGETS metacomm_cli RUNTIME DESTINATION bin)
install(FILES metacomm.bash DESTINATION share/bash-completion/completions RENAME metacomm)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples DESTINATION share/doc/metacomm
        USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
file(GLOB top_level_documents ${PROJECT_SOURCE_DIR}/*.md)
install(FILES ${top_level_documents} DESTINATION share/doc/metacomm)

if(NOT CMAKE_CROSSCOMPILING)
  add_custom_command(OUTPUT metacomm.1 COMMAND metacomm_cli manual > metacomm.1 DEPENDS metacomm_cli)
  add_custom_target(manual_page ALL DEPENDS metacomm.1)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/metacomm.1 DESTINATION share/man/man1 OPTIONAL)
endif()

# Installation ends by building the wheel from the installed files.
find_program(METACOMM_PYTHON python3 HINTS /usr/bin DOC "The interpreter whose cloudpickle goes into the wheel")
execute_process(COMMAND ${METACOMM_PYTHON} -c "import cloudpickle; print(cloudpickle.__path__[0], end='')"
                OUTPUT_VARIABLE cloudpickle_directory ERROR_QUIET)
if(NOT TARGET metacomm_reader OR NOT cloudpickle_directory)
  message(STATUS "No Python wheel is built: it needs the shared libraries, and python3 with cloudpickle")
  return()
endif()
install(CODE "execute_process(COMMAND \"${METACOMM_PYTHON}\" \"${CMAKE_CURRENT_SOURCE_DIR}/build_wheel.py\"
                              \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}\" ${PROJECT_VERSION} \"${cloudpickle_directory}\"
                              COMMAND_ERROR_IS_FATAL ANY)")
# In the wheel, the programs find the system's libraries beside them. DT_RPATH also applies to those libraries.
set_target_properties(metacomm_cli PROPERTIES INSTALL_RPATH $ORIGIN/../lib/metacomm/system)
set_target_properties(status_server PROPERTIES INSTALL_RPATH $ORIGIN/../../lib/metacomm/system)
foreach(target metacomm_cli status_server metacomm_reader)
  target_link_options(${target} PRIVATE -Wl,--disable-new-dtags)
endforeach()

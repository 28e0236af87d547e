# What user programs build against. The build tree has the layout of an installation, so that the same
# relocatable wrappers and package files work in both.
include(CMakePackageConfigHelpers)

file(GLOB_RECURSE public_headers CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include/*)
foreach(header ${public_headers})
  configure_file(${PROJECT_SOURCE_DIR}/${header} ${CMAKE_BINARY_DIR}/${header} COPYONLY)
endforeach()

# A program must be built with the sanitizers that the library was built with.
string(REGEX MATCHALL "-fsanitize=[^ ]+" sanitizer_flags "${CMAKE_CXX_FLAGS}")
set(system_libraries -lstdc++ -lm -ldl -pthread ${sanitizer_flags})
if(CMAKE_SIZEOF_VOID_P EQUAL 4)
  list(APPEND system_libraries -latomic)
endif()
string(JOIN " " compile_flags -pthread ${sanitizer_flags})
string(JOIN " " libraries -lmetacomm ${system_libraries})

# Gives bin/`command` the names that makefiles and FindMPI expect, apart from those of other MPI libraries.
function(add_conventional_names command)
  file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/lib/metacomm/bin)
  foreach(name ${ARGN})
    file(CREATE_LINK ../../../bin/${command} ${CMAKE_BINARY_DIR}/lib/metacomm/bin/${name} SYMBOLIC)
    install(FILES ${CMAKE_BINARY_DIR}/lib/metacomm/bin/${name} DESTINATION lib/metacomm/bin)
  endforeach()
endfunction()

function(add_compiler_wrapper name language compiler_variable compiler)
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/tools/compiler_wrapper.sh.in ${CMAKE_BINARY_DIR}/bin/${name}
                 @ONLY)
  install(PROGRAMS ${CMAKE_BINARY_DIR}/bin/${name} DESTINATION bin)
  add_conventional_names(${name} ${ARGN})
endfunction()
add_compiler_wrapper(mpicc.metacomm C METACOMM_CC ${CMAKE_C_COMPILER} mpicc)
add_compiler_wrapper(mpicxx.metacomm C++ METACOMM_CXX ${CMAKE_CXX_COMPILER} mpicxx mpic++)
if(NOT METACOMM_RANK_LIBRARY_ONLY)
  add_conventional_names(mpiexec.metacomm mpiexec mpirun)
endif()
add_subdirectory(fortran)

set(package_directory ${CMAKE_BINARY_DIR}/lib/cmake/metacomm)
configure_file(tools/metacomm.pc.in ${CMAKE_BINARY_DIR}/lib/pkgconfig/metacomm.pc @ONLY)
configure_file(tools/metacomm-config.cmake.in ${package_directory}/metacomm-config.cmake @ONLY)
write_basic_package_version_file(${package_directory}/metacomm-config-version.cmake
                                 COMPATIBILITY SameMajorVersion)

install(TARGETS metacomm ARCHIVE DESTINATION lib)
install(DIRECTORY ${CMAKE_BINARY_DIR}/include DESTINATION .)
install(DIRECTORY ${CMAKE_BINARY_DIR}/lib/cmake ${CMAKE_BINARY_DIR}/lib/pkgconfig DESTINATION lib)

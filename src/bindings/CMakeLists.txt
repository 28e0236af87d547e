# What user programs build against. The build tree has the layout of an installation, so that the same
# relocatable wrappers and package files work in both.
include(CMakePackageConfigHelpers)

file(GLOB_RECURSE public_headers CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include/*)
foreach(header ${public_headers})
  configure_file(${PROJECT_SOURCE_DIR}/${header} ${CMAKE_BINARY_DIR}/${header} COPYONLY)
endforeach()

include(mpi/profiling_interface.cmake)
write_profiling_interface(${CMAKE_CURRENT_BINARY_DIR}/include/metacomm/pmpi.h ${CMAKE_CURRENT_BINARY_DIR}/mpi_names.cc)
configure_file(${CMAKE_CURRENT_BINARY_DIR}/include/metacomm/pmpi.h ${CMAKE_BINARY_DIR}/include/metacomm/ COPYONLY)
target_include_directories(metacomm PUBLIC ${CMAKE_CURRENT_BINARY_DIR}/include)
target_sources(metacomm PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/mpi_names.cc)

# Builds for another host have only the static libraries, so that a program is one file.
set(has_shared_libraries true)
if(METACOMM_RANK_LIBRARY_ONLY OR METACOMM_GATEWAY_ONLY OR METACOMM_PORTABLE STREQUAL "static")
  set(has_shared_libraries false)
endif()

# Adds the target `static_library`_shared, which has all of the objects of `static_library`.
function(add_shared_library static_library)
  file(CONFIGURE OUTPUT empty.cc CONTENT "")
  add_library(${static_library}_shared SHARED ${CMAKE_CURRENT_BINARY_DIR}/empty.cc)
  add_dependencies(${static_library}_shared ${static_library})
  target_link_libraries(${static_library}_shared PRIVATE -Wl,--whole-archive $<TARGET_FILE:${static_library}>
                                                         -Wl,--no-whole-archive ${ARGN})
  set_target_properties(${static_library}_shared PROPERTIES
    OUTPUT_NAME ${static_library} SOVERSION 0 LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib
    BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN LINK_DEPENDS $<TARGET_FILE:${static_library}>)
  install(TARGETS ${static_library}_shared LIBRARY DESTINATION lib)
endfunction()

if(has_shared_libraries)
  # Its own calls stay inside it although the process has another MPI library, and its threads outlive dlclose.
  # It must not load the system's libstdc++ into an interpreter whose packages need a newer one.
  add_shared_library(metacomm $<TARGET_PROPERTY:metacomm,INTERFACE_LINK_LIBRARIES> -static-libstdc++ -Wl,-Bsymbolic-functions
                     -Wl,-z,nodelete -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/tools/exported_symbols.map)
  set(package_run_path "-Wl,-rpath,\${prefix}/lib")
endif()

# A program must be built with the sanitizers that the library was built with.
string(REGEX MATCHALL "-fsanitize=[^ ]+" sanitizer_flags "${CMAKE_CXX_FLAGS}")
set(system_libraries -lstdc++ -lm -ldl -pthread ${sanitizer_flags})
if(CMAKE_SIZEOF_VOID_P EQUAL 4)
  list(APPEND system_libraries -latomic)
endif()
string(JOIN " " compile_flags -pthread ${sanitizer_flags})
set(c_compiler ${CMAKE_C_COMPILER})
set(cxx_compiler ${CMAKE_CXX_COMPILER})
# A portable build calls the site's compilers, and brings its own C++ library; a static one also its C library.
if(METACOMM_PORTABLE STREQUAL "static")
  set(c_compiler "$(command -v ${CMAKE_LIBRARY_ARCHITECTURE}-gcc || echo cc)")
  set(cxx_compiler "$(command -v ${CMAKE_LIBRARY_ARCHITECTURE}-g++ || echo c++)")
  list(PREPEND system_libraries -static)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "ppc")
    string(APPEND compile_flags " -m32")
  endif()
elseif(METACOMM_PORTABLE)
  set(c_compiler cc)
  set(cxx_compiler c++)
  list(REMOVE_ITEM system_libraries -lstdc++)
endif()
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
add_compiler_wrapper(mpicc.metacomm C METACOMM_CC "${c_compiler}" mpicc)
add_compiler_wrapper(mpicxx.metacomm C++ METACOMM_CXX "${cxx_compiler}" mpicxx mpic++)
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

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

function(add_compiler_wrapper name language compiler_variable compiler)
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/tools/compiler_wrapper.sh.in ${CMAKE_BINARY_DIR}/bin/${name}
                 @ONLY)
  install(PROGRAMS ${CMAKE_BINARY_DIR}/bin/${name} DESTINATION bin)
endfunction()
add_compiler_wrapper(mpicc.metacomm C METACOMM_CC ${CMAKE_C_COMPILER})
add_compiler_wrapper(mpicxx.metacomm C++ METACOMM_CXX ${CMAKE_CXX_COMPILER})
add_subdirectory(fortran)

set(package_directory ${CMAKE_BINARY_DIR}/lib/cmake/metacomm)
configure_file(tools/metacomm.pc.in ${CMAKE_BINARY_DIR}/lib/pkgconfig/metacomm.pc @ONLY)
configure_file(tools/metacomm-config.cmake.in ${package_directory}/metacomm-config.cmake @ONLY)
write_basic_package_version_file(${package_directory}/metacomm-config-version.cmake
                                 COMPATIBILITY SameMinorVersion)

install(TARGETS metacomm ARCHIVE DESTINATION lib)
install(DIRECTORY ${CMAKE_BINARY_DIR}/include DESTINATION .)
install(DIRECTORY ${CMAKE_BINARY_DIR}/lib/cmake ${CMAKE_BINARY_DIR}/lib/pkgconfig DESTINATION lib)

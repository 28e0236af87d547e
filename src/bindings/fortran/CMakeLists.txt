# The Fortran bindings, as libmetacomm_fortran. They are built if GNU Fortran and Python are found; a cross
# build needs CMAKE_Fortran_COMPILER.
include(CheckLanguage)
if(NOT CMAKE_CROSSCOMPILING)
  check_language(Fortran)
endif()
find_package(Python3 3.10 COMPONENTS Interpreter QUIET)
if(CMAKE_Fortran_COMPILER AND Python3_FOUND)
  enable_language(Fortran)
endif()
if(NOT CMAKE_Fortran_COMPILER_ID STREQUAL "GNU")
  message(STATUS "Not building the Fortran bindings, which need GNU Fortran and Python 3.10")
  return()
endif()

set(generated_sources entry_points.cc mpi.f90 mpi_f08.f90)
list(TRANSFORM generated_sources PREPEND ${CMAKE_CURRENT_BINARY_DIR}/)
add_custom_command(
  OUTPUT ${generated_sources} ${CMAKE_BINARY_DIR}/include/mpif.h ${CMAKE_BINARY_DIR}/include/mpif-ext.h
  COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/generate_bindings.py
          --header ${PROJECT_SOURCE_DIR}/include/mpi.h --pointer-size ${CMAKE_SIZEOF_VOID_P}
          --include-directory ${CMAKE_BINARY_DIR}/include --source-directory ${CMAKE_CURRENT_BINARY_DIR}
  DEPENDS generate_bindings.py mpi_table.py ${PROJECT_SOURCE_DIR}/include/mpi.h
  VERBATIM)
add_library(metacomm_fortran STATIC ${generated_sources} array_section.cc attribute_calls.cc special_calls.cc metacomm.f90)
set_source_files_properties(metacomm.f90 PROPERTIES Fortran_PREPROCESS ON)
target_link_libraries(metacomm_fortran PUBLIC metacomm)
# Other C++ compilers than GNU's lack the header of its array descriptors.
execute_process(COMMAND ${CMAKE_Fortran_COMPILER} -print-file-name=include/ISO_Fortran_binding.h
                OUTPUT_VARIABLE descriptor_header OUTPUT_STRIP_TRAILING_WHITESPACE)
configure_file(${descriptor_header} include/ISO_Fortran_binding.h COPYONLY)
target_include_directories(metacomm_fortran SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
set_target_properties(metacomm_fortran PROPERTIES Fortran_MODULE_DIRECTORY ${CMAKE_BINARY_DIR}/include)
install(TARGETS metacomm_fortran ARCHIVE DESTINATION lib)
# A portable tarball has the modules as sources, and links its own library of the other parts.
if(has_shared_libraries AND NOT METACOMM_PORTABLE)
  add_shared_library(metacomm_fortran metacomm_shared ${CMAKE_Fortran_IMPLICIT_LINK_LIBRARIES})
endif()

# mpif.h has no interfaces, and programs pass it buffers of several types.
string(APPEND compile_flags " -fallow-argument-mismatch")
string(PREPEND libraries "-lmetacomm_fortran ")
add_compiler_wrapper(mpifort.metacomm Fortran METACOMM_FC ${CMAKE_Fortran_COMPILER} mpifort mpif90 mpif77)
configure_file(../tools/metacomm.pc.in ${CMAKE_BINARY_DIR}/lib/pkgconfig/metacomm-fortran.pc @ONLY)

add_executable(metacomm_conversion metacomm_conversion.cc)
target_link_libraries(metacomm_conversion PRIVATE metacomm)

# A peer that is not installed is left out.
find_package(PkgConfig)
function(add_conversion_peer name package source)
  pkg_check_modules(${name} QUIET IMPORTED_TARGET ${package})
  if(${name}_FOUND)
    add_executable(${name} ${source})
    target_compile_definitions(${name} PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
    target_link_libraries(${name} PRIVATE PkgConfig::${name})
    # Debian's mpich.pc asks for link-time optimization.
    target_link_options(${name} PRIVATE -fno-lto)
  endif()
endfunction()
add_conversion_peer(mpich_conversion mpich mpi_conversion.cc)
add_conversion_peer(open_mpi_conversion ompi-c mpi_conversion.cc)
add_conversion_peer(hdf5_conversion hdf5 hdf5_conversion.cc)

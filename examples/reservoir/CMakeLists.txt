# reservoir_ensemble.f90 is built with mpifort.metacomm; see README.md.
foreach(source reservoir_mpi.c reservoir_ensemble.c reservoir_typed.cc)
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE metacomm)
endforeach()

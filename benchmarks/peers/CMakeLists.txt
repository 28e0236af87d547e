add_library(peer_support STATIC peer_log.c peer_task.c)
target_link_libraries(peer_support PUBLIC workload zstd pthread)

foreach(program tcp_master_worker verify_peer_log run_task)
  add_executable(${program} ${program}.c)
  target_link_libraries(${program} PRIVATE peer_support)
endforeach()
target_link_options(run_task PRIVATE -static)

# Loaded by dask_master.py and its workers.
add_library(peer_module MODULE peer_log.c peer_task.c)
target_link_libraries(peer_module PRIVATE workload zstd)
set_target_properties(peer_module PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)

find_package(PkgConfig)
pkg_check_modules(OPEN_MPI QUIET IMPORTED_TARGET ompi-c)
if(OPEN_MPI_FOUND)
  add_executable(mpi_master_worker mpi_master_worker.c)
  target_link_libraries(mpi_master_worker PRIVATE peer_support PkgConfig::OPEN_MPI)
endif()

set(METACOMM_PEER_PREFIX "" CACHE PATH "Conda environment with ndcctools, dask-core and distributed")
if(METACOMM_PEER_PREFIX)
  add_executable(work_queue_master work_queue_master.c)
  target_include_directories(work_queue_master SYSTEM PRIVATE ${METACOMM_PEER_PREFIX}/include/cctools)
  target_link_directories(work_queue_master PRIVATE ${METACOMM_PEER_PREFIX}/lib)
  target_link_options(work_queue_master PRIVATE -fno-lto)
  target_link_libraries(work_queue_master PRIVATE peer_support work_queue dttools ssl crypto z)
endif()

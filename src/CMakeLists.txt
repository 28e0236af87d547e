# Each directory depends only on those listed before it (docs/architecture.md).
set(rank_directories base datatype wire liveness status channel transport result_log spool upgrade store ensemble
                     messaging mpi bindings)
set(host_directories codec gateway table export summary testbed launcher study)

# Sets `output` to the sources of the given directories, without tests, fuzz targets and other executables.
function(find_sources output)
  list(TRANSFORM ARGN APPEND /*.cc)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${ARGN})
  list(FILTER sources EXCLUDE REGEX "_(test|fuzz|main)\\.cc$|/bindings/fortran/")
  set(${output} ${sources} PARENT_SCOPE)
endfunction()

find_package(Threads REQUIRED)
find_sources(rank_sources ${rank_directories})
add_library(metacomm STATIC ${rank_sources})
# A statically linked program must get these objects only if it refers to them itself.
# The metacomm executable needs stored_call.cc, whose directory refers to ensemble_api.cc.
set_source_files_properties(bindings/ensemble_api.cc bindings/python/stored_call.cc
                            ensemble/worker/signal_interposition.cc PROPERTIES
                            SKIP_UNITY_BUILD_INCLUSION ON)
target_include_directories(metacomm PUBLIC ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR})
# Position-independent code otherwise inlines no external function, not even within one file.
target_compile_options(metacomm PRIVATE $<$<COMPILE_LANGUAGE:CXX>:-fno-semantic-interposition>)
target_link_libraries(metacomm PUBLIC Threads::Threads ${CMAKE_DL_LIBS})
if(CMAKE_SIZEOF_VOID_P EQUAL 4)
  target_link_libraries(metacomm PUBLIC atomic)
endif()
add_subdirectory(bindings)
if(METACOMM_RANK_LIBRARY_ONLY)
  # A `metacomm` command without gateways, which starts ranks on compute nodes (docs/installation.md).
  find_sources(launcher_sources launcher)
  add_library(metacomm_launcher STATIC EXCLUDE_FROM_ALL ${launcher_sources})
  target_link_libraries(metacomm_launcher PUBLIC metacomm)
  add_executable(metacomm_node EXCLUDE_FROM_ALL cli/main.cc cli/portable_start.cc cli/launch/daemons.cc cli/launch/master.cc cli/launch/node.cc
                                                cli/launch/replica.cc cli/steering/status.cc cli/launch/worker.cc)
  set_target_properties(metacomm_node PROPERTIES OUTPUT_NAME metacomm)
  target_link_libraries(metacomm_node PRIVATE metacomm_launcher)
  install(TARGETS metacomm_node RUNTIME DESTINATION bin OPTIONAL)
  return()
endif()

find_package(OpenSSL 3 REQUIRED)
if(METACOMM_GATEWAY_ONLY)
  find_sources(gateway_sources codec gateway testbed launcher)
  add_library(metacomm_host STATIC ${gateway_sources})
  target_link_libraries(metacomm_host PUBLIC metacomm OpenSSL::SSL zstd)
  add_executable(metacomm_cli cli/main.cc cli/portable_start.cc cli/launch/daemons.cc cli/launch/gateway.cc
                              cli/launch/serve_store.cc)
  target_compile_definitions(metacomm_cli PRIVATE METACOMM_GATEWAY_ONLY)
  set_target_properties(metacomm_cli PROPERTIES OUTPUT_NAME metacomm)
  target_link_libraries(metacomm_cli PRIVATE metacomm_host)
  return()
endif()

find_sources(host_sources ${host_directories})
# The Python reader links this file through launcher/config, and must not get libssl with its directory.
set_source_files_properties(gateway/link/credentials.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
add_library(metacomm_host STATIC ${host_sources})
target_link_libraries(metacomm_host PUBLIC metacomm OpenSSL::SSL zstd)

add_subdirectory(status_server)
if(METACOMM_PORTABLE)
  target_compile_definitions(metacomm_host PUBLIC METACOMM_LINKS_FORMAT_LIBRARIES)
  target_link_libraries(metacomm_host PUBLIC netcdf hdf5_hl hdf5 tiff z zstd)
else()
  add_subdirectory(python_reader)
endif()

find_sources(cli_sources cli)
add_executable(metacomm_cli ${cli_sources})
set_target_properties(metacomm_cli PROPERTIES OUTPUT_NAME metacomm)
target_link_libraries(metacomm_cli PRIVATE metacomm_host)
configure_file(cli/launch/mpiexec.metacomm ${CMAKE_BINARY_DIR}/bin/ COPYONLY)
install(PROGRAMS cli/launch/mpiexec.metacomm DESTINATION bin)

if(METACOMM_BUILD_TESTS OR CMAKE_CXX_FLAGS MATCHES "-fsanitize=fuzzer-no-link")
  find_sources(testing_sources testing)
  add_library(metacomm_testing STATIC ${testing_sources})
  target_link_libraries(metacomm_testing PUBLIC metacomm_host)
endif()

if(METACOMM_BUILD_TESTS)
  find_package(GTest REQUIRED)
  foreach(directory ${rank_directories} ${host_directories})
    file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${directory}/*_test.cc)
    if(test_sources)
      add_executable(${directory}_test ${test_sources})
      target_link_libraries(${directory}_test PRIVATE metacomm_testing GTest::gmock GTest::gtest_main)
      target_compile_definitions(${directory}_test PRIVATE METACOMM_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
      add_test(NAME ${directory}_test COMMAND ${directory}_test)
    endif()
  endforeach()
endif()

# The libFuzzer targets, which scripts/sanitize.sh builds and runs.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize=fuzzer-no-link")
  add_custom_target(fuzz_targets)
  file(GLOB_RECURSE fuzz_sources CONFIGURE_DEPENDS *_fuzz.cc)
  foreach(source ${fuzz_sources})
    cmake_path(GET source STEM name)
    add_executable(${name} ${source})
    target_link_libraries(${name} PRIVATE metacomm_testing -fsanitize=fuzzer)
    add_dependencies(fuzz_targets ${name})
  endforeach()
endif()

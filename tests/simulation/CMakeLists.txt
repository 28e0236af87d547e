file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(ensemble_simulator ${sources})
target_link_libraries(ensemble_simulator PRIVATE metacomm_testing)
add_test(NAME ensemble_simulator COMMAND ensemble_simulator)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(ensemble_simulator ${sources})
target_link_libraries(ensemble_simulator PRIVATE metacomm_testing)
add_test(NAME ensemble_simulator COMMAND ensemble_simulator)
# Commits are delayed while another site refuses the copy of a unit that already has an outcome.
add_test(NAME ensemble_simulator_delayed_commit COMMAND ensemble_simulator --first-seed 1048710 --seed-count 1)
# The master reads its log after the files were removed, and before the log has noticed that.
add_test(NAME ensemble_simulator_removed_log COMMAND ensemble_simulator --first-seed 2006981 --seed-count 1)
# The origin syncs the last records between its agent's timer and the notice of the end.
add_test(NAME ensemble_simulator_late_sync COMMAND ensemble_simulator --first-seed 3149 --seed-count 1)
add_test(NAME ensemble_simulator_mild_additions COMMAND ensemble_simulator --mild-additions --seed-count 50)
add_test(NAME ensemble_simulator_side_effects COMMAND ensemble_simulator --side-effects --seed-count 80)
# These have missed the re-issue bound, repeated a unit too often, or handled a unit twice.
foreach(seed 5396 3015465 3053278 3058800 3074435 3094060)
  add_test(NAME ensemble_simulator_${seed} COMMAND ensemble_simulator --first-seed ${seed} --seed-count 1)
endforeach()
# glibc overwrites freed memory, so that a use of it fails at once.
set_tests_properties(ensemble_simulator PROPERTIES
                     ENVIRONMENT GLIBC_TUNABLES=glibc.malloc.tcache_count=0:glibc.malloc.perturb=165)

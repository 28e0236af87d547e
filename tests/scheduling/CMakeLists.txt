add_library(scheduling_model STATIC job_model.cc job_shape.cc makespan_bound.cc resource_mix.cc site_model.cc
                                    study_model.cc)
target_link_libraries(scheduling_model PUBLIC metacomm_testing)

add_executable(shape_sweep shape_sweep.cc)
target_link_libraries(shape_sweep PRIVATE scheduling_model)
add_test(NAME shape_sweep COMMAND shape_sweep --shape-count 100 --min-median 0.97)

add_executable(skew_sweep skew_sweep.cc)
target_link_libraries(skew_sweep PRIVATE scheduling_model)

add_executable(simulate_lab simulate_lab.cc)
target_link_libraries(simulate_lab PRIVATE scheduling_model)

add_executable(resource_sweep resource_sweep.cc)
target_link_libraries(resource_sweep PRIVATE scheduling_model)

add_executable(simulate_study simulate_study.cc)
target_link_libraries(simulate_study PRIVATE scheduling_model)

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
find_package(GTest REQUIRED)
add_executable(scheduling_test ${test_sources})
target_link_libraries(scheduling_test PRIVATE scheduling_model GTest::gmock GTest::gtest_main)
add_test(NAME scheduling_test COMMAND scheduling_test)

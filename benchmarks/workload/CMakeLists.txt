add_library(workload STATIC member_times.c workload.c)
target_include_directories(workload PUBLIC .)
target_link_libraries(workload PUBLIC flood_model)

add_executable(ensemble_workload ensemble_workload.c)
target_link_libraries(ensemble_workload PRIVATE workload flood_support)

add_executable(describe_workload describe_workload.c)
target_link_libraries(describe_workload PRIVATE workload zstd)

add_executable(compression_benchmark compression_benchmark.cc data_sets.cc)
target_link_libraries(compression_benchmark PRIVATE metacomm_host workload)
# The workload's C headers multiply constants of different enumerations.
target_compile_options(compression_benchmark PRIVATE -Wno-deprecated-enum-enum-conversion)

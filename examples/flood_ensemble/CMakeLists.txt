# The model needs no metacomm, so the benchmarks also link it into other runtimes.
add_library(flood_model STATIC execution.c inundation.c member.c portable_math.c runoff.c)
target_include_directories(flood_model PUBLIC .)
# These flags let the solver vectorize, and change no value.
target_compile_options(flood_model PRIVATE -fno-math-errno -fno-trapping-math)
target_link_libraries(flood_model PUBLIC m)

add_library(flood_support STATIC member_types.c verification.c)
target_link_libraries(flood_support PUBLIC flood_model metacomm)

add_executable(flood_ensemble flood_ensemble.c)
target_link_libraries(flood_ensemble PRIVATE flood_support)

# The programs behind `python3 -m benchmarks.suite` (docs/benchmarks.md).
if(METACOMM_BUILD_TESTS AND NOT METACOMM_RANK_LIBRARY_ONLY)
  add_executable(wan_link wan/wan_link.c)
  add_subdirectory(links)
  add_subdirectory(workload)
  add_subdirectory(peers)
endif()

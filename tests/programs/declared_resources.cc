// As declared_resources.c, with the C++ interface.
#include <metacomm.hpp>

// clang-tidy has no omp.h.
extern "C" int omp_get_max_threads();

int main() {
  mc::Ensemble<int, int> ensemble;
  ensemble.unit_count = 20;
  ensemble.make_input = [](uint64_t unit_id) {
    mc::SetCores(1 + static_cast<int>(unit_id % 4));
    mc::SetMemory(256 << 20);
    mc::SetGpus(0);
    mc::SetNodes(1);
    mc::SetPriority(-1);
    return 0;
  };
  ensemble.compute_result = [](int) { return omp_get_max_threads(); };
  return ensemble.Run();
}

#include "ensemble/worker/resources/thread_pools.h"

#include <dlfcn.h>
#include <link.h>

#include <string>
#include <vector>

// For a static program. NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] void omp_set_num_threads(int thread_count);

namespace metacomm {

void ResizeThreadPools(uint32_t thread_count) {
  if (omp_set_num_threads != nullptr) omp_set_num_threads(static_cast<int>(thread_count));
  std::vector<std::string> paths;
  dl_iterate_phdr(
      [](dl_phdr_info* library, size_t, void* list) {
        if (library->dlpi_name[0] == '/')
          static_cast<std::vector<std::string>*>(list)->emplace_back(library->dlpi_name);
        return 0;
      },
      &paths);
  // Python loads its extensions, and so their libraries, outside the global scope.
  for (const std::string& path : paths) {
    void* const library = dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    for (const char* name :
         {"omp_set_num_threads", "openblas_set_num_threads", "openblas_set_num_threads64_",
          "scipy_openblas_set_num_threads", "scipy_openblas_set_num_threads64_", "MKL_Set_Num_Threads"}) {
      if (void* const function = dlsym(library, name))
        reinterpret_cast<void (*)(int)>(function)(static_cast<int>(thread_count));
    }
    if (void* const function = dlsym(library, "bli_thread_set_num_threads"))
      reinterpret_cast<void (*)(int64_t)>(function)(thread_count);
    dlclose(library);
  }
}

}  // namespace metacomm

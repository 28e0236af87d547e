#include "bindings/mpi/ensemble_detection.h"

#include <link.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "metacomm.h"

// With the static library, it is null unless the program itself refers to it.
#pragma weak mc_run_ensemble

namespace metacomm::mpi {
namespace {

// The names of the symbols and libraries that a loaded object defines or needs.
std::string_view GetDynamicStrings(const dl_phdr_info& object) {
  uintptr_t address = 0;
  size_t size = 0;
  for (const auto* segment = object.dlpi_phdr; segment != object.dlpi_phdr + object.dlpi_phnum; ++segment) {
    if (segment->p_type != PT_DYNAMIC) continue;
    const auto* entry = reinterpret_cast<const ElfW(Dyn)*>(object.dlpi_addr + segment->p_vaddr);
    for (; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_STRTAB) address = entry->d_un.d_ptr;
      if (entry->d_tag == DT_STRSZ) size = entry->d_un.d_val;
    }
  }
  // The loader does not relocate a read-only dynamic section.
  if (address < object.dlpi_addr) address += object.dlpi_addr;
  return {reinterpret_cast<const char*>(address), size};
}

// The names in the executable, then those in each library but metacomm's own.
struct LoadedObjects {
  std::vector<std::string_view> tables;
  bool has_shared_metacomm = false;

  bool NamesRunEnsemble() const {
    return std::ranges::any_of(tables, [](std::string_view table) {
      return table.find("mc_run_ensemble") != std::string_view::npos;
    });
  }
};

LoadedObjects ListLoadedObjects() {
  LoadedObjects objects;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* output) {
        auto& result = *static_cast<LoadedObjects*>(output);
        const bool is_own =
            std::string_view(object->dlpi_name).find("/libmetacomm") != std::string_view::npos;
        if (!is_own) result.tables.push_back(GetDynamicStrings(*object));
        result.has_shared_metacomm = result.has_shared_metacomm || is_own;
        return 0;
      },
      &objects);
  return objects;
}

}  // namespace

bool MayRunEnsemble() {
  if (&mc_run_ensemble == nullptr) return false;
  const LoadedObjects objects = ListLoadedObjects();
  // An interpreter, for example, may load any code later.
  return objects.tables.front().find("libmetacomm") == std::string_view::npos || objects.NamesRunEnsemble();
}

bool RefersToRunEnsemble() {
  const LoadedObjects objects = ListLoadedObjects();
  return &mc_run_ensemble != nullptr && (!objects.has_shared_metacomm || objects.NamesRunEnsemble());
}

}  // namespace metacomm::mpi

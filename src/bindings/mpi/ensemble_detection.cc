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

}  // namespace

bool MayRunEnsemble() {
  if (&mc_run_ensemble == nullptr) return false;
  // Of the executable, then of each library but metacomm's own.
  std::vector<std::string_view> tables;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* output) {
        if (std::string_view(object->dlpi_name).find("/libmetacomm") == std::string_view::npos) {
          static_cast<std::vector<std::string_view>*>(output)->push_back(GetDynamicStrings(*object));
        }
        return 0;
      },
      &tables);
  // An interpreter, for example, may load any code later.
  if (tables.front().find("libmetacomm") == std::string_view::npos) return true;
  return std::ranges::any_of(
      tables, [](std::string_view table) { return table.find("mc_run_ensemble") != std::string_view::npos; });
}

}  // namespace metacomm::mpi

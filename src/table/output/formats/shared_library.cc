#include "table/output/formats/shared_library.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <cstdlib>

#include "base/error.h"

namespace metacomm {
namespace {

struct LibraryName {
  const char* stem;
  // The functions that are used have the same signatures in all these versions.
  int oldest_version, newest_version;
  const char* debian_package;
  const char* path_variable;
};

void* LoadLibrary(const LibraryName& name) {
  if (const char* path = std::getenv(name.path_variable)) {
    if (void* library = dlopen(path, RTLD_NOW)) return library;
    throw Error(ErrorCode::kNotFound, fmt::format("{}: {}", name.path_variable, dlerror()));
  }
  for (int version = name.newest_version; version >= name.oldest_version; --version) {
    if (void* library = dlopen(fmt::format("{}.so.{}", name.stem, version).c_str(), RTLD_NOW)) return library;
  }
  throw Error(ErrorCode::kNotFound,
              fmt::format("this host has no {}: install it (Debian: {}), or set {} to its path", name.stem,
                          name.debian_package, name.path_variable));
}

void* FindFunction(void* library, const char* name) {
  if (void* function = dlsym(library, name)) return function;
  throw Error(ErrorCode::kNotFound, dlerror());
}

}  // namespace

void* FindNetcdfFunction(const char* name) {
  static void* const library = LoadLibrary({"libnetcdf", 7, 24, "libnetcdf19", "METACOMM_NETCDF_LIBRARY"});
  return FindFunction(library, name);
}

void* FindTiffFunction(const char* name) {
  static void* const library = LoadLibrary({"libtiff", 5, 6, "libtiff6", "METACOMM_TIFF_LIBRARY"});
  return FindFunction(library, name);
}

void* FindProjFunction(const char* name) {
  static void* const library = LoadLibrary({"libproj", 15, 30, "libproj25", "METACOMM_PROJ_LIBRARY"});
  return FindFunction(library, name);
}

}  // namespace metacomm

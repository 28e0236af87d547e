// The libraries of file formats are loaded on first use. libnetcdf alone needs about 45 others, which a
// worker or gateway should neither load nor require unless it reads that format. The portable builds link
// small versions of them instead.
#pragma once

namespace metacomm {

// Each throws kNotFound if the library or the function is absent.
void* FindNetcdfFunction(const char* name);
void* FindTiffFunction(const char* name);
void* FindProjFunction(const char* name);

}  // namespace metacomm

#ifdef METACOMM_LINKS_FORMAT_LIBRARIES
#define NETCDF_FUNCTION(name) (name)
#define TIFF_FUNCTION(name) (name)
#else
#define NETCDF_FUNCTION(name) reinterpret_cast<decltype(&(name))>(::metacomm::FindNetcdfFunction(#name))
// The reader calls some of these for each strip, so each use looks its function up once.
#define TIFF_FUNCTION(name)                                           \
  ([] {                                                               \
    static void* const address = ::metacomm::FindTiffFunction(#name); \
    return reinterpret_cast<decltype(&(name))>(address);              \
  }())
#endif

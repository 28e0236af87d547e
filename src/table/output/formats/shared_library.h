// The libraries of file formats are loaded on first use. libnetcdf alone needs about 45 others, which a
// worker or gateway should neither load nor require unless it reads that format.
#pragma once

namespace metacomm {

// Both throw kNotFound if the library or the function is absent.
void* FindNetcdfFunction(const char* name);
void* FindTiffFunction(const char* name);

}  // namespace metacomm

#define NETCDF_FUNCTION(name) reinterpret_cast<decltype(&(name))>(::metacomm::FindNetcdfFunction(#name))
#define TIFF_FUNCTION(name) reinterpret_cast<decltype(&(name))>(::metacomm::FindTiffFunction(#name))

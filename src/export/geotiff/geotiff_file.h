// A GeoTIFF file being written, with a named band for each map. libtiff is loaded on first use.
#pragma once

#include <netcdf.h>

#include <memory>

#include "export/georeference.h"

struct tiff;

namespace metacomm {

struct GeotiffBand {
  std::string name, units;
};

struct GeotiffDescription {
  uint64_t row_count = 0, column_count = 0;
  nc_type type = NC_DOUBLE;  // Numeric.
  Bytes missing_value;       // One element, or empty.
  Georeference georeference;
  std::vector<GeotiffBand> bands;

  // Adds a band for each map of an array of `shape`, named as in "depth_mean[3] threshold=0.1". The first
  // call sets the grid. Throws kInvalidArgument if the array has no maps, or other ones than those before it.
  void AddBands(const std::string& name, const std::string& suffix, const std::string& units,
                std::span<const uint64_t> shape, const Georeference& array_georeference);
};

// A grid whose rows run from south to north, or along x, is stored with north at the top. Every method throws
// kSystem on failure.
class GeotiffFile {
 public:
  // Throws kInvalidArgument if the format cannot hold the bands or their coordinates.
  GeotiffFile(std::string path, const GeotiffDescription& description);

  // Appends bands. `values` has whole maps, in row-major order and in the native format of the type.
  void WriteBands(ByteView values);
  void Close();

 private:
  template <typename... Values>
  void SetTag(uint32_t tag, Values... values);
  void SetGeoreference(const std::string& reference_system, const std::optional<GridTransform>& transform);
  void CheckSuccess(bool is_successful) const;

  std::string path_;
  size_t element_size_;
  // The file's cell (row, column) is the element first_index_ + row * row_step_ + column * column_step_.
  int64_t height_, width_, first_index_ = 0, row_step_, column_step_ = 1;
  int64_t strip_height_ = 1;
  uint32_t strip_count_ = 0;
  std::unique_ptr<tiff, void (*)(tiff*)> file_{nullptr, nullptr};
};

}  // namespace metacomm

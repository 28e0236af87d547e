// H5Tconvert from the ppc32 layout. It converts in place, so each call includes a copy of the input.
#include <hdf5.h>

#include <cstddef>
#include <cstring>

#include "measurement.h"

namespace {

using conversion::Record;

template <typename Value>
void MeasureConvert(const char* name, hid_t source_type, hid_t native_type,
                    const std::vector<Value>& values) {
  std::vector<Value> source = values;
  std::vector<Value> background(values.size());
  H5Tconvert(native_type, source_type, values.size(), source.data(), background.data(), H5P_DEFAULT);
  const size_t source_size = values.size() * H5Tget_size(source_type);
  conversion::MeasureCase(name, values, [&](Value* destination) {
    std::memcpy(destination, source.data(), source_size);
    H5Tconvert(source_type, native_type, values.size(), destination, background.data(), H5P_DEFAULT);
  });
}

hid_t MakeRecordType(bool is_native) {
  const hsize_t flag_count = 3;
  const hid_t type = H5Tcreate(H5T_COMPOUND, sizeof(Record));
  H5Tinsert(type, "tag", offsetof(Record, tag), H5T_NATIVE_CHAR);
  H5Tinsert(type, "count", offsetof(Record, count), is_native ? H5T_NATIVE_INT : H5T_STD_I32BE);
  H5Tinsert(type, "total", offsetof(Record, total), is_native ? H5T_NATIVE_LONG : H5T_STD_I32BE);
  H5Tinsert(type, "mean", offsetof(Record, mean), is_native ? H5T_NATIVE_DOUBLE : H5T_IEEE_F64BE);
  H5Tinsert(type, "flags", offsetof(Record, flags),
            H5Tarray_create2(is_native ? H5T_NATIVE_SHORT : H5T_STD_I16BE, 1, &flag_count));
  H5Tinsert(type, "ratio", offsetof(Record, ratio), is_native ? H5T_NATIVE_FLOAT : H5T_IEEE_F32BE);
  return type;
}

}  // namespace

int main() {
  MeasureConvert("double", H5T_IEEE_F64BE, H5T_NATIVE_DOUBLE, conversion::MakeDoubles());
  MeasureConvert("long", H5T_STD_I32BE, H5T_NATIVE_LONG, conversion::MakeLongs());
  MeasureConvert("record", MakeRecordType(false), MakeRecordType(true), conversion::MakeRecords());
}

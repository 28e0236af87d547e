// MPI_Unpack_external from external32; built once for MPICH and once for Open MPI.
#include <mpi.h>

#include <cstddef>

#include "measurement.h"

namespace {

template <typename Value>
void MeasureUnpack(const char* name, MPI_Datatype type, const std::vector<Value>& values) {
  const auto count = static_cast<int>(values.size());
  std::vector<char> packed(conversion::kDestinationSize);
  MPI_Aint size = 0;
  MPI_Pack_external("external32", values.data(), count, type, packed.data(), std::ssize(packed), &size);
  conversion::MeasureCase(name, values, [&](Value* destination) {
    MPI_Aint position = 0;
    MPI_Unpack_external("external32", packed.data(), size, &position, destination, count, type);
  });
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MeasureUnpack("double", MPI_DOUBLE, conversion::MakeDoubles());
  MeasureUnpack("long", MPI_LONG, conversion::MakeLongs());
  // MPICH 4.0 crashes on structs.
#ifndef MPICH
  using conversion::Record;
  const std::array lengths{1, 1, 1, 1, 3, 1};
  const std::array<MPI_Aint, 6> offsets{offsetof(Record, tag),   offsetof(Record, count),
                                        offsetof(Record, total), offsetof(Record, mean),
                                        offsetof(Record, flags), offsetof(Record, ratio)};
  const std::array types{MPI_CHAR, MPI_INT, MPI_LONG, MPI_DOUBLE, MPI_SHORT, MPI_FLOAT};
  MPI_Datatype record_type;
  MPI_Type_create_struct(6, lengths.data(), offsets.data(), types.data(), &record_type);
  MPI_Type_commit(&record_type);
  MeasureUnpack("record", record_type, conversion::MakeRecords());
#endif
  MPI_Finalize();
}

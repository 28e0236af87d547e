// The calls that deal in portable sizes (mpi/datatype/portable_form.h).
#include <climits>
#include <cstring>

#include "mpi/datatype/portable_form.h"
#include "mpi/datatype/probed_types.h"
#include "mpi/runtime/point_to_point.h"
#include "mpi/runtime/runtime.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

// A packed buffer that is packed again keeps its bytes.
PortableForm GetPackedForm(const Datatype& datatype) {
  return datatype.predefined_handle() == MPI_PACKED ? PortableForm::kCompact : mpi::GetPackedForm();
}

uint64_t GetPackedBufferSize(const Datatype& datatype, uint64_t count) {
  return count * GetPortableSize(*datatype.memory_type()->packed_type(), GetPackedForm(datatype));
}

// Returns the size that `values` take at `position` of a packed buffer of `buffer_size` bytes.
int CheckPackedRange(const Buffer& values, const void* packed, int buffer_size, int position) {
  const uint64_t size = GetPackedBufferSize(values.datatype(), values.count());
  CheckNonNegative(MPI_ERR_ARG, "position", position);
  if (position > buffer_size || size > static_cast<uint64_t>(buffer_size - position)) {
    throw MpiError(MPI_ERR_TRUNCATE, std::to_string(size) + " bytes at position " + std::to_string(position) +
                                         " exceed the packed buffer of " + std::to_string(buffer_size) +
                                         " bytes; MPI_Pack_size gives the size of packed values");
  }
  if (size > 0 && packed == nullptr) throw MpiError(MPI_ERR_BUFFER, "the packed buffer is NULL");
  return static_cast<int>(size);
}

// The number of scalars of `datatype` that the receive of `status` has written, or will write.
std::optional<uint64_t> CountElements(const MPI_Status& status, const Datatype& datatype) {
  std::optional<uint64_t> size = GetStatusSize(status);
  if (const int key = GetProbedTypeKey(status)) size = datatype.GetReceivedSize(GetProbedType(key), *size);
  return size ? CountScalars(*datatype.memory_type()->packed_type(), *size) : std::nullopt;
}

int NarrowCount(std::optional<uint64_t> count) {
  return count && *count <= INT_MAX ? static_cast<int>(*count) : MPI_UNDEFINED;
}

}  // namespace

int PMPI_Pack(const void* inbuf, int incount, MPI_Datatype datatype, void* outbuf, int outsize, int* position,
              MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] {
    const Buffer values(inbuf, incount, datatype);
    const int size = CheckPackedRange(values, outbuf, outsize, Dereference(position));
    const Block block = values.PackOrBorrow();
    EncodePortable(*block.type, block.bytes, static_cast<uint8_t*>(outbuf) + *position,
                   GetPackedForm(values.datatype()));
    RecordPackedContent(values.datatype().has_opaque_bytes() ? PackedContent::kOwnBytes
                                                             : PackedContent::kValues);
    *position += size;
  });
}

int PMPI_Unpack(const void* inbuf, int insize, int* position, void* outbuf, int outcount,
                MPI_Datatype datatype, MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] {
    const Buffer values(outbuf, outcount, datatype);
    const int size = CheckPackedRange(values, inbuf, insize, Dereference(position));
    // Refused values are consumed too, so that the following ones can be read.
    const int start = std::exchange(*position, *position + size);
    values.datatype().UnpackBuffer(Buffer(inbuf, size, MPI_PACKED).Displace(start).GetBytes(), outbuf,
                                   values.count());
  });
}

int PMPI_Pack_size(int incount, MPI_Datatype datatype, MPI_Comm comm, int* size) {
  return GuardCall(comm, __func__, [&] {
    CheckNonNegative(MPI_ERR_COUNT, "count", incount);
    Dereference(size) = NarrowCount(GetPackedBufferSize(*GetDatatypeTable().Get(datatype), incount));
  });
}

int PMPI_Get_count(const MPI_Status* status, MPI_Datatype datatype, int* count) {
  return GuardCall(__func__, [&] {
    const Datatype& type = *GetDatatypeTable().Get(datatype);
    const std::optional<uint64_t> scalar_count = CountElements(Dereference(status), type);
    const uint64_t value_length = std::max<uint64_t>(type.memory_type()->scalar_count(), 1);
    Dereference(count) = scalar_count && *scalar_count % value_length == 0
                             ? NarrowCount(*scalar_count / value_length)
                             : MPI_UNDEFINED;
  });
}

int PMPI_Get_elements(const MPI_Status* status, MPI_Datatype datatype, int* count) {
  return GuardCall(__func__, [&] {
    Dereference(count) = NarrowCount(CountElements(Dereference(status), *GetDatatypeTable().Get(datatype)));
  });
}

int PMPI_Get_elements_x(const MPI_Status* status, MPI_Datatype datatype, MPI_Count* count) {
  return GuardCall(__func__, [&] {
    const std::optional<uint64_t> scalar_count =
        CountElements(Dereference(status), *GetDatatypeTable().Get(datatype));
    Dereference(count) = scalar_count ? static_cast<MPI_Count>(*scalar_count) : MPI_UNDEFINED;
  });
}

int PMPI_Status_set_elements(MPI_Status* status, MPI_Datatype datatype, int count) {
  return PMPI_Status_set_elements_x(status, datatype, count);
}

int PMPI_Status_set_elements_x(MPI_Status* status, MPI_Datatype datatype, MPI_Count count) {
  return GuardCall(__func__, [&] {
    CheckNonNegative(MPI_ERR_COUNT, "count", count);
    SetStatusSize(Dereference(status),
                  GetPortableSize(*GetDatatypeTable().Get(datatype)->memory_type()->packed_type(), count));
    SetProbedTypeKey(*status, 0);
  });
}

int PMPI_Status_c2f(const MPI_Status* c_status, MPI_Fint* f_status) {
  return GuardCall(__func__,
                   [&] { std::memcpy(&Dereference(f_status), &Dereference(c_status), sizeof(MPI_Status)); });
}

int PMPI_Status_f2c(const MPI_Fint* f_status, MPI_Status* c_status) {
  return GuardCall(__func__,
                   [&] { std::memcpy(&Dereference(c_status), &Dereference(f_status), sizeof(MPI_Status)); });
}

// The entry points whose arguments differ from C's. The names of MPI-1 have addresses in default integers.
#include <vector>

#include "bindings/fortran/arguments.h"

using namespace metacomm::fortran;

static_assert(sizeof(MPI_Status) == 6 * sizeof(MPI_Fint), "MPI_STATUS_SIZE in generate_bindings.py");

namespace {

// An address keeps its low 32 bits, so the difference of two is right.
template <typename Argument, typename Function>
int GetNarrowAddress(Function* get_address, Argument argument, int* result) {
  MPI_Aint address = 0;
  const int error_code = get_address(argument, &address);
  *result = static_cast<int>(address);
  return error_code;
}

std::vector<MPI_Aint> WidenAddresses(const int* addresses, int count) {
  return {addresses, addresses + std::max(count, 0)};
}

}  // namespace

extern "C" {

// GNU Fortran aligns common blocks for the widest vector registers.
alignas(64) int metacomm_buffers_[4];
alignas(64) MPI_Status metacomm_statuses_[2];

[[gnu::weak]] void mpi_address_(void* location, int* address, int* ierror) {
  ReportError(GetNarrowAddress(MPI_Get_address, TranslateBuffer(location), address), ierror);
}
METACOMM_ADD_ALIASES(mpi_address);

[[gnu::weak]] void mpi_type_extent_(const MPI_Datatype* datatype, int* result, int* ierror) {
  ReportError(GetNarrowAddress(MPI_Type_extent, *datatype, result), ierror);
}
METACOMM_ADD_ALIASES(mpi_type_extent);

[[gnu::weak]] void mpi_type_lb_(const MPI_Datatype* datatype, int* result, int* ierror) {
  ReportError(GetNarrowAddress(MPI_Type_lb, *datatype, result), ierror);
}
METACOMM_ADD_ALIASES(mpi_type_lb);

[[gnu::weak]] void mpi_type_ub_(const MPI_Datatype* datatype, int* result, int* ierror) {
  ReportError(GetNarrowAddress(MPI_Type_ub, *datatype, result), ierror);
}
METACOMM_ADD_ALIASES(mpi_type_ub);

[[gnu::weak]] void mpi_type_hvector_(const int* count, const int* blocklength, const int* stride,
                                     const MPI_Datatype* oldtype, MPI_Datatype* newtype, int* ierror) {
  ReportError(MPI_Type_create_hvector(*count, *blocklength, *stride, *oldtype, newtype), ierror);
}
METACOMM_ADD_ALIASES(mpi_type_hvector);

[[gnu::weak]] void mpi_type_hindexed_(const int* count, const int* blocklengths, const int* displacements,
                                      const MPI_Datatype* oldtype, MPI_Datatype* newtype, int* ierror) {
  ReportError(MPI_Type_create_hindexed(*count, blocklengths, WidenAddresses(displacements, *count).data(),
                                       *oldtype, newtype),
              ierror);
}
METACOMM_ADD_ALIASES(mpi_type_hindexed);

[[gnu::weak]] void mpi_type_struct_(const int* count, const int* blocklengths, const int* displacements,
                                    const MPI_Datatype* types, MPI_Datatype* newtype, int* ierror) {
  ReportError(MPI_Type_create_struct(*count, blocklengths, WidenAddresses(displacements, *count).data(),
                                     types, newtype),
              ierror);
}
METACOMM_ADD_ALIASES(mpi_type_struct);

[[gnu::weak]] void mpi_pcontrol_(const int* level) { MPI_Pcontrol(*level); }
METACOMM_ADD_ALIASES(mpi_pcontrol);

// Only mpi_f08 has a variable for the address.
[[gnu::weak]] void mpi_buffer_detach_f08_(void** buffer_addr, int* size, int* ierror) {
  ReportError(MPI_Buffer_detach(static_cast<void*>(buffer_addr), size), ierror);
}

[[gnu::weak]] void mpi_buffer_detach_(void* /*buffer*/, int* size, int* ierror) {
  void* address = nullptr;
  mpi_buffer_detach_f08_(&address, size, ierror);
}
[[gnu::alias("mpi_buffer_detach_")]] decltype(mpi_buffer_detach_) pmpi_buffer_detach_;
[[gnu::alias("mpi_buffer_detach_f08_")]] decltype(mpi_buffer_detach_f08_) pmpi_buffer_detach_f08_;

}  // extern "C"

// The buffer of a non-blocking call. The modules pass its descriptor, because the contiguous copy that a
// compiler makes of an array section would not outlive the call.
#pragma once

#include <ISO_Fortran_binding.h>

#include "mpi.h"

namespace metacomm::fortran {

// Returns MPI_SUCCESS, or raises an error of class MPI_ERR_BUFFER on `comm`.
int RequireContiguous(const CFI_cdesc_t* array, MPI_Comm comm);

// Describes `count` values of `datatype` in the elements of an array as the arguments of a C call.
struct ArraySection {
  // Errors are raised on `comm`.
  ArraySection(const CFI_cdesc_t* array, int value_count, MPI_Datatype value_type, MPI_Comm comm);
  ArraySection(const ArraySection&) = delete;
  ArraySection& operator=(const ArraySection&) = delete;
  ~ArraySection();

  int count;
  MPI_Datatype datatype;
  int error_code = MPI_SUCCESS;
  bool owns_datatype = false;
};

}  // namespace metacomm::fortran

#include "bindings/fortran/array_section.h"

#include <vector>

namespace metacomm::fortran {
namespace {

bool IsContiguous(const CFI_cdesc_t& array) {
  auto stride = static_cast<CFI_index_t>(array.elem_len);
  bool is_contiguous = true;
  for (int index = 0; index < array.rank; ++index) {
    const CFI_dim_t& dimension = array.dim[index];
    if (dimension.extent == 0) return true;
    is_contiguous &= dimension.extent == 1 || dimension.sm == stride;
    stride *= dimension.extent;
  }
  return is_contiguous;
}

}  // namespace

int RequireContiguous(const CFI_cdesc_t* array, MPI_Comm comm) {
  if (IsContiguous(*array)) return MPI_SUCCESS;
  static const int error_code = [] {
    int code = MPI_ERR_BUFFER;
    PMPI_Add_error_code(MPI_ERR_BUFFER, &code);
    PMPI_Add_error_string(code, "MPI_ERR_BUFFER: this non-blocking call needs a contiguous array");
    return code;
  }();
  PMPI_Comm_call_errhandler(comm, error_code);
  return error_code;
}

ArraySection::ArraySection(const CFI_cdesc_t* array, int value_count, MPI_Datatype value_type, MPI_Comm comm)
    : count(value_count), datatype(value_type) {
  if (IsContiguous(*array) || value_count <= 0) return;
  MPI_Aint lower_bound = 0, extent = 0, true_extent = 0;
  PMPI_Type_get_extent(value_type, &lower_bound, &extent);
  PMPI_Type_get_true_extent(value_type, &lower_bound, &true_extent);
  const auto element_size = static_cast<MPI_Aint>(array->elem_len);
  // Each value must lie within one element.
  const bool fits = extent > 0 && element_size >= extent && element_size % extent == 0 && lower_bound >= 0 &&
                    lower_bound + true_extent <= extent;
  std::vector<MPI_Aint> offsets;
  for (MPI_Aint index = 0; fits && index < value_count; ++index) {
    MPI_Aint element_index = index / (element_size / extent);
    MPI_Aint offset = index % (element_size / extent) * extent;
    for (int level = 0; level < array->rank; element_index /= array->dim[level++].extent) {
      offset += element_index % array->dim[level].extent * array->dim[level].sm;
    }
    if (element_index == 0) offsets.push_back(offset);
  }
  if (std::ssize(offsets) != value_count) {
    error_code = RequireContiguous(array, comm);
    return;
  }
  count = 1;
  error_code = PMPI_Type_create_hindexed_block(value_count, 1, offsets.data(), value_type, &datatype);
  owns_datatype = error_code == MPI_SUCCESS;
  if (owns_datatype) PMPI_Type_commit(&datatype);
}

ArraySection::~ArraySection() {
  if (owns_datatype) PMPI_Type_free(&datatype);
}

}  // namespace metacomm::fortran

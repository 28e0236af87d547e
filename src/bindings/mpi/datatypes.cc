#include <climits>

#include "bindings/mpi/text.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

const MemoryTypePtr& GetLayout(MPI_Datatype datatype) {
  return GetDatatypeTable().Get(datatype)->memory_type();
}

template <typename Factory>
int CreateDatatype(const char* function, MPI_Datatype* newtype, const Factory& make_layout) {
  return GuardCall(function, [&] {
    Dereference(newtype);
    *newtype = GetDatatypeTable().Insert(std::make_shared<Datatype>(make_layout()));
  });
}

uint64_t CheckCount(int count, const char* parameter = "count") {
  CheckNonNegative(MPI_ERR_COUNT, parameter, count);
  return static_cast<uint64_t>(count);
}

template <typename Element>
std::span<const Element> CheckArray(const Element* elements, int count) {
  if (CheckCount(count) > 0) Dereference(elements);
  return {elements, static_cast<size_t>(count)};
}

MemoryTypePtr MakeBlock(MPI_Datatype element, int length) {
  if (length == 1) return GetLayout(element);
  return MemoryType::MakeArray(GetLayout(element), {CheckCount(length, "block length")});
}

// `unit` is the size in bytes of a displacement of 1.
template <typename Displacement>
MemoryTypePtr MakeIndexed(MPI_Datatype element, std::span<const int> lengths,
                          const Displacement* displacements, int64_t unit) {
  std::vector<MemoryBlock> blocks;
  for (const Displacement displacement : CheckArray(displacements, static_cast<int>(lengths.size()))) {
    blocks.push_back({displacement * unit, CheckCount(lengths[blocks.size()], "block length")});
  }
  return MemoryType::MakeIndexed(GetLayout(element), std::move(blocks));
}

MemoryTypePtr MakeSubarray(std::span<const int> sizes, std::span<const int> subsizes,
                           std::span<const int> starts, int order, MemoryTypePtr layout) {
  if (order != MPI_ORDER_C && order != MPI_ORDER_FORTRAN) ThrowInvalidValue(MPI_ERR_ARG, "order", order);
  int64_t stride = layout->extent();
  int64_t offset = 0;
  for (size_t level = 0; level < sizes.size(); ++level) {
    const size_t index = order == MPI_ORDER_C ? sizes.size() - 1 - level : level;
    if (subsizes[index] < 0 || starts[index] < 0 || int64_t{starts[index]} + subsizes[index] > sizes[index]) {
      throw MpiError(MPI_ERR_ARG,
                     "dimension " + std::to_string(index) + " of the subarray exceeds the array");
    }
    layout = MemoryType::MakeStrided(layout, subsizes[index], stride);
    int64_t next_stride = 0;
    if (__builtin_mul_overflow(stride, sizes[index], &next_stride)) {
      throw MpiError(MPI_ERR_ARG, "the size of the array exceeds 2^63 bytes");
    }
    offset += starts[index] * std::exchange(stride, next_stride);
  }
  return MemoryType::MakeResized(MemoryType::MakeIndexed(layout, {{offset, 1}}), 0, stride);
}

}  // namespace

int PMPI_Type_contiguous(int count, MPI_Datatype oldtype, MPI_Datatype* newtype) {
  return CreateDatatype(__func__, newtype, [&] { return MakeBlock(oldtype, count); });
}

int PMPI_Type_vector(int count, int blocklength, int stride, MPI_Datatype oldtype, MPI_Datatype* newtype) {
  return CreateDatatype(__func__, newtype, [&] {
    return MemoryType::MakeStrided(MakeBlock(oldtype, blocklength), CheckCount(count),
                                   stride * GetLayout(oldtype)->extent());
  });
}

int PMPI_Type_create_hvector(int count, int blocklength, MPI_Aint stride, MPI_Datatype oldtype,
                             MPI_Datatype* newtype) {
  return CreateDatatype(__func__, newtype, [&] {
    return MemoryType::MakeStrided(MakeBlock(oldtype, blocklength), CheckCount(count), stride);
  });
}

int PMPI_Type_indexed(int count, const int array_of_blocklengths[], const int array_of_displacements[],
                      MPI_Datatype oldtype, MPI_Datatype* newtype) {
  return CreateDatatype(__func__, newtype, [&] {
    return MakeIndexed(oldtype, CheckArray(array_of_blocklengths, count), array_of_displacements,
                       GetLayout(oldtype)->extent());
  });
}

int PMPI_Type_create_hindexed(int count, const int array_of_blocklengths[],
                              const MPI_Aint array_of_displacements[], MPI_Datatype oldtype,
                              MPI_Datatype* newtype) {
  return CreateDatatype(__func__, newtype, [&] {
    return MakeIndexed(oldtype, CheckArray(array_of_blocklengths, count), array_of_displacements, 1);
  });
}

int PMPI_Type_create_indexed_block(int count, int blocklength, const int array_of_displacements[],
                                   MPI_Datatype oldtype, MPI_Datatype* newtype) {
  return CreateDatatype(__func__, newtype, [&] {
    return MakeIndexed(oldtype, std::vector(CheckCount(count), blocklength), array_of_displacements,
                       GetLayout(oldtype)->extent());
  });
}

int PMPI_Type_create_hindexed_block(int count, int blocklength, const MPI_Aint array_of_displacements[],
                                    MPI_Datatype oldtype, MPI_Datatype* newtype) {
  return CreateDatatype(__func__, newtype, [&] {
    return MakeIndexed(oldtype, std::vector(CheckCount(count), blocklength), array_of_displacements, 1);
  });
}

int PMPI_Type_create_struct(int count, const int array_of_blocklengths[],
                            const MPI_Aint array_of_displacements[], const MPI_Datatype array_of_types[],
                            MPI_Datatype* newtype) {
  return CreateDatatype(__func__, newtype, [&] {
    const auto lengths = CheckArray(array_of_blocklengths, count);
    const auto displacements = CheckArray(array_of_displacements, count);
    const auto types = CheckArray(array_of_types, count);
    std::vector<MemoryField> fields;
    for (int index = 0; index < count; ++index) {
      if (lengths[index] != 0)
        fields.push_back({"", displacements[index], MakeBlock(types[index], lengths[index])});
    }
    return MemoryType::MakeStruct(std::move(fields));
  });
}

int PMPI_Type_create_subarray(int ndims, const int array_of_sizes[], const int array_of_subsizes[],
                              const int array_of_starts[], int order, MPI_Datatype oldtype,
                              MPI_Datatype* newtype) {
  return CreateDatatype(__func__, newtype, [&] {
    return MakeSubarray(CheckArray(array_of_sizes, ndims), CheckArray(array_of_subsizes, ndims),
                        CheckArray(array_of_starts, ndims), order, GetLayout(oldtype));
  });
}

int PMPI_Type_create_resized(MPI_Datatype oldtype, MPI_Aint lb, MPI_Aint extent, MPI_Datatype* newtype) {
  return CreateDatatype(__func__, newtype,
                        [&] { return MemoryType::MakeResized(GetLayout(oldtype), lb, extent); });
}

int PMPI_Type_dup(MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const int error_code = CreateDatatype(__func__, newtype, [&] { return GetLayout(oldtype); });
  if (error_code != MPI_SUCCESS || !GetDatatypeTable().Get(oldtype)->is_committed()) return error_code;
  return PMPI_Type_commit(newtype);
}

int PMPI_Type_commit(MPI_Datatype* datatype) {
  return GuardCall(__func__, [&] { GetDatatypeTable().Get(Dereference(datatype))->Commit(); });
}

int PMPI_Type_free(MPI_Datatype* datatype) {
  return GuardCall(__func__, [&] {
    if (GetDatatypeTable().Get(Dereference(datatype))->predefined_handle() != MPI_DATATYPE_NULL) {
      throw MpiError(MPI_ERR_TYPE, "a predefined datatype cannot be freed");
    }
    GetDatatypeTable().Remove(std::exchange(*datatype, MPI_DATATYPE_NULL));
  });
}

int PMPI_Type_size(MPI_Datatype datatype, int* size) {
  return GuardCall(__func__, [&] {
    const uint64_t data_size = GetLayout(datatype)->data_size();
    Dereference(size) = data_size > INT_MAX ? MPI_UNDEFINED : static_cast<int>(data_size);
  });
}

int PMPI_Type_size_x(MPI_Datatype datatype, MPI_Count* size) {
  return GuardCall(__func__,
                   [&] { Dereference(size) = static_cast<MPI_Count>(GetLayout(datatype)->data_size()); });
}

int PMPI_Type_get_extent(MPI_Datatype datatype, MPI_Aint* lb, MPI_Aint* extent) {
  return GuardCall(__func__, [&] {
    Dereference(lb) = static_cast<MPI_Aint>(GetLayout(datatype)->lower_bound());
    Dereference(extent) = static_cast<MPI_Aint>(GetLayout(datatype)->extent());
  });
}

int PMPI_Type_get_true_extent(MPI_Datatype datatype, MPI_Aint* true_lb, MPI_Aint* true_extent) {
  return GuardCall(__func__, [&] {
    Dereference(true_lb) = static_cast<MPI_Aint>(GetLayout(datatype)->true_lower_bound());
    Dereference(true_extent) = static_cast<MPI_Aint>(GetLayout(datatype)->true_extent());
  });
}

int PMPI_Type_extent(MPI_Datatype datatype, MPI_Aint* extent) {
  MPI_Aint lower_bound = 0;
  return PMPI_Type_get_extent(datatype, &lower_bound, extent);
}

int PMPI_Type_set_name(MPI_Datatype datatype, const char* type_name) {
  return GuardCall(__func__, [&] { GetDatatypeTable().Get(datatype)->name = &Dereference(type_name); });
}

int PMPI_Type_get_name(MPI_Datatype datatype, char* type_name, int* resultlen) {
  return GuardCall(__func__, [&] {
    ReportText(GetDatatypeTable().Get(datatype)->name, MPI_MAX_OBJECT_NAME, type_name, resultlen);
  });
}

int PMPI_Get_address(const void* location, MPI_Aint* address) {
  return GuardCall(__func__, [&] { Dereference(address) = reinterpret_cast<MPI_Aint>(location); });
}

MPI_Aint PMPI_Aint_add(MPI_Aint base, MPI_Aint disp) {
  return static_cast<MPI_Aint>(static_cast<uintptr_t>(base) + static_cast<uintptr_t>(disp));
}

MPI_Aint PMPI_Aint_diff(MPI_Aint addr1, MPI_Aint addr2) {
  return static_cast<MPI_Aint>(static_cast<uintptr_t>(addr1) - static_cast<uintptr_t>(addr2));
}

// The calls that create and free datatypes.
#include "bindings/mpi/arguments.h"
#include "mpi/datatype/handle_retention.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

// The arguments of a constructor, in the order of MPI_Type_get_contents. An array is read only after the
// constructor has checked it.
template <typename Element>
struct Array {
  const Element* elements;
  int count;
};
struct Arguments {
  int combiner;
  std::initializer_list<Array<int>> integers;
  std::initializer_list<Array<MPI_Aint>> addresses;
  Array<MPI_Datatype> datatypes;
};

template <typename Element>
std::vector<Element> Concatenate(std::initializer_list<Array<Element>> arrays) {
  std::vector<Element> values;
  for (const auto& [elements, count] : arrays) values.insert(values.end(), elements, elements + count);
  return values;
}

template <typename Factory>
int CreateDatatype(const char* function, MPI_Datatype* newtype, const Arguments& arguments,
                   const Factory& make_layout) {
  return GuardCall(function, [&] {
    Dereference(newtype);
    auto datatype = std::make_shared<Datatype>(make_layout());
    datatype->constructor = {arguments.combiner, Concatenate(arguments.integers),
                             Concatenate(arguments.addresses)};
    for (const MPI_Datatype part : Concatenate<MPI_Datatype>({arguments.datatypes})) {
      datatype->constructor.datatypes.push_back(GetDatatypeTable().Get(part));
    }
    *newtype = GetDatatypeTable().Insert(std::move(datatype));
  });
}

uint64_t CheckCount(int count, const char* parameter = "count") {
  CheckNonNegative(MPI_ERR_COUNT, parameter, count);
  return static_cast<uint64_t>(count);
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
  const Arguments arguments{MPI_COMBINER_CONTIGUOUS, {{&count, 1}}, {}, {&oldtype, 1}};
  return CreateDatatype(__func__, newtype, arguments, [&] { return MakeBlock(oldtype, count); });
}

int PMPI_Type_vector(int count, int blocklength, int stride, MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Arguments arguments{
      MPI_COMBINER_VECTOR, {{&count, 1}, {&blocklength, 1}, {&stride, 1}}, {}, {&oldtype, 1}};
  return CreateDatatype(__func__, newtype, arguments, [&] {
    return MemoryType::MakeStrided(MakeBlock(oldtype, blocklength), CheckCount(count),
                                   stride * GetLayout(oldtype)->extent());
  });
}

int PMPI_Type_create_hvector(int count, int blocklength, MPI_Aint stride, MPI_Datatype oldtype,
                             MPI_Datatype* newtype) {
  const Arguments arguments{
      MPI_COMBINER_HVECTOR, {{&count, 1}, {&blocklength, 1}}, {{&stride, 1}}, {&oldtype, 1}};
  return CreateDatatype(__func__, newtype, arguments, [&] {
    return MemoryType::MakeStrided(MakeBlock(oldtype, blocklength), CheckCount(count), stride);
  });
}

int PMPI_Type_indexed(int count, const int array_of_blocklengths[], const int array_of_displacements[],
                      MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Arguments arguments{MPI_COMBINER_INDEXED,
                            {{&count, 1}, {array_of_blocklengths, count}, {array_of_displacements, count}},
                            {},
                            {&oldtype, 1}};
  return CreateDatatype(__func__, newtype, arguments, [&] {
    return MakeIndexed(oldtype, CheckArray(array_of_blocklengths, count), array_of_displacements,
                       GetLayout(oldtype)->extent());
  });
}

int PMPI_Type_create_hindexed(int count, const int array_of_blocklengths[],
                              const MPI_Aint array_of_displacements[], MPI_Datatype oldtype,
                              MPI_Datatype* newtype) {
  const Arguments arguments{MPI_COMBINER_HINDEXED,
                            {{&count, 1}, {array_of_blocklengths, count}},
                            {{array_of_displacements, count}},
                            {&oldtype, 1}};
  return CreateDatatype(__func__, newtype, arguments, [&] {
    return MakeIndexed(oldtype, CheckArray(array_of_blocklengths, count), array_of_displacements, 1);
  });
}

int PMPI_Type_create_indexed_block(int count, int blocklength, const int array_of_displacements[],
                                   MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Arguments arguments{MPI_COMBINER_INDEXED_BLOCK,
                            {{&count, 1}, {&blocklength, 1}, {array_of_displacements, count}},
                            {},
                            {&oldtype, 1}};
  return CreateDatatype(__func__, newtype, arguments, [&] {
    return MakeIndexed(oldtype, std::vector(CheckCount(count), blocklength), array_of_displacements,
                       GetLayout(oldtype)->extent());
  });
}

int PMPI_Type_create_hindexed_block(int count, int blocklength, const MPI_Aint array_of_displacements[],
                                    MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Arguments arguments{MPI_COMBINER_HINDEXED_BLOCK,
                            {{&count, 1}, {&blocklength, 1}},
                            {{array_of_displacements, count}},
                            {&oldtype, 1}};
  return CreateDatatype(__func__, newtype, arguments, [&] {
    return MakeIndexed(oldtype, std::vector(CheckCount(count), blocklength), array_of_displacements, 1);
  });
}

int PMPI_Type_create_struct(int count, const int array_of_blocklengths[],
                            const MPI_Aint array_of_displacements[], const MPI_Datatype array_of_types[],
                            MPI_Datatype* newtype) {
  const Arguments arguments{MPI_COMBINER_STRUCT,
                            {{&count, 1}, {array_of_blocklengths, count}},
                            {{array_of_displacements, count}},
                            {array_of_types, count}};
  return CreateDatatype(__func__, newtype, arguments, [&] {
    const auto lengths = CheckArray(array_of_blocklengths, count);
    const auto displacements = CheckArray(array_of_displacements, count);
    const auto types = CheckArray(array_of_types, count);
    std::vector<MemoryField> fields;
    std::optional<int64_t> lower_bound, upper_bound;
    for (int index = 0; index < count; ++index) {
      const int64_t offset = displacements[index];
      if (types[index] == MPI_LB) {
        lower_bound = std::min(offset, lower_bound.value_or(offset));
      } else if (types[index] == MPI_UB) {
        upper_bound = std::max(offset, upper_bound.value_or(offset));
      } else if (lengths[index] != 0) {
        fields.push_back({"", offset, MakeBlock(types[index], lengths[index])});
      }
    }
    MemoryTypePtr layout = MemoryType::MakeStruct(std::move(fields));
    if (!lower_bound && !upper_bound) return layout;
    const int64_t lower = lower_bound.value_or(layout->lower_bound());
    return MemoryType::MakeResized(layout, lower,
                                   upper_bound.value_or(layout->lower_bound() + layout->extent()) - lower);
  });
}

int PMPI_Type_create_subarray(int ndims, const int array_of_sizes[], const int array_of_subsizes[],
                              const int array_of_starts[], int order, MPI_Datatype oldtype,
                              MPI_Datatype* newtype) {
  const Arguments arguments{MPI_COMBINER_SUBARRAY,
                            {{&ndims, 1},
                             {array_of_sizes, ndims},
                             {array_of_subsizes, ndims},
                             {array_of_starts, ndims},
                             {&order, 1}},
                            {},
                            {&oldtype, 1}};
  return CreateDatatype(__func__, newtype, arguments, [&] {
    return MakeSubarray(CheckArray(array_of_sizes, ndims), CheckArray(array_of_subsizes, ndims),
                        CheckArray(array_of_starts, ndims), order, GetLayout(oldtype));
  });
}

int PMPI_Type_create_resized(MPI_Datatype oldtype, MPI_Aint lb, MPI_Aint extent, MPI_Datatype* newtype) {
  const Arguments arguments{MPI_COMBINER_RESIZED, {}, {{&lb, 1}, {&extent, 1}}, {&oldtype, 1}};
  return CreateDatatype(__func__, newtype, arguments,
                        [&] { return MemoryType::MakeResized(GetLayout(oldtype), lb, extent); });
}

int PMPI_Type_dup(MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Arguments arguments{MPI_COMBINER_DUP, {}, {}, {&oldtype, 1}};
  const int error_code = CreateDatatype(__func__, newtype, arguments, [&] { return GetLayout(oldtype); });
  if (error_code != MPI_SUCCESS) return error_code;
  return GuardCall(__func__, [&] {
    const Datatype& original = *GetDatatypeTable().Get(oldtype);
    Datatype& copy = *GetDatatypeTable().Get(*newtype);
    if (original.is_committed()) copy.Commit();
    original.attributes.CopyTo(oldtype, copy.attributes, *newtype);
  });
}

int PMPI_Type_commit(MPI_Datatype* datatype) {
  return GuardCall(__func__, [&] { GetDatatypeTable().Get(Dereference(datatype))->Commit(); });
}

int PMPI_Type_free(MPI_Datatype* datatype) {
  return GuardCall(__func__, [&] {
    if (GetDatatypeTable().Get(Dereference(datatype))->predefined_handle() != MPI_DATATYPE_NULL) {
      throw MpiError(MPI_ERR_TYPE, "a predefined datatype cannot be freed");
    }
    GetDatatypeTable().Get(*datatype)->attributes.DeleteAll(*datatype);
    FreeDatatypeHandle(std::exchange(*datatype, MPI_DATATYPE_NULL));
  });
}

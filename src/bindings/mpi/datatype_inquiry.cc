// The calls that describe datatypes and addresses.
#include <climits>

#include "bindings/mpi/arguments.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

const Datatype::Constructor& GetConstructor(MPI_Datatype handle) {
  const Datatype& datatype = *GetDatatypeTable().Get(handle);
  if (datatype.constructor.combiner == MPI_COMBINER_NAMED &&
      datatype.predefined_handle() == MPI_DATATYPE_NULL) {
    throw MpiError(MPI_ERR_TYPE, "a type of mc_create_record_type has no MPI constructor");
  }
  return datatype.constructor;
}

// The program frees the handle of a derived type.
MPI_Datatype CreateHandle(const Datatype& datatype) {
  if (datatype.predefined_handle() != MPI_DATATYPE_NULL) return datatype.predefined_handle();
  auto copy = std::make_shared<Datatype>(datatype.memory_type());
  copy->constructor = datatype.constructor;
  return GetDatatypeTable().Insert(std::move(copy));
}

}  // namespace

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

int PMPI_Type_lb(MPI_Datatype datatype, MPI_Aint* displacement) {
  MPI_Aint extent = 0;
  return PMPI_Type_get_extent(datatype, displacement, &extent);
}

int PMPI_Type_ub(MPI_Datatype datatype, MPI_Aint* displacement) {
  return GuardCall(__func__, [&] {
    Dereference(displacement) =
        static_cast<MPI_Aint>(GetLayout(datatype)->lower_bound() + GetLayout(datatype)->extent());
  });
}

int PMPI_Type_get_extent_x(MPI_Datatype datatype, MPI_Count* lb, MPI_Count* extent) {
  return GuardCall(__func__, [&] {
    Dereference(lb) = GetLayout(datatype)->lower_bound();
    Dereference(extent) = GetLayout(datatype)->extent();
  });
}

int PMPI_Type_get_true_extent_x(MPI_Datatype datatype, MPI_Count* true_lb, MPI_Count* true_extent) {
  return GuardCall(__func__, [&] {
    Dereference(true_lb) = GetLayout(datatype)->true_lower_bound();
    Dereference(true_extent) = GetLayout(datatype)->true_extent();
  });
}

int PMPI_Type_get_envelope(MPI_Datatype datatype, int* num_integers, int* num_addresses, int* num_datatypes,
                           int* combiner) {
  return GuardCall(__func__, [&] {
    const Datatype::Constructor& constructor = GetConstructor(datatype);
    Dereference(num_integers) = static_cast<int>(constructor.integers.size());
    Dereference(num_addresses) = static_cast<int>(constructor.addresses.size());
    Dereference(num_datatypes) = static_cast<int>(constructor.datatypes.size());
    Dereference(combiner) = constructor.combiner;
  });
}

int PMPI_Type_get_contents(MPI_Datatype datatype, int max_integers, int max_addresses, int max_datatypes,
                           int array_of_integers[], MPI_Aint array_of_addresses[],
                           MPI_Datatype array_of_datatypes[]) {
  return GuardCall(__func__, [&] {
    const auto& [combiner, integers, addresses, datatypes] = GetConstructor(datatype);
    if (combiner == MPI_COMBINER_NAMED) throw MpiError(MPI_ERR_TYPE, "a predefined datatype has no contents");
    if (max_integers < std::ssize(integers) || max_addresses < std::ssize(addresses) ||
        max_datatypes < std::ssize(datatypes)) {
      throw MpiError(MPI_ERR_ARG, "an array is shorter than MPI_Type_get_envelope says");
    }
    ReportArray(integers, max_integers, array_of_integers);
    ReportArray(addresses, max_addresses, array_of_addresses);
    auto part = datatypes.begin();
    for (MPI_Datatype& handle : CheckArray(array_of_datatypes, static_cast<int>(datatypes.size())))
      handle = CreateHandle(**part++);
  });
}

int PMPI_Type_match_size(int typeclass, int size, MPI_Datatype* datatype) {
  return GuardCall(__func__, [&] {
    // The handles of each class are consecutive.
    const auto [first, last] = typeclass == MPI_TYPECLASS_INTEGER ? std::pair(MPI_INTEGER1, MPI_INTEGER8)
                               : typeclass == MPI_TYPECLASS_REAL  ? std::pair(MPI_REAL4, MPI_REAL16)
                                                                  : std::pair(MPI_COMPLEX8, MPI_COMPLEX32);
    if (typeclass < MPI_TYPECLASS_INTEGER || typeclass > MPI_TYPECLASS_COMPLEX)
      ThrowInvalidValue(MPI_ERR_ARG, "typeclass", typeclass);
    for (Dereference(datatype) = first; *datatype <= last; ++*datatype) {
      if (GetLayout(*datatype)->extent() == size) return;
    }
    ThrowInvalidValue(MPI_ERR_ARG, "size", size);
  });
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

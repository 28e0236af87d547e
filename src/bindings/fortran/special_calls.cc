// The entry points whose Fortran semantics differ from C's: attribute values are integers, not pointers.
#include <mutex>
#include <set>
#include <tuple>

#include "bindings/fortran/arguments.h"

using namespace metacomm;
using fortran::ReportError;

static_assert(sizeof(MPI_Status) == 6 * sizeof(MPI_Fint), "MPI_STATUS_SIZE in generate_bindings.py");

namespace {

using CopyCallback = void(MPI_Comm* comm, int* key, MPI_Aint* extra_state, MPI_Aint* value, MPI_Aint* copy,
                          int* flag, int* ierror);
using DeleteCallback = void(MPI_Comm* comm, int* key, MPI_Aint* value, MPI_Aint* extra_state, int* ierror);
// With the program's extra_state.
using KeyCallbacks = std::tuple<CopyCallback*, DeleteCallback*, MPI_Aint>;

// Returns a permanent copy, since attributes may outlive their key.
void* InternCallbacks(const KeyCallbacks& callbacks) {
  static std::mutex mutex;
  static auto& copies = *new std::set<KeyCallbacks>;
  const std::lock_guard lock(mutex);
  return const_cast<KeyCallbacks*>(&*copies.insert(callbacks).first);
}

int CopyAttribute(MPI_Comm comm, int key, void* callbacks, void* value, void* copy, int* flag) {
  auto [copy_callback, delete_callback, extra_state] = *static_cast<KeyCallbacks*>(callbacks);
  auto integer = reinterpret_cast<MPI_Aint>(value);
  MPI_Aint new_integer = 0;
  int error_code = MPI_SUCCESS;
  copy_callback(&comm, &key, &extra_state, &integer, &new_integer, flag, &error_code);
  *static_cast<void**>(copy) = reinterpret_cast<void*>(new_integer);
  return error_code;
}

int DeleteAttribute(MPI_Comm comm, int key, void* value, void* callbacks) {
  auto [copy_callback, delete_callback, extra_state] = *static_cast<KeyCallbacks*>(callbacks);
  auto integer = reinterpret_cast<MPI_Aint>(value);
  int error_code = MPI_SUCCESS;
  delete_callback(&comm, &key, &integer, &extra_state, &error_code);
  return error_code;
}

}  // namespace

extern "C" {

// GNU Fortran aligns common blocks for the widest vector registers.
alignas(64) int metacomm_buffers_[2];
alignas(64) MPI_Status metacomm_statuses_[2];

void mpi_comm_null_copy_fn_(MPI_Comm*, int*, MPI_Aint*, MPI_Aint*, MPI_Aint*, int* flag, int* ierror) {
  *flag = 0;
  *ierror = MPI_SUCCESS;
}

void mpi_comm_dup_fn_(MPI_Comm*, int*, MPI_Aint*, const MPI_Aint* value, MPI_Aint* copy, int* flag,
                      int* ierror) {
  *copy = *value;
  *flag = 1;
  *ierror = MPI_SUCCESS;
}

void mpi_comm_null_delete_fn_(MPI_Comm*, int*, MPI_Aint*, MPI_Aint*, int* ierror) { *ierror = MPI_SUCCESS; }

[[gnu::weak]] void mpi_comm_create_keyval_(CopyCallback* copy_callback, DeleteCallback* delete_callback,
                                           int* comm_keyval, const MPI_Aint* extra_state, int* ierror) {
  ReportError(MPI_Comm_create_keyval(CopyAttribute, DeleteAttribute, comm_keyval,
                                     InternCallbacks({copy_callback, delete_callback, *extra_state})),
              ierror);
}
METACOMM_ADD_ALIASES(mpi_comm_create_keyval);

[[gnu::weak]] void mpi_comm_set_attr_(const MPI_Comm* comm, const int* comm_keyval,
                                      const MPI_Aint* attribute_val, int* ierror) {
  ReportError(MPI_Comm_set_attr(*comm, *comm_keyval, reinterpret_cast<void*>(*attribute_val)), ierror);
}
METACOMM_ADD_ALIASES(mpi_comm_set_attr);

[[gnu::weak]] void mpi_comm_get_attr_(const MPI_Comm* comm, const int* comm_keyval, MPI_Aint* attribute_val,
                                      int* flag, int* ierror) {
  void* value = nullptr;
  *flag = 0;
  ReportError(MPI_Comm_get_attr(*comm, *comm_keyval, static_cast<void*>(&value), flag), ierror);
  if (*flag == 0) return;
  const bool is_predefined = *comm_keyval >= MPI_TAG_UB && *comm_keyval <= MPI_APPNUM;
  *attribute_val = is_predefined ? *static_cast<int*>(value) : reinterpret_cast<MPI_Aint>(value);
}
METACOMM_ADD_ALIASES(mpi_comm_get_attr);

// The older name, whose value is a default INTEGER.
[[gnu::weak]] void mpi_attr_get_(const MPI_Comm* comm, const int* keyval, int* attribute_val, int* flag,
                                 int* ierror) {
  MPI_Aint value = 0;
  mpi_comm_get_attr_(comm, keyval, &value, flag, ierror);
  if (*flag != 0) *attribute_val = static_cast<int>(value);
}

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

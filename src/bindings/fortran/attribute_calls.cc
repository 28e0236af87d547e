// Attribute values are integers in Fortran: of MPI_ADDRESS_KIND, or default ones with the names of MPI-1.
#include <mutex>
#include <set>
#include <tuple>

#include "bindings/fortran/arguments.h"

using metacomm::fortran::ReportError;

namespace {

template <typename Value>
struct Key {
  using CopyCallback = void(int* object, int* key, Value* extra_state, Value* value, Value* copy, int* flag,
                            int* ierror);
  using DeleteCallback = void(int* object, int* key, Value* value, Value* extra_state, int* ierror);
  // With the program's extra_state.
  using Callbacks = std::tuple<CopyCallback*, DeleteCallback*, Value>;

  static int CopyValue(int object, int key, void* callbacks, void* value, void* copy, int* flag) {
    auto [copy_callback, delete_callback, extra_state] = *static_cast<Callbacks*>(callbacks);
    auto integer = static_cast<Value>(reinterpret_cast<MPI_Aint>(value));
    Value new_integer = 0;
    int error_code = MPI_SUCCESS;
    copy_callback(&object, &key, &extra_state, &integer, &new_integer, flag, &error_code);
    *static_cast<void**>(copy) = reinterpret_cast<void*>(MPI_Aint{new_integer});
    return error_code;
  }

  static int DeleteValue(int object, int key, void* value, void* callbacks) {
    auto [copy_callback, delete_callback, extra_state] = *static_cast<Callbacks*>(callbacks);
    auto integer = static_cast<Value>(reinterpret_cast<MPI_Aint>(value));
    int error_code = MPI_SUCCESS;
    delete_callback(&object, &key, &integer, &extra_state, &error_code);
    return error_code;
  }

  // Communicators and datatypes have the same keys. The callbacks are kept, since attributes may outlive
  // theirs.
  static int Create(const Callbacks& callbacks, int* key) {
    static std::mutex mutex;
    static auto& copies = *new std::set<Callbacks>;
    const std::lock_guard lock(mutex);
    return MPI_Comm_create_keyval(CopyValue, DeleteValue, key,
                                  const_cast<Callbacks*>(&*copies.insert(callbacks).first));
  }
};

template <typename Value>
int GetValue(decltype(MPI_Comm_get_attr) get_attribute, int object, int key, Value* value, int* flag) {
  void* pointer = nullptr;
  *flag = 0;
  const int error_code = get_attribute(object, key, static_cast<void*>(&pointer), flag);
  if (*flag == 0) return error_code;
  const bool is_predefined = key >= MPI_TAG_UB && key <= MPI_LASTUSEDCODE;
  *value =
      static_cast<Value>(is_predefined ? *static_cast<int*>(pointer) : reinterpret_cast<MPI_Aint>(pointer));
  return error_code;
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): `Value` is a type.
// The entry points and predefined callbacks of one family. `prefix` begins the names of the callbacks.
#define DEFINE_ATTRIBUTE_CALLS(Value, prefix, create_name, set_name, get_name, set_function, get_function)  \
  void prefix##_null_copy_fn_(int*, int*, Value*, Value*, Value*, int* flag, int* ierror) {                 \
    *flag = 0;                                                                                              \
    *ierror = MPI_SUCCESS;                                                                                  \
  }                                                                                                         \
  void prefix##_dup_fn_(int*, int*, Value*, const Value* value, Value* copy, int* flag, int* ierror) {      \
    *copy = *value;                                                                                         \
    *flag = 1;                                                                                              \
    *ierror = MPI_SUCCESS;                                                                                  \
  }                                                                                                         \
  void prefix##_null_delete_fn_(int*, int*, Value*, Value*, int* ierror) { *ierror = MPI_SUCCESS; }         \
  [[gnu::weak]] void create_name##_(Key<Value>::CopyCallback* copy_callback,                                \
                                    Key<Value>::DeleteCallback* delete_callback, int* key,                  \
                                    const Value* extra_state, int* ierror) {                                \
    ReportError(Key<Value>::Create({copy_callback, delete_callback, *extra_state}, key), ierror);           \
  }                                                                                                         \
  [[gnu::weak]] void set_name##_(const int* object, const int* key, const Value* value, int* ierror) {      \
    ReportError(set_function(*object, *key, reinterpret_cast<void*>(MPI_Aint{*value})), ierror);            \
  }                                                                                                         \
  [[gnu::weak]] void get_name##_(const int* object, const int* key, Value* value, int* flag, int* ierror) { \
    ReportError(GetValue(get_function, *object, *key, value, flag), ierror);                                \
  }                                                                                                         \
  METACOMM_ADD_ALIASES(create_name);                                                                        \
  METACOMM_ADD_ALIASES(set_name);                                                                           \
  METACOMM_ADD_ALIASES(get_name)
// NOLINTEND(bugprone-macro-parentheses)

extern "C" {
DEFINE_ATTRIBUTE_CALLS(MPI_Aint, mpi_comm, mpi_comm_create_keyval, mpi_comm_set_attr, mpi_comm_get_attr,
                       MPI_Comm_set_attr, MPI_Comm_get_attr);
DEFINE_ATTRIBUTE_CALLS(MPI_Aint, mpi_type, mpi_type_create_keyval, mpi_type_set_attr, mpi_type_get_attr,
                       MPI_Type_set_attr, MPI_Type_get_attr);
DEFINE_ATTRIBUTE_CALLS(int, mpi, mpi_keyval_create, mpi_attr_put, mpi_attr_get, MPI_Comm_set_attr,
                       MPI_Comm_get_attr);
}

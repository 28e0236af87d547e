#include <climits>

#include "base/text.h"
#include "mpi/runtime/runtime.h"

using namespace metacomm::mpi;

namespace {

CountedHandleTable<AttributeKey>& GetKeyTable() {
  static auto& table = *[] {
    auto* result =
        new CountedHandleTable<AttributeKey>(HandleKind::kAttributeKey, MPI_ERR_KEYVAL, "attribute key");
    for (int key = MPI_TAG_UB; key <= MPI_LASTUSEDCODE; ++key) result->Insert({});
    return result;
  }();
  return table;
}

bool IsPredefinedKey(int key) { return key >= MPI_TAG_UB && key <= MPI_LASTUSEDCODE; }

AttributeKeyPtr GetUserKey(int key) {
  if (IsPredefinedKey(key)) throw MpiError(MPI_ERR_KEYVAL, "a predefined attribute cannot be changed");
  return GetKeyTable().Get(key);
}

// The index of this rank's program among those of mpiexec.
int GetApplicationNumber() {
  return metacomm::ParseNumber<int>(metacomm::GetEnvironmentVariable("METACOMM_APPNUM")).value_or(0);
}

int* GetPredefinedAttribute(int key) {
  // In the order of the keys.
  static int values[] = {INT_MAX,
                         MPI_PROC_NULL,
                         MPI_ANY_SOURCE,
                         0,
                         GetLocalCommunicator(MPI_COMM_WORLD)->size(),
                         GetApplicationNumber()};
  return key == MPI_LASTUSEDCODE ? &GetLastUsedErrorCode() : &values[key - MPI_TAG_UB];
}

int CreateKey(const char* function, const AttributeKey& key, int* handle) {
  return GuardCall(function, [&] { Dereference(handle) = GetKeyTable().Insert(key); });
}

int FreeKey(const char* function, int* handle) {
  return GuardCall(function, [&] {
    GetUserKey(Dereference(handle));
    GetKeyTable().RemoveReference(std::exchange(*handle, MPI_KEYVAL_INVALID));
  });
}

void ReportValue(std::optional<void*> value, void* attribute_val, int* flag) {
  Dereference(flag) = value.has_value();
  if (value) Dereference(static_cast<void**>(attribute_val)) = *value;
}

}  // namespace

int MPI_COMM_DUP_FN(MPI_Comm /*oldcomm*/, int /*comm_keyval*/, void* /*extra_state*/, void* attribute_val_in,
                    void* attribute_val_out, int* flag) {
  *static_cast<void**>(attribute_val_out) = attribute_val_in;
  *flag = 1;
  return MPI_SUCCESS;
}

int PMPI_Comm_create_keyval(MPI_Comm_copy_attr_function* comm_copy_attr_fn,
                            MPI_Comm_delete_attr_function* comm_delete_attr_fn, int* comm_keyval,
                            void* extra_state) {
  return CreateKey(__func__, {MPI_KEYVAL_INVALID, comm_copy_attr_fn, comm_delete_attr_fn, extra_state},
                   comm_keyval);
}

int PMPI_Comm_free_keyval(int* comm_keyval) { return FreeKey(__func__, comm_keyval); }

int PMPI_Comm_set_attr(MPI_Comm comm, int comm_keyval, void* attribute_val) {
  return GuardCall(comm, __func__, [&] {
    GetLocalCommunicator(comm)->attributes.Set(comm, GetUserKey(comm_keyval), attribute_val);
  });
}

int PMPI_Comm_get_attr(MPI_Comm comm, int comm_keyval, void* attribute_val, int* flag) {
  return GuardCall(comm, __func__, [&] {
    const AttributeList& attributes = GetLocalCommunicator(comm)->attributes;
    ReportValue(IsPredefinedKey(comm_keyval) ? GetPredefinedAttribute(comm_keyval)
                                             : attributes.Find(GetUserKey(comm_keyval)),
                attribute_val, flag);
  });
}

int PMPI_Comm_delete_attr(MPI_Comm comm, int comm_keyval) {
  return GuardCall(comm, __func__,
                   [&] { GetLocalCommunicator(comm)->attributes.Delete(comm, GetUserKey(comm_keyval)); });
}

int PMPI_Type_create_keyval(MPI_Type_copy_attr_function* type_copy_attr_fn,
                            MPI_Type_delete_attr_function* type_delete_attr_fn, int* type_keyval,
                            void* extra_state) {
  return CreateKey(__func__, {MPI_KEYVAL_INVALID, type_copy_attr_fn, type_delete_attr_fn, extra_state},
                   type_keyval);
}

int PMPI_Type_free_keyval(int* type_keyval) { return FreeKey(__func__, type_keyval); }

int PMPI_Type_set_attr(MPI_Datatype datatype, int type_keyval, void* attribute_val) {
  return GuardCall(__func__, [&] {
    GetDatatypeTable().Get(datatype)->attributes.Set(datatype, GetUserKey(type_keyval), attribute_val);
  });
}

int PMPI_Type_get_attr(MPI_Datatype datatype, int type_keyval, void* attribute_val, int* flag) {
  return GuardCall(__func__, [&] {
    ReportValue(GetDatatypeTable().Get(datatype)->attributes.Find(GetUserKey(type_keyval)), attribute_val,
                flag);
  });
}

int PMPI_Type_delete_attr(MPI_Datatype datatype, int type_keyval) {
  return GuardCall(__func__, [&] {
    GetDatatypeTable().Get(datatype)->attributes.Delete(datatype, GetUserKey(type_keyval));
  });
}

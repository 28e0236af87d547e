#include "bindings/mpi/attributes.h"

#include <algorithm>
#include <climits>

#include "mpi/runtime/runtime.h"

namespace metacomm::mpi {
namespace {

// Whether the value of `key` is a pointer to an int that the library owns.
bool IsPredefinedAttributeKey(int key) { return key >= MPI_TAG_UB && key <= MPI_APPNUM; }

HandleTable<AttributeKey>& GetKeyTable() {
  static auto& table = *[] {
    auto* result = new HandleTable<AttributeKey>(HandleKind::kAttributeKey, MPI_ERR_KEYVAL, "attribute key");
    for (int key = MPI_TAG_UB; key <= MPI_APPNUM; ++key) result->Insert(std::make_shared<AttributeKey>());
    return result;
  }();
  return table;
}

const std::shared_ptr<AttributeKey>& GetUserKey(int key) {
  if (IsPredefinedAttributeKey(key))
    throw MpiError(MPI_ERR_KEYVAL, "a predefined attribute cannot be changed");
  return GetKeyTable().Get(key);
}

// The index of this rank's program among those of mpiexec.
int GetApplicationNumber() {
  const char* const text = std::getenv("METACOMM_APPNUM");
  return text == nullptr ? 0 : static_cast<int>(std::strtol(text, nullptr, 10));
}

int* GetPredefinedAttribute(int key) {
  // In the order of the keys.
  static int values[] = {INT_MAX,
                         MPI_PROC_NULL,
                         MPI_ANY_SOURCE,
                         0,
                         GetLocalCommunicator(MPI_COMM_WORLD)->size(),
                         GetApplicationNumber()};
  return &values[key - MPI_TAG_UB];
}

void CheckCallback(int error_code, const char* name) {
  if (error_code != MPI_SUCCESS)
    throw MpiError(error_code, std::string("an attribute's ") + name + " callback failed");
}

std::vector<Attribute> GetAttributes(Communicator& communicator) {
  return communicator.AccessProperties([](auto& properties) { return properties.attributes; });
}

std::optional<void*> FindValue(Communicator& communicator, const std::shared_ptr<AttributeKey>& key) {
  const std::vector<Attribute> attributes = GetAttributes(communicator);
  const auto attribute = std::ranges::find(attributes, key, &Attribute::key);
  return attribute == attributes.end() ? std::nullopt : std::optional(attribute->value);
}

void AddAttribute(Communicator& communicator, const Attribute& attribute) {
  communicator.AccessProperties([&](auto& properties) { properties.attributes.push_back(attribute); });
}

void DeleteAttribute(Communicator& communicator, const std::shared_ptr<AttributeKey>& key) {
  const std::optional<void*> value = FindValue(communicator, key);
  if (!value) return;
  if (key->delete_value) CheckCallback(key->delete_value(communicator.handle, key->handle, *value), "delete");
  communicator.AccessProperties([&](auto& properties) {
    std::erase_if(properties.attributes, [&](const Attribute& attribute) { return attribute.key == key; });
  });
}

}  // namespace

void CopyAttributes(Communicator& source, Communicator& destination) {
  for (const auto& [key, value] : GetAttributes(source)) {
    std::optional<void*> copy;
    if (key->copy_value) CheckCallback(key->copy_value(source.handle, key->handle, value, copy), "copy");
    if (copy) AddAttribute(destination, {key, *copy});
  }
}

void DeleteAttributes(Communicator& communicator) {
  for (auto attributes = GetAttributes(communicator); !attributes.empty(); attributes.pop_back()) {
    DeleteAttribute(communicator, attributes.back().key);
  }
}

}  // namespace metacomm::mpi

using namespace metacomm::mpi;

int MPI_COMM_DUP_FN(MPI_Comm /*oldcomm*/, int /*comm_keyval*/, void* /*extra_state*/, void* attribute_val_in,
                    void* attribute_val_out, int* flag) {
  *static_cast<void**>(attribute_val_out) = attribute_val_in;
  *flag = 1;
  return MPI_SUCCESS;
}

int PMPI_Comm_create_keyval(MPI_Comm_copy_attr_function* comm_copy_attr_fn,
                            MPI_Comm_delete_attr_function* comm_delete_attr_fn, int* comm_keyval,
                            void* extra_state) {
  return GuardCall(__func__, [&] {
    AttributeKey key;
    if (comm_copy_attr_fn != nullptr) {
      key.copy_value = [=](MPI_Comm comm, int handle, void* value, std::optional<void*>& copy) {
        void* new_value = nullptr;
        int flag = 0;
        const int error_code =
            comm_copy_attr_fn(comm, handle, extra_state, value, static_cast<void*>(&new_value), &flag);
        if (flag != 0) copy = new_value;
        return error_code;
      };
    }
    if (comm_delete_attr_fn != nullptr) {
      key.delete_value = [=](MPI_Comm comm, int handle, void* value) {
        return comm_delete_attr_fn(comm, handle, value, extra_state);
      };
    }
    const auto object = std::make_shared<AttributeKey>(std::move(key));
    Dereference(comm_keyval) = object->handle = GetKeyTable().Insert(object);
  });
}

int PMPI_Comm_free_keyval(int* comm_keyval) {
  return GuardCall(__func__, [&] {
    GetUserKey(Dereference(comm_keyval));
    GetKeyTable().Remove(std::exchange(*comm_keyval, MPI_KEYVAL_INVALID));
  });
}

int PMPI_Comm_set_attr(MPI_Comm comm, int comm_keyval, void* attribute_val) {
  return GuardCall(comm, __func__, [&] {
    const Attribute attribute = {GetUserKey(comm_keyval), attribute_val};
    DeleteAttribute(*GetLocalCommunicator(comm), attribute.key);
    AddAttribute(*GetLocalCommunicator(comm), attribute);
  });
}

int PMPI_Comm_get_attr(MPI_Comm comm, int comm_keyval, void* attribute_val, int* flag) {
  return GuardCall(comm, __func__, [&] {
    Communicator& communicator = *GetLocalCommunicator(comm);
    const std::optional<void*> value = IsPredefinedAttributeKey(comm_keyval)
                                           ? GetPredefinedAttribute(comm_keyval)
                                           : FindValue(communicator, GetUserKey(comm_keyval));
    Dereference(flag) = value.has_value();
    if (value) Dereference(static_cast<void**>(attribute_val)) = *value;
  });
}

int PMPI_Comm_delete_attr(MPI_Comm comm, int comm_keyval) {
  return GuardCall(comm, __func__, [&] {
    DeleteAttribute(*GetLocalCommunicator(comm), std::shared_ptr(GetUserKey(comm_keyval)));
  });
}

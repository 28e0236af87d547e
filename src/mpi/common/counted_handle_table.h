#pragma once

#include "mpi/common/handle_table.h"

namespace metacomm::mpi {

// A table of objects that keep their handle for as long as anything refers to them, also after the program
// has freed them: attribute keys and error handlers. Object has a member `handle`. The table is never
// destroyed. Thread-safe.
template <typename Object>
class CountedHandleTable {
 public:
  CountedHandleTable(HandleKind kind, int error_class, const char* object_name)
      : slots_(kind, error_class, object_name), error_class_(error_class), object_name_(object_name) {}

  // The program has one reference to the new object.
  int Insert(Object value) {
    const auto slot = std::make_shared<Slot>();
    value.handle = slots_.Insert(slot);
    const std::shared_ptr<Object> object(new Object(std::move(value)), [this](Object* unused) {
      slots_.Remove(unused->handle);
      delete unused;
    });
    *slot = {object, object, 1};
    return object->handle;
  }

  std::shared_ptr<Object> Get(int handle) const {
    std::shared_ptr<Object> object = slots_.Get(handle)->object.lock();
    if (!object) ThrowInvalidValue(error_class_, object_name_, handle);
    return object;
  }

  // Gives the program another reference, and returns the handle.
  int AddReference(const std::shared_ptr<Object>& object) {
    const std::lock_guard lock(mutex_);
    Slot& slot = *slots_.Get(object->handle);
    slot.program_reference = object;
    ++slot.program_reference_count;
    return object->handle;
  }

  void RemoveReference(int handle) {
    const std::shared_ptr<Object> object = Get(handle);
    const std::lock_guard lock(mutex_);
    Slot& slot = *slots_.Get(handle);
    if (slot.program_reference_count == 0) ThrowInvalidValue(error_class_, object_name_, handle);
    if (--slot.program_reference_count == 0) slot.program_reference.reset();
  }

 private:
  struct Slot {
    std::weak_ptr<Object> object;
    std::shared_ptr<Object> program_reference;  // Null if the count is 0.
    uint64_t program_reference_count = 0;
  };

  HandleTable<Slot> slots_;
  const int error_class_;
  const char* const object_name_;
  std::mutex mutex_;
};

}  // namespace metacomm::mpi

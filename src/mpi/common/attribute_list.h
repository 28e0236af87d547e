// The attributes that a program caches on a communicator or datatype.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "mpi.h"

namespace metacomm::mpi {

// The callbacks have the same type for both kinds of object, and may be null.
struct AttributeKey {
  int handle = MPI_KEYVAL_INVALID;
  MPI_Comm_copy_attr_function* copy_value = nullptr;
  MPI_Comm_delete_attr_function* delete_value = nullptr;
  void* extra_state = nullptr;
};
using AttributeKeyPtr = std::shared_ptr<const AttributeKey>;

// Thread-safe. `owner` is the handle that callbacks are given; the methods throw if one fails.
class AttributeList {
 public:
  std::optional<void*> Find(const AttributeKeyPtr& key) const;
  void Set(int owner, const AttributeKeyPtr& key, void* value);
  void Delete(int owner, const AttributeKeyPtr& key);
  // In the reverse order of their setting.
  void DeleteAll(int owner);
  // After a failure, `destination` has no attribute.
  void CopyTo(int owner, AttributeList& destination, int destination_owner) const;

 private:
  using Entries = std::vector<std::pair<AttributeKeyPtr, void*>>;
  Entries GetEntries() const;

  mutable std::mutex mutex_;
  Entries entries_;
};

}  // namespace metacomm::mpi

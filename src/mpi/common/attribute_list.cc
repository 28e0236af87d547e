#include "mpi/common/attribute_list.h"

#include "mpi/common/error.h"

namespace metacomm::mpi {

AttributeList::Entries AttributeList::GetEntries() const {
  const std::lock_guard lock(mutex_);
  return entries_;
}

std::optional<void*> AttributeList::Find(const AttributeKeyPtr& key) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [other_key, value] : entries_) {
    if (other_key == key) return value;
  }
  return std::nullopt;
}

void AttributeList::Set(int owner, const AttributeKeyPtr& key, void* value) {
  Delete(owner, key);
  const std::lock_guard lock(mutex_);
  entries_.emplace_back(key, value);
}

void AttributeList::Delete(int owner, const AttributeKeyPtr& key) {
  const std::optional<void*> value = Find(key);
  if (!value) return;
  const int error_code = key->delete_value == nullptr
                             ? MPI_SUCCESS
                             : key->delete_value(owner, key->handle, *value, key->extra_state);
  if (error_code != MPI_SUCCESS) throw MpiError(error_code, "an attribute's delete callback failed");
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) { return entry.first == key; });
}

void AttributeList::DeleteAll(int owner) {
  for (Entries entries = GetEntries(); !entries.empty(); entries.pop_back())
    Delete(owner, entries.back().first);
}

void AttributeList::CopyTo(int owner, AttributeList& destination, int destination_owner) const {
  for (const auto& [key, value] : GetEntries()) {
    if (key->copy_value == nullptr) continue;
    void* copy = nullptr;
    int is_copied = 0;
    const int error_code =
        key->copy_value(owner, key->handle, key->extra_state, value, static_cast<void*>(&copy), &is_copied);
    if (error_code != MPI_SUCCESS) {
      destination.DeleteAll(destination_owner);
      throw MpiError(error_code, "an attribute's copy callback failed");
    }
    if (is_copied != 0) destination.Set(destination_owner, key, copy);
  }
}

}  // namespace metacomm::mpi

#include "mpi/datatype/handle_retention.h"

#include <map>

#include "mpi/datatype/datatype.h"

namespace metacomm::mpi {
namespace {

struct ReferenceCounts {
  std::mutex mutex;
  std::map<MPI_Datatype, uint64_t> by_handle;  // Without an entry, a handle has one reference.
};

ReferenceCounts& GetReferenceCounts() {
  static auto& counts = *new ReferenceCounts;
  return counts;
}

}  // namespace

std::shared_ptr<void> RetainDatatypeHandle(MPI_Datatype handle) {
  ReferenceCounts& counts = GetReferenceCounts();
  std::unique_lock lock(counts.mutex);
  ++counts.by_handle.try_emplace(handle, 1).first->second;
  lock.unlock();
  return {nullptr, [handle](void*) { FreeDatatypeHandle(handle); }};
}

void FreeDatatypeHandle(MPI_Datatype handle) {
  ReferenceCounts& counts = GetReferenceCounts();
  const std::lock_guard lock(counts.mutex);
  const auto entry = counts.by_handle.find(handle);
  if (entry == counts.by_handle.end()) {
    GetDatatypeTable().Remove(handle);
  } else if (--entry->second == 1) {
    counts.by_handle.erase(entry);
  }
}

}  // namespace metacomm::mpi

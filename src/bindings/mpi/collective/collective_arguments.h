// What the blocking, non-blocking and neighborhood collective calls share.
#pragma once

#include "bindings/mpi/requests.h"
#include "mpi/collective/collectives.h"
#include "mpi/collective/output_backup.h"
#include "mpi/runtime/runtime.h"

namespace metacomm::mpi {

// An argument that holds one part for each rank.
struct PartitionedBuffer {
  const void* address;
  MPI_Datatype datatype;
  int count = 0;  // Of each part, if they are uniform.
  bool is_uniform = true;
  const int* counts = nullptr;
  const int* displacements = nullptr;  // In extents or, with `datatypes`, in bytes.
  const MPI_Datatype* datatypes = nullptr;
  const MPI_Aint* byte_displacements = nullptr;  // Instead of `displacements`.

  BufferParts Split(int size) const {
    BufferParts parts;
    parts.reserve(size);
    for (int rank = 0; rank < size; ++rank) {
      const int part_count = is_uniform ? count : (&Dereference(counts))[rank];
      // The type of an empty part may be MPI_DATATYPE_NULL.
      const DatatypePtr& type = GetTransferableDatatype(datatypes == nullptr ? datatype
                                                        : part_count == 0    ? MPI_INT
                                                                             : datatypes[rank]);
      const int64_t displacement = is_uniform                      ? int64_t{rank} * count
                                   : byte_displacements != nullptr ? byte_displacements[rank]
                                                                   : (&Dereference(displacements))[rank];
      const int64_t offset = displacement * (datatypes != nullptr ? 1 : type->memory_type()->extent());
      const bool is_absolute = address == MPI_BOTTOM && datatypes != nullptr;
      parts.push_back(is_absolute
                          ? Buffer(reinterpret_cast<void*>(static_cast<uintptr_t>(offset)), part_count, type)
                          : Buffer(address, part_count, type).Displace(offset));
    }
    return parts;
  }
};

// The common arguments of a collective call.
struct CollectiveInvocation {
  const char* function;
  MPI_Comm comm;
  std::optional<MPI_Request*> request;  // None for a blocking call.

  // Calls prepare(communicator, start), which checks the arguments and passes `start` a function that owns
  // copies of them and performs the operation.
  template <typename Preparer>
  int Run(const Preparer& prepare) const {
    return GuardCall(comm, function, [&] {
      if (request) Dereference(*request) = MPI_REQUEST_NULL;
      const CommunicatorPtr& communicator = GetCommunicator(comm);
      prepare(*communicator, [&](auto operation) {
        if (request) {
          **request = PostOperation(communicator, std::move(operation));
        } else {
          communicator->operations().RunAll();
          operation();
        }
      });
    });
  }
};

// Returns whether this rank is the root.
inline bool CheckRoot(const Communicator& communicator, int root) {
  if (communicator.is_inter() && (root == MPI_ROOT || root == MPI_PROC_NULL)) return root == MPI_ROOT;
  if (root < 0 || root >= communicator.peer_count()) ThrowInvalidValue(MPI_ERR_ROOT, "root", root);
  return !communicator.is_inter() && root == communicator.rank();
}

}  // namespace metacomm::mpi

#pragma once

#include "mpi/runtime/communicator.h"

namespace metacomm::mpi {

// The object behind an MPI_Request.
struct PendingCall {
  // Prepares and starts `request`.
  using Starter = std::function<void(Communicator& communicator, Request& request)>;

  CommunicatorPtr communicator;
  Request request;
  bool is_active = false;
  Starter restart;                // Set for a persistent request.
  uint64_t operation_number = 0;  // Of a collective operation, in the communicator's OperationQueue.
};

// All sends that were complete at their start share this request, which is never removed.
constexpr MPI_Request kCompletedSendHandle = GetFirstHandle(HandleKind::kRequest);

HandleTable<PendingCall>& GetRequestTable();

// Returns the request of a non-blocking collective operation, which calls `operation` in its turn.
MPI_Request PostOperation(const CommunicatorPtr& communicator, std::function<void()> operation);

}  // namespace metacomm::mpi

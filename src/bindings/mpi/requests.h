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
  Starter restart;  // Set for a persistent request.
};

HandleTable<PendingCall>& GetRequestTable();

}  // namespace metacomm::mpi

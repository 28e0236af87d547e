// The process-wide state of MPI, and the error handling that all calls share.
#pragma once

#include "mpi/common/counted_handle_table.h"
#include "mpi/runtime/communicator.h"

namespace metacomm::mpi {

// Creates the predefined communicators. The process joins the MPI job at the first GetEngine. Without a
// launcher, it is the only rank.
void InitializeRuntime();
void FinalizeRuntime();
bool IsInitialized();
bool IsFinalized();

// The ranks of an ensemble restart individually, so they must never join an MPI job. Makes GetEngine throw,
// and throws kInvalidArgument if the process has already joined.
void ForbidCommunication();
// Records that the program handles errors, so that a death does not end the job by itself.
void TolerateFailures();

// These five throw unless MPI is initialized and not finalized.
const ProcessContext& GetProcess();
Engine& GetEngine();
const CommunicatorPtr& GetCommunicator(MPI_Comm handle);
Communicator& GetIntraCommunicator(MPI_Comm handle);
// Does not join the job, so the communicator may not be open.
const CommunicatorPtr& GetLocalCommunicator(MPI_Comm handle);
// Returns the handle of a new communicator that inherits the error handler of `parent`.
MPI_Comm AddCommunicator(Communicator& parent, ContextId id, GroupPtr group, GroupPtr remote_group = nullptr);
void RemoveCommunicator(MPI_Comm handle);

// These have the predefined objects.
HandleTable<const Group>& GetGroupTable();
CountedHandleTable<ErrorHandler>& GetErrorHandlerTable();

// Ends the whole job, or only this process if it has not joined one.
[[noreturn]] void AbortJob(int exit_status);

// Passes `error` to the error handler of `communicator`, or of MPI_COMM_WORLD if that is null. Returns the
// error class, unless the handler is fatal. The caller must hold no lock.
int RaiseError(Communicator* communicator, const char* function, const MpiError& error);
// The same for the exception that is being handled. `comm` may be invalid.
int RaiseException(MPI_Comm comm, const char* function);

// Records `error` for DescribeError without calling a handler.
void RecordError(const MpiError& error);
// The text of MPI_Error_string: the class, and the details of the calling thread's latest error of the class.
std::string DescribeError(int error_class);

// Runs the body of the MPI call `function`, whose errors belong to `comm`.
template <typename Body>
int GuardCall(MPI_Comm comm, const char* function, const Body& body) {
  try {
    body();
    return MPI_SUCCESS;
  } catch (const std::exception&) {
    return RaiseException(comm, function);
  }
}

// The same for a call without a communicator.
template <typename Body>
int GuardCall(const char* function, const Body& body) {
  return GuardCall(MPI_COMM_WORLD, function, body);
}

// Returns the object of an output parameter. Throws MPI_ERR_ARG if `pointer` is null.
template <typename Object>
Object& Dereference(Object* pointer) {
  if (pointer == nullptr) throw MpiError(MPI_ERR_ARG, "a required pointer argument is NULL");
  return *pointer;
}

}  // namespace metacomm::mpi

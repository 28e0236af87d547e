#include "mpi/runtime.h"

#include <cstdio>
#include <numeric>

#include "wire/process_record.h"

namespace metacomm::mpi {
namespace {

// These objects have no destructors that run at exit, because other threads may then still use them.
std::atomic<Engine*> engine = nullptr;
HandleTable<Communicator>* communicators = nullptr;
std::atomic<bool> is_initialized = false;

thread_local std::array<std::string, MPIX_ERR_REVOKED + 1> error_details;

MPI_Comm InsertCommunicator(ContextId id, GroupPtr group, std::shared_ptr<ErrorHandler> error_handler) {
  const auto communicator =
      std::make_shared<Communicator>(*engine, id, std::move(group), std::move(error_handler));
  return communicator->handle = communicators->Insert(communicator);
}

void AddPredefinedCommunicator(ContextId id, std::vector<Rank> members, const char* name) {
  const MPI_Comm handle = InsertCommunicator(id, std::make_shared<Group>(std::move(members)),
                                             GetErrorHandlerTable().Get(MPI_ERRORS_ARE_FATAL));
  communicators->Get(handle)->AccessProperties([&](auto& properties) { properties.name = name; });
}

}  // namespace

void InitializeRuntime() {
  ProcessRecord::Attach().SetMode(ProcessMode::kMpi);
  if (is_initialized) throw MpiError(MPI_ERR_OTHER, "MPI is already initialized");
  const ProcessContext process = LoadProcessContext();
  std::vector<Rank> members(process.job.GetWorldSize());
  if (process.rank >= members.size()) {
    throw MpiError(MPI_ERR_OTHER, "rank " + std::to_string(process.rank) + " cannot join an MPI job of " +
                                      std::to_string(members.size()) + " ranks");
  }
  std::iota(members.begin(), members.end(), 0);
  GetDatatypeTable();
  communicators = new HandleTable<Communicator>(HandleKind::kCommunicator, MPI_ERR_COMM, "communicator");
  engine = new Engine(process);
  AddPredefinedCommunicator(kWorldContextId, std::move(members), "MPI_COMM_WORLD");
  AddPredefinedCommunicator(kSelfContextId, {process.rank}, "MPI_COMM_SELF");
  is_initialized = true;
}

void FinalizeRuntime() {
  GetEngine().Finalize();
  delete engine.exchange(nullptr);
  ProcessRecord::Attach().SetFinished();
}

bool IsInitialized() { return is_initialized; }
bool IsFinalized() { return is_initialized && engine == nullptr; }

Engine& GetEngine() {
  Engine* const result = engine.load(std::memory_order_acquire);
  if (result == nullptr) {
    throw MpiError(MPI_ERR_OTHER, is_initialized ? "called after MPI_Finalize" : "called before MPI_Init");
  }
  return *result;
}

const CommunicatorPtr& GetCommunicator(MPI_Comm handle) {
  GetEngine();
  return communicators->Get(handle);
}

MPI_Comm AddCommunicator(Communicator& parent, ContextId id, GroupPtr group) {
  return InsertCommunicator(id, std::move(group), parent.GetErrorHandler());
}

void RemoveCommunicator(MPI_Comm handle) {
  GetEngine().CloseContext(communicators->Remove(handle)->context());
}

HandleTable<const Group>& GetGroupTable() {
  static auto& table = *[] {
    auto* result = new HandleTable<const Group>(HandleKind::kGroup, MPI_ERR_GROUP, "group");
    result->Insert(std::make_shared<Group>(std::vector<Rank>()));
    return result;
  }();
  return table;
}

HandleTable<ErrorHandler>& GetErrorHandlerTable() {
  static auto& table = *[] {
    auto* result = new HandleTable<ErrorHandler>(HandleKind::kErrorHandler, MPI_ERR_ARG, "error handler");
    for (const MPI_Errhandler handle : {MPI_ERRORS_ARE_FATAL, MPI_ERRORS_RETURN}) {
      result->Insert(std::make_shared<ErrorHandler>(ErrorHandler{handle}));
    }
    return result;
  }();
  return table;
}

void AbortJob(int exit_status) {
  if (Engine* const running_engine = engine) running_engine->Abort(exit_status);
  ProcessRecord::Attach().SetAborted();
  ExitProcess(exit_status);
}

void RecordError(const MpiError& error) {
  if (DescribeErrorClass(error.error_class()) != nullptr) error_details[error.error_class()] = error.what();
}

std::string DescribeError(int error_class) {
  const char* const description = DescribeErrorClass(error_class);
  if (description == nullptr) return "error code " + std::to_string(error_class);
  const std::string& details = error_details[error_class];
  return details.empty() ? description : description + (": " + details);
}

int RaiseError(Communicator* communicator, const char* function, const MpiError& error) {
  RecordError(error);
  std::string location = function;
  if (const Engine* running_engine = engine) {
    if (communicator == nullptr) communicator = communicators->Get(MPI_COMM_WORLD).get();
    const std::shared_ptr<ErrorHandler> handler = communicator->GetErrorHandler();
    if (handler->function) handler->function(communicator->handle, error.error_class());
    if (handler->predefined_handle != MPI_ERRORS_ARE_FATAL) return error.error_class();
    location += " on rank " + std::to_string(running_engine->process().rank);
  }
  std::fprintf(stderr, "metacomm: fatal error in %s: %s\n", location.c_str(),
               DescribeError(error.error_class()).c_str());
  AbortJob(1);
}

int RaiseException(MPI_Comm comm, const char* function) {
  const MpiError error = TranslateException();
  CommunicatorPtr communicator;
  try {
    communicator = GetCommunicator(comm);
  } catch (const MpiError&) {
    return RaiseError(nullptr, function, error);
  }
  return RaiseError(communicator.get(), function, error);
}

}  // namespace metacomm::mpi

#include "mpi/runtime/runtime.h"

#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <numeric>

#include "wire/process_record.h"

namespace metacomm::mpi {
namespace {

enum class Phase : uint8_t { kUninitialized, kRunning, kFinalized };

// These objects have no destructors that run at exit, because other threads may then still use them.
std::atomic<Phase> phase = Phase::kUninitialized;
const ProcessContext* process = nullptr;
HandleTable<Communicator>* communicators = nullptr;
std::atomic<Engine*> engine = nullptr;
std::atomic<bool> is_communication_forbidden = false;
std::atomic<bool> is_tolerant = false;

// Without a destructor, which would run before the exit handlers from which a program may call MPI.
thread_local std::array<std::array<char, MPI_MAX_ERROR_STRING>, kErrorClassCount> error_details;

Communicator& InsertCommunicator(GroupPtr group, GroupPtr remote_group,
                                 std::shared_ptr<ErrorHandler> error_handler) {
  const auto communicator = std::make_shared<Communicator>(std::move(group), std::move(remote_group),
                                                           process->rank, std::move(error_handler));
  communicator->handle = communicators->Insert(communicator);
  return *communicator;
}

void AddPredefinedCommunicator(std::vector<Rank> members, const char* name) {
  InsertCommunicator(std::make_shared<Group>(std::move(members)), nullptr,
                     GetErrorHandlerTable().Get(MPI_ERRORS_ARE_FATAL))
      .AccessProperties([&](auto& properties) { properties.name = name; });
}

// A job of this process alone, which has no gateway.
ProcessContext MakeSingletonContext() {
  // Each rank of another launcher would otherwise compute the whole problem.
  for (const char* name : {"PMI_SIZE", "OMPI_COMM_WORLD_SIZE", "SLURM_STEP_NUM_TASKS"}) {
    const char* const size = std::getenv(name);
    if (size == nullptr || std::strtol(size, nullptr, 10) <= 1) continue;
    throw MpiError(MPI_ERR_OTHER, std::string("another launcher has started this process (") + name + "=" +
                                      size + "); start it with mpiexec.metacomm or `metacomm run`");
  }
  std::array<char, MPI_MAX_PROCESSOR_NAME> host{};
  gethostname(host.data(), host.size() - 1);
  return {.job = {.sites = {{.name = "local", .first_rank = 1}}}, .incarnation = 1, .host = host.data()};
}

// No other MPI library has this error, so handlers such as that of Boost.MPI end the program without its
// text.
void WarnOfFirstConversionError(const std::string& location) {
  static std::atomic<bool> has_warned = false;
  if (error_details[MPI_ERR_CONVERSION][0] == '\0' || has_warned.exchange(true)) return;
  std::fprintf(stderr, "metacomm: %s returns an error: %s\n", location.c_str(),
               DescribeError(MPI_ERR_CONVERSION).c_str());
}

// Missing files are a fault of this host. It must not abort the job, which may restart the rank.
ProcessContext LoadContextOrExit() {
  try {
    GetDeclaredAbi();  // Reads the same files.
    return LoadProcessContext();
  } catch (const Error& error) {
    std::fprintf(stderr, "metacomm: fatal error in MPI_Init: %s\n", error.what());
    ExitProcess(1);
  }
}

[[gnu::noinline]] Engine& JoinJob() {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const uint32_t world_size = GetProcess().job.GetWorldSize();
  if (engine != nullptr) return *engine;
  if (is_communication_forbidden)
    throw MpiError(MPI_ERR_OTHER, "MPI communication cannot follow mc_run_ensemble");
  ProcessRecord::Attach().SetMode(ProcessMode::kMpi);
  if (process->rank >= world_size) {
    throw MpiError(MPI_ERR_OTHER, "rank " + std::to_string(process->rank) + " cannot join an MPI job of " +
                                      std::to_string(world_size) +
                                      " ranks; workers = \"auto\" and added workers are only for ensembles");
  }
  auto* const new_engine = new Engine(*process, is_tolerant);
  communicators->Get(MPI_COMM_WORLD)->Open(*new_engine, kWorldContextId);
  communicators->Get(MPI_COMM_SELF)->Open(*new_engine, kSelfContextId);
  return *(engine = new_engine);
}

}  // namespace

void InitializeRuntime() {
  if (IsInitialized()) throw MpiError(MPI_ERR_OTHER, "MPI is already initialized");
  process = new ProcessContext(HasJob() ? LoadContextOrExit() : MakeSingletonContext());
  std::vector<Rank> members(process->job.GetWorldSize());
  std::iota(members.begin(), members.end(), 0);
  // A worker that joins an ensemble later.
  if (process->rank >= members.size()) members.push_back(process->rank);
  communicators = new HandleTable<Communicator>(HandleKind::kCommunicator, MPI_ERR_COMM, "communicator");
  AddPredefinedCommunicator(std::move(members), "MPI_COMM_WORLD");
  AddPredefinedCommunicator({process->rank}, "MPI_COMM_SELF");
  phase = Phase::kRunning;
}

void FinalizeRuntime() {
  if (!is_communication_forbidden) {
    GetEngine().Finalize();
    delete engine.exchange(nullptr);
    ProcessRecord::Attach().RecordOutputPipes();
    ProcessRecord::Attach().SetFinished();
  }
  phase = Phase::kFinalized;
}

bool IsInitialized() { return phase != Phase::kUninitialized; }
bool IsFinalized() { return phase == Phase::kFinalized; }

void ForbidCommunication() {
  if (engine != nullptr || IsFinalized()) {
    throw Error(ErrorCode::kInvalidArgument,
                "MPI communication or MPI_Finalize cannot precede mc_run_ensemble, because ranks restart "
                "individually; use make_shared_input instead of MPI_Bcast");
  }
  is_communication_forbidden = true;
}

void TolerateFailures() { is_tolerant = true; }

const ProcessContext& GetProcess() {
  if (phase != Phase::kRunning) {
    throw MpiError(MPI_ERR_OTHER, IsInitialized() ? "called after MPI_Finalize" : "called before MPI_Init");
  }
  return *process;
}

Engine& GetEngine() {
  Engine* const result = engine.load(std::memory_order_acquire);
  return result != nullptr ? *result : JoinJob();
}

const CommunicatorPtr& GetCommunicator(MPI_Comm handle) {
  GetEngine();
  return communicators->Get(handle);
}

Communicator& GetIntraCommunicator(MPI_Comm handle) {
  Communicator& communicator = *GetCommunicator(handle);
  if (communicator.is_inter()) throw MpiError(MPI_ERR_COMM, "the call needs an intra-communicator");
  return communicator;
}

const CommunicatorPtr& GetLocalCommunicator(MPI_Comm handle) {
  GetProcess();
  return communicators->Get(handle);
}

MPI_Comm AddCommunicator(Communicator& parent, ContextId id, GroupPtr group, GroupPtr remote_group) {
  Communicator& communicator =
      InsertCommunicator(std::move(group), std::move(remote_group), parent.GetErrorHandler());
  communicator.Open(parent.engine(), id);
  return communicator.handle;
}

void RemoveCommunicator(MPI_Comm handle) {
  const CommunicatorPtr communicator = communicators->Remove(handle);
  // The error handler of a pending request must not get a handle that may name another communicator.
  communicator->handle = MPI_COMM_NULL;
  // Any other reference is a request's, which may be persistent and start a receive later.
  if (communicator.use_count() == 1) communicator->Close();
}

HandleTable<const Group>& GetGroupTable() {
  static auto& table = *[] {
    auto* result = new HandleTable<const Group>(HandleKind::kGroup, MPI_ERR_GROUP, "group");
    result->Insert(std::make_shared<Group>(std::vector<Rank>()));
    return result;
  }();
  return table;
}

CountedHandleTable<ErrorHandler>& GetErrorHandlerTable() {
  static auto& table = *[] {
    auto* result =
        new CountedHandleTable<ErrorHandler>(HandleKind::kErrorHandler, MPI_ERR_ARG, "error handler");
    for (const MPI_Errhandler handle : {MPI_ERRORS_ARE_FATAL, MPI_ERRORS_RETURN}) result->Insert({handle});
    return result;
  }();
  return table;
}

void AbortJob(int exit_status) {
  if (Engine* const running_engine = engine) running_engine->Abort(exit_status);
  // In an ensemble, this is the crash of one rank.
  if (!is_communication_forbidden) {
    ProcessRecord::Attach().SetMode(ProcessMode::kMpi);
    ProcessRecord::Attach().SetAborted();
  }
  ExitProcess(exit_status);
}

void RecordError(const MpiError& error) {
  if (DescribeErrorClass(error.error_class()) == nullptr) return;
  std::strncpy(error_details[error.error_class()].data(), error.what(), MPI_MAX_ERROR_STRING - 1);
}

std::string DescribeError(int error_class) {
  const char* const description = DescribeErrorClass(error_class);
  if (const std::optional<UserErrorCode> code = FindUserErrorCode(error_class)) return code->text;
  if (description == nullptr) return "error code " + std::to_string(error_class);
  const std::string details = error_details[error_class].data();
  return details.empty() ? description : description + (": " + details);
}

int RaiseError(Communicator* communicator, const char* function, const MpiError& error) {
  RecordError(error);
  const bool is_fatal = error.error_class() == kFatalErrorClass;
  // The calls are defined by their PMPI_ names.
  std::string location = function + (*function == 'P' ? 1 : 0);
  if (phase == Phase::kRunning) {
    if (communicator == nullptr) communicator = communicators->Get(MPI_COMM_WORLD).get();
    const std::shared_ptr<ErrorHandler> handler = communicator->GetErrorHandler();
    location += " on rank " + std::to_string(process->rank);
    if (handler->handle != MPI_ERRORS_ARE_FATAL && !is_fatal) {
      WarnOfFirstConversionError(location);
      if (handler->function) handler->function(communicator->handle, error.error_class());
      return error.error_class();
    }
  }
  std::fprintf(stderr, "metacomm: fatal error in %s: %s\n", location.c_str(),
               is_fatal ? error.what() : DescribeError(error.error_class()).c_str());
  AbortJob(1);
}

int RaiseException(MPI_Comm comm, const char* function) {
  const MpiError error = TranslateException();
  CommunicatorPtr communicator;
  try {
    communicator = GetLocalCommunicator(comm);
  } catch (const MpiError&) {
    return RaiseError(nullptr, function, error);
  }
  return RaiseError(communicator.get(), function, error);
}

}  // namespace metacomm::mpi

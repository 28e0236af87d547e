// Start, end, inquiry, time, memory and error handlers.
#include <cstdio>

#include "bindings/mpi/arguments.h"
#include "bindings/mpi/ensemble_detection.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

std::thread::id main_thread;
int thread_level = MPI_THREAD_SINGLE;

int GetErrorClass(int code) {
  if (const std::optional<UserErrorCode> user_code = FindUserErrorCode(code)) return user_code->error_class;
  if (DescribeErrorClass(code) == nullptr) ThrowInvalidValue(MPI_ERR_ARG, "error code", code);
  return code;
}

}  // namespace

int PMPI_Init(int* argc, char*** argv) {
  int provided = 0;
  return PMPI_Init_thread(argc, argv, MPI_THREAD_SINGLE, &provided);
}

int PMPI_Init_thread(int* /*argc*/, char*** /*argv*/, int required, int* provided) {
  return GuardCall("MPI_Init", [&] {
    if (required < MPI_THREAD_SINGLE || required > MPI_THREAD_MULTIPLE) {
      ThrowInvalidValue(MPI_ERR_ARG, "thread level", required);
    }
    Dereference(provided) = required;
    InitializeRuntime();
    // A program that may run an ensemble joins the MPI job only when it communicates.
    if (!MayRunEnsemble() || GetProcess().job.mpi_reissue.is_enabled()) GetEngine();
    if (required == MPI_THREAD_MULTIPLE && GetProcess().job.mpi_reissue.is_enabled())
      GetEngine().AllowConcurrentCalls();
    main_thread = std::this_thread::get_id();
    thread_level = required;
  });
}

int PMPI_Finalize() {
  return GuardCall(__func__, [] {
    for (const MPI_Comm comm : {MPI_COMM_SELF, MPI_COMM_WORLD})
      GetLocalCommunicator(comm)->attributes.DeleteAll(comm);
    FinalizeRuntime();
  });
}

int PMPI_Abort(MPI_Comm comm, int errorcode) {
  std::fprintf(stderr, "metacomm: MPI_Abort was called with error code %d\n", errorcode);
  // An aborted job must not look successful.
  const int exit_status = (errorcode & 0xff) != 0 ? errorcode & 0xff : 1;
  // To the other ranks this is a death, which ends the job unless they handle it.
  if (comm == MPI_COMM_SELF) ExitProcess(exit_status);
  AbortJob(exit_status);
}

int PMPI_Initialized(int* flag) {
  return GuardCall(__func__, [&] { Dereference(flag) = IsInitialized(); });
}

int PMPI_Finalized(int* flag) {
  return GuardCall(__func__, [&] { Dereference(flag) = IsFinalized(); });
}

int PMPI_Query_thread(int* provided) {
  return GuardCall(__func__, [&] { Dereference(provided) = thread_level; });
}

int PMPI_Is_thread_main(int* flag) {
  return GuardCall(__func__, [&] { Dereference(flag) = std::this_thread::get_id() == main_thread; });
}

int PMPI_Get_version(int* version, int* subversion) {
  return GuardCall(__func__, [&] {
    Dereference(version) = MPI_VERSION;
    Dereference(subversion) = MPI_SUBVERSION;
  });
}

int PMPI_Get_library_version(char* version, int* resultlen) {
  return GuardCall(__func__, [&] {
    ReportText("metacomm " METACOMM_VERSION, MPI_MAX_LIBRARY_VERSION_STRING, version, resultlen);
  });
}

int PMPI_Get_processor_name(char* name, int* resultlen) {
  return GuardCall(__func__, [&] { ReportText(GetProcess().host, MPI_MAX_PROCESSOR_NAME, name, resultlen); });
}

int PMPI_Pcontrol(int /*level*/, ...) { return MPI_SUCCESS; }

double PMPI_Wtime() { return ToSeconds(GetMonotonicTime().time_since_epoch()); }

double PMPI_Wtick() { return ToSeconds(Duration(1)); }

int PMPI_Alloc_mem(MPI_Aint size, MPI_Info /*info*/, void* baseptr) {
  return GuardCall(__func__, [&] {
    CheckNonNegative(MPI_ERR_ARG, "size", size);
    void*& address = Dereference(static_cast<void**>(baseptr));
    address = operator new(size);
  });
}

int PMPI_Free_mem(void* base) {
  operator delete(base);
  return MPI_SUCCESS;
}

int PMPI_Error_class(int errorcode, int* errorclass) {
  return GuardCall(__func__, [&] { Dereference(errorclass) = GetErrorClass(errorcode); });
}

int PMPI_Add_error_class(int* errorclass) {
  return GuardCall(__func__, [&] { Dereference(errorclass) = AddUserErrorCode(std::nullopt); });
}

int PMPI_Add_error_code(int errorclass, int* errorcode) {
  return GuardCall(__func__, [&] { Dereference(errorcode) = AddUserErrorCode(GetErrorClass(errorclass)); });
}

int PMPI_Add_error_string(int errorcode, const char* string) {
  return GuardCall(__func__, [&] { SetUserErrorText(errorcode, &Dereference(string)); });
}

int PMPI_Error_string(int errorcode, char* string, int* resultlen) {
  return GuardCall(__func__,
                   [&] { ReportText(DescribeError(errorcode), MPI_MAX_ERROR_STRING, string, resultlen); });
}

int PMPI_Comm_create_errhandler(MPI_Comm_errhandler_function* comm_errhandler_fn,
                                MPI_Errhandler* errhandler) {
  return GuardCall(__func__, [&] {
    Dereference(comm_errhandler_fn);
    Dereference(errhandler) = GetErrorHandlerTable().Insert(
        {.function = [=](MPI_Comm comm, int error_code) { comm_errhandler_fn(&comm, &error_code); }});
  });
}

int PMPI_Comm_set_errhandler(MPI_Comm comm, MPI_Errhandler errhandler) {
  return GuardCall(comm, __func__, [&] {
    const auto handler = GetErrorHandlerTable().Get(errhandler);
    GetLocalCommunicator(comm)->AccessProperties(
        [&](auto& properties) { properties.error_handler = handler; });
    if (errhandler != MPI_ERRORS_ARE_FATAL) TolerateFailures();
  });
}

int PMPI_Comm_get_errhandler(MPI_Comm comm, MPI_Errhandler* errhandler) {
  return GuardCall(comm, __func__, [&] {
    Dereference(errhandler) =
        GetErrorHandlerTable().AddReference(GetLocalCommunicator(comm)->GetErrorHandler());
  });
}

int PMPI_Comm_call_errhandler(MPI_Comm comm, int errorcode) {
  return GuardCall(comm, __func__, [&] {
    RaiseError(CommunicatorPtr(GetLocalCommunicator(comm)).get(), "MPI_Comm_call_errhandler",
               {errorcode, "raised by the program"});
  });
}

int PMPI_Errhandler_free(MPI_Errhandler* errhandler) {
  return GuardCall(__func__, [&] {
    if (GetErrorHandlerTable().Get(Dereference(errhandler))->function)
      GetErrorHandlerTable().RemoveReference(*errhandler);
    *errhandler = MPI_ERRHANDLER_NULL;
  });
}

// The wait, test and cancel families.
#include "bindings/mpi/requests.h"

#include "mpi/runtime/point_to_point.h"
#include "mpi/runtime/runtime.h"

namespace metacomm::mpi {

HandleTable<PendingCall>& GetRequestTable() {
  static auto& table = *[] {
    auto* result = new HandleTable<PendingCall>(HandleKind::kRequest, MPI_ERR_REQUEST, "request");
    result->Insert(std::make_shared<PendingCall>(PendingCall{.is_active = true}));
    return result;
  }();
  return table;
}

MPI_Request PostOperation(const CommunicatorPtr& communicator, std::function<void()> operation) {
  const auto call =
      std::make_shared<PendingCall>(PendingCall{.communicator = communicator, .is_active = true});
  const MPI_Request handle = GetRequestTable().Insert(call);
  communicator->engine().StartOperation(call->request);
  call->operation_number = communicator->operations().Post([call, operation = std::move(operation)] {
    std::optional<MpiError> error;
    Engine::SetThreadOperation(call->communicator->context().id);
    try {
      operation();
    } catch (const std::exception&) {
      error = TranslateException();
    }
    Engine::SetThreadOperation(std::nullopt);
    if (error && error->error_class() == kFatalErrorClass)
      RaiseError(nullptr, "a non-blocking collective call", *error);
    call->communicator->engine().CompleteOperation(call->request, error);
  });
  return handle;
}

namespace {

// The arguments of one wait or test call.
class RequestList {
 public:
  using Goal = CompletionGoal;

  RequestList(int count, MPI_Request* handles) : handles_(handles) {
    CheckNonNegative(MPI_ERR_COUNT, "count", count);
    if (count > 0) Dereference(handles);
    entries_.reserve(count);
    for (int index = 0; index < count; ++index) {
      if (handles[index] == MPI_REQUEST_NULL) continue;
      PendingCall* call = GetRequestTable().Get(handles[index]).get();
      if (call->is_active) entries_.push_back({index, call});
    }
  }

  bool has_active_request() const { return !entries_.empty(); }

  // Returns whether `goal` is reached, or a request has an error.
  bool AwaitRequests(Goal goal, bool is_blocking) {
    if (entries_.empty()) return true;
    // That saves two thread switches. With other requests, it could delay the report of a failure.
    if (PendingCall& call = *entries_[0].call;
        is_blocking && entries_.size() == 1 && call.operation_number != 0) {
      call.communicator->operations().RunThrough(call.operation_number);
    } else {
      for (const Entry& entry : entries_) {
        if (entry.call->operation_number != 0) entry.call->communicator->operations().WakeThread();
      }
    }
    Engine& engine = GetEngine();
    Engine::Lock lock = engine.AcquireLock();
    if (engine.is_logging()) return AwaitLoggedRequests(engine, lock, goal, is_blocking);
    size_t ready_count = 0;  // With kAll, of the first entries.
    uint32_t failure_count = 0;
    const auto is_reached = [&] {
      // A pending request ends the scan, so that the total time is linear, unless a later one may have
      // failed.
      const bool scans_all = goal != Goal::kAll || failure_count != engine.failure_event_count();
      failure_count = engine.failure_event_count();
      for (size_t index = ready_count; index < entries_.size(); ++index) {
        Entry& entry = entries_[index];
        entry.Update(engine, lock);
        if (entry.is_ready() && (goal != Goal::kAll || entry.has_error())) return true;
        if (entry.is_ready() && index == ready_count) ++ready_count;
        if (!entry.is_ready() && !scans_all) return false;
      }
      return ready_count == entries_.size();
    };
    bool has_reached = is_reached();
    if (!has_reached && is_blocking) {
      engine.WaitUntil(lock, is_reached);
      has_reached = true;
    } else if (!has_reached) {
      engine.Progress(lock);
      has_reached = is_reached();
    }
    if (has_reached) {
      for (Entry& entry : std::span(entries_).subspan(ready_count)) entry.Update(engine, lock);
    }
    return has_reached;
  }

  // After AwaitRequests: calls report(index, status) for at most `limit` requests that are complete or
  // interrupted. With `must_release`, the complete ones are released.
  template <typename Reporter>
  void CollectCompleted(size_t limit, bool must_release, const Reporter& report) {
    for (const Entry& entry : entries_) {
      if (!entry.is_ready()) continue;
      if (limit-- == 0) return;
      const MPI_Status status = entry.is_complete ? entry.call->request.status : kInterruptedStatus;
      if (status.MPI_ERROR != MPI_SUCCESS && !error_) {
        error_.emplace(status.MPI_ERROR, entry.is_complete ? entry.call->request.error_message
                                                           : "a rank has died during a wildcard receive");
        error_communicator_ = entry.call->communicator;
      }
      report(entry.index, status);
      if (!entry.is_complete || !must_release) continue;
      if (entry.call->restart) {
        entry.call->is_active = false;
      } else if (const MPI_Request handle = std::exchange(handles_[entry.index], MPI_REQUEST_NULL);
                 handle != kCompletedSendHandle) {
        GetRequestTable().Remove(handle);
      }
    }
  }

  // Calls report(index) for the requests that CollectCompleted skips.
  template <typename Reporter>
  void VisitPending(const Reporter& report) const {
    for (const Entry& entry : entries_) {
      if (!entry.is_ready()) report(entry.index);
    }
  }

  // Raises the first error that CollectCompleted found, and returns the call's error code.
  int RaiseFirstError(const char* function, bool is_in_status) const {
    if (!error_) return MPI_SUCCESS;
    if (!is_in_status) return RaiseError(error_communicator_.get(), function, *error_);
    RecordError(*error_);
    return RaiseError(error_communicator_.get(), function,
                      {MPI_ERR_IN_STATUS, DescribeError(error_->error_class())});
  }

 private:
  struct Entry {
    int index;
    PendingCall* call;
    bool is_complete = false;
    bool is_interrupted = false;

    bool is_ready() const { return is_complete || is_interrupted; }
    bool has_error() const { return is_interrupted || call->request.status.MPI_ERROR != MPI_SUCCESS; }
    void Update(const Engine& engine, Engine::Lock& lock) {
      is_complete = is_complete || engine.IsComplete(lock, call->request);
      is_interrupted = Engine::IsInterrupted(lock, call->request);
    }
  };

  bool AwaitLoggedRequests(Engine& engine, Engine::Lock& lock, Goal goal, bool is_blocking) {
    IndexedRequests requests;
    for (const Entry& entry : entries_)
      requests.emplace_hint(requests.end(), entry.index, &entry.call->request);
    const std::vector<uint32_t> indices = engine.CompleteLogged(lock, requests, goal, is_blocking);
    for (Entry& entry : entries_)
      entry.is_complete = std::ranges::binary_search(indices, static_cast<uint32_t>(entry.index));
    return !indices.empty();
  }

  static constexpr MPI_Status kInterruptedStatus = {MPI_ANY_SOURCE, MPI_ANY_TAG,
                                                    MPIX_ERR_PROC_FAILED_PENDING};

  MPI_Request* handles_;
  std::vector<Entry> entries_;  // The active requests.
  std::optional<MpiError> error_;
  CommunicatorPtr error_communicator_;
};

template <typename Body>
int CompleteRequests(const char* function, int count, MPI_Request* handles, bool is_in_status,
                     const Body& body) {
  std::optional<RequestList> list;
  const int error_code = GuardCall(function, [&] { body(list.emplace(count, handles)); });
  return error_code != MPI_SUCCESS ? error_code : list->RaiseFirstError(function, is_in_status);
}

int CompleteAny(const char* function, bool is_blocking, bool must_release, int count, MPI_Request* handles,
                int* index, int* flag, MPI_Status* status) {
  return CompleteRequests(function, count, handles, false, [&](RequestList& list) {
    Dereference(index) = MPI_UNDEFINED;
    Dereference(flag) = !list.has_active_request();
    if (!list.has_active_request()) return ReportStatus(kEmptyStatus, status);
    if (!list.AwaitRequests(RequestList::Goal::kOne, is_blocking)) return;
    list.CollectCompleted(1, must_release, [&](int ready_index, const MPI_Status& result) {
      *index = ready_index;
      *flag = result.MPI_ERROR != MPIX_ERR_PROC_FAILED_PENDING;
      ReportStatus(result, status);
    });
  });
}

int CompleteAll(const char* function, bool is_blocking, int count, MPI_Request* handles, int* flag,
                MPI_Status* statuses) {
  return CompleteRequests(function, count, handles, true, [&](RequestList& list) {
    Dereference(flag) = 0;
    if (!list.AwaitRequests(RequestList::Goal::kAll, is_blocking)) return;
    *flag = 1;
    if (statuses != MPI_STATUSES_IGNORE) std::fill_n(statuses, count, kEmptyStatus);
    list.CollectCompleted(count, true, [&](int index, const MPI_Status& result) {
      if (result.MPI_ERROR == MPIX_ERR_PROC_FAILED_PENDING) *flag = 0;
      if (statuses != MPI_STATUSES_IGNORE) statuses[index] = result;
    });
    list.VisitPending([&](int index) {
      *flag = 0;
      if (statuses != MPI_STATUSES_IGNORE) statuses[index].MPI_ERROR = MPI_ERR_PENDING;
    });
  });
}

int CompleteSome(const char* function, bool is_blocking, int count, MPI_Request* handles, int* outcount,
                 int* indices, MPI_Status* statuses) {
  return CompleteRequests(function, count, handles, true, [&](RequestList& list) {
    Dereference(outcount) = list.has_active_request() ? 0 : MPI_UNDEFINED;
    if (count > 0) Dereference(indices);
    list.AwaitRequests(RequestList::Goal::kSome, is_blocking);
    list.CollectCompleted(count, true, [&](int index, const MPI_Status& result) {
      if (statuses != MPI_STATUSES_IGNORE) statuses[*outcount] = result;
      indices[(*outcount)++] = index;
    });
  });
}

// Keeps a request that the program has freed until it is complete.
void DetachRequest(std::shared_ptr<PendingCall> call) {
  static auto& detached_calls = *new std::vector<std::shared_ptr<PendingCall>>;
  static size_t sweep_size = 0;
  Engine& engine = GetEngine();
  Engine::Lock lock = engine.AcquireLock();
  detached_calls.push_back(std::move(call));
  if (detached_calls.size() < sweep_size) return;
  std::erase_if(detached_calls, [&](const auto& other) { return engine.IsComplete(lock, other->request); });
  sweep_size = 2 * detached_calls.size();
}

}  // namespace
}  // namespace metacomm::mpi

using namespace metacomm::mpi;

int PMPI_Wait(MPI_Request* request, MPI_Status* status) {
  int index = 0, flag = 0;
  return CompleteAny(__func__, true, true, 1, request, &index, &flag, status);
}

int PMPI_Test(MPI_Request* request, int* flag, MPI_Status* status) {
  int index = 0;
  return CompleteAny(__func__, false, true, 1, request, &index, flag, status);
}

int PMPI_Request_get_status(MPI_Request request, int* flag, MPI_Status* status) {
  int index = 0;
  return CompleteAny(__func__, false, false, 1, &request, &index, flag, status);
}

int PMPI_Waitany(int count, MPI_Request array_of_requests[], int* index, MPI_Status* status) {
  int flag = 0;
  return CompleteAny(__func__, true, true, count, array_of_requests, index, &flag, status);
}

int PMPI_Testany(int count, MPI_Request array_of_requests[], int* index, int* flag, MPI_Status* status) {
  return CompleteAny(__func__, false, true, count, array_of_requests, index, flag, status);
}

int PMPI_Waitall(int count, MPI_Request array_of_requests[], MPI_Status array_of_statuses[]) {
  int flag = 0;
  return CompleteAll(__func__, true, count, array_of_requests, &flag, array_of_statuses);
}

int PMPI_Testall(int count, MPI_Request array_of_requests[], int* flag, MPI_Status array_of_statuses[]) {
  return CompleteAll(__func__, false, count, array_of_requests, flag, array_of_statuses);
}

int PMPI_Waitsome(int incount, MPI_Request array_of_requests[], int* outcount, int array_of_indices[],
                  MPI_Status array_of_statuses[]) {
  return CompleteSome(__func__, true, incount, array_of_requests, outcount, array_of_indices,
                      array_of_statuses);
}

int PMPI_Testsome(int incount, MPI_Request array_of_requests[], int* outcount, int array_of_indices[],
                  MPI_Status array_of_statuses[]) {
  return CompleteSome(__func__, false, incount, array_of_requests, outcount, array_of_indices,
                      array_of_statuses);
}

int PMPI_Start(MPI_Request* request) { return PMPI_Startall(1, request); }

int PMPI_Startall(int count, MPI_Request array_of_requests[]) {
  PendingCall* call = nullptr;
  try {
    for (int index = 0; index < count; ++index) {
      call = GetRequestTable().Get((&Dereference(array_of_requests))[index]).get();
      if (!call->restart || call->is_active) {
        throw MpiError(MPI_ERR_REQUEST, "the request is active or not persistent");
      }
      GetEngine();
      call->request = {};
      call->restart(*call->communicator, call->request);
      call->is_active = true;
    }
    return MPI_SUCCESS;
  } catch (const std::exception&) {
    return RaiseError(call != nullptr ? call->communicator.get() : nullptr, __func__, TranslateException());
  }
}

int PMPI_Cancel(MPI_Request* request) {
  return GuardCall(__func__, [&] {
    Engine::Lock lock = GetEngine().AcquireLock();
    GetEngine().Cancel(lock, GetRequestTable().Get(Dereference(request))->request);
  });
}

int PMPI_Request_free(MPI_Request* request) {
  return GuardCall(__func__, [&] {
    if (Dereference(request) != kCompletedSendHandle) DetachRequest(GetRequestTable().Remove(*request));
    *request = MPI_REQUEST_NULL;
  });
}

int PMPI_Status_set_cancelled(MPI_Status* status, int flag) {
  return GuardCall(__func__, [&] {
    Dereference(status).private_flags &= ~kCancelledFlag;
    if (flag != 0) status->private_flags |= kCancelledFlag;
  });
}

int PMPI_Test_cancelled(const MPI_Status* status, int* flag) {
  return GuardCall(__func__, [&] { Dereference(flag) = Dereference(status).private_flags & kCancelledFlag; });
}

// Sends, receives and probes.
#include "mpi/runtime/point_to_point.h"

#include "bindings/mpi/requests.h"
#include "mpi/datatype/probed_types.h"
#include "mpi/runtime/runtime.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

// The object behind an MPI_Message.
struct ProbedMessage {
  CommunicatorPtr communicator;
  MessagePtr message;
};

HandleTable<ProbedMessage>& GetMessageTable() {
  static auto& table = *[] {
    auto* result = new HandleTable<ProbedMessage>(HandleKind::kMessage, MPI_ERR_ARG, "message");
    result->Insert(std::make_shared<ProbedMessage>());  // MPI_MESSAGE_NO_PROC
    return result;
  }();
  return table;
}

// Buffered sends copy to the heap, so the attached buffer only sets their largest size.
std::atomic<void*> attached_buffer = nullptr;
std::atomic<int> attached_size = 0;

// Returns whether the send is complete. Otherwise nothing has happened.
bool TrySend(Communicator& communicator, const Buffer& buffer, int destination, int tag, SendMode mode) {
  const Datatype& datatype = buffer.datatype();
  if (mode != SendMode::kStandard || !datatype.is_identity()) return false;
  CheckDestination(communicator, destination, tag);
  Engine::Lock lock = communicator.engine().AcquireLock();
  return communicator.engine().TrySend(lock, communicator.context(), Lane::kPointToPoint, destination, tag,
                                       datatype.message_type(), buffer.GetBytes());
}

// Returns with the lock held.
Engine::Lock StartSend(Communicator& communicator, Request& request, const Buffer& buffer, int destination,
                       int tag, SendMode mode) {
  if (mode == SendMode::kBuffered && destination != MPI_PROC_NULL) {
    const uint64_t size = buffer.count() * buffer.datatype().packed_size();
    if (size > static_cast<uint64_t>(attached_size)) {
      throw MpiError(MPI_ERR_BUFFER, "the message has " + std::to_string(size) +
                                         " bytes, but the attached buffer has " +
                                         std::to_string(attached_size));
    }
  }
  PrepareSend(request, communicator, buffer, destination, tag, mode == SendMode::kBuffered);
  Engine::Lock lock = communicator.engine().AcquireLock();
  communicator.engine().StartSend(lock, request, mode);
  return lock;
}

Engine::Lock StartReceive(Communicator& communicator, Request& request, const Buffer& buffer, int source,
                          int tag) {
  PrepareReceive(request, communicator, buffer, source, tag);
  Engine::Lock lock = communicator.engine().AcquireLock();
  communicator.engine().StartReceive(lock, request);
  return lock;
}

void FinishBlockingCall(Communicator& communicator, Engine::Lock lock, Request& request, MPI_Status* status) {
  communicator.engine().Wait(lock, request);
  ReportStatus(request.status, status);
  request.ThrowIfFailed();
}

// Stores the handle of a new request that `start` has started or, if it is persistent, will start.
template <typename Starter>
void CreateRequest(const CommunicatorPtr& communicator, bool is_persistent, MPI_Request* handle,
                   const Starter& start) {
  Dereference(handle) = MPI_REQUEST_NULL;
  const auto call = std::make_shared<PendingCall>();
  call->communicator = communicator;
  const MPI_Request new_handle = GetRequestTable().Insert(call);
  try {
    if (is_persistent) {
      call->restart = start;
    } else {
      start(*communicator, call->request);
      call->is_active = true;
    }
  } catch (const std::exception&) {
    GetRequestTable().Remove(new_handle);
    throw;
  }
  *handle = new_handle;
}

int Send(const char* function, SendMode mode, const void* buf, int count, MPI_Datatype datatype, int dest,
         int tag, MPI_Comm comm) {
  return GuardCall(comm, function, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    const Buffer buffer(buf, count, datatype);
    if (TrySend(communicator, buffer, dest, tag, mode)) return;
    Request request;
    FinishBlockingCall(communicator, StartSend(communicator, request, buffer, dest, tag, mode), request,
                       MPI_STATUS_IGNORE);
  });
}

int CreateSend(const char* function, SendMode mode, bool is_persistent, const void* buf, int count,
               MPI_Datatype datatype, int dest, int tag, MPI_Comm comm, MPI_Request* handle) {
  return GuardCall(comm, function, [&] {
    Dereference(handle) = MPI_REQUEST_NULL;
    const Buffer buffer(buf, count, datatype);
    if (!is_persistent && TrySend(*GetCommunicator(comm), buffer, dest, tag, mode)) {
      *handle = kCompletedSendHandle;
      return;
    }
    CreateRequest(GetCommunicator(comm), is_persistent, handle,
                  [=](Communicator& communicator, Request& request) {
                    StartSend(communicator, request, buffer, dest, tag, mode);
                  });
  });
}

int CreateReceive(const char* function, bool is_persistent, void* buf, int count, MPI_Datatype datatype,
                  int source, int tag, MPI_Comm comm, MPI_Request* handle) {
  return GuardCall(comm, function, [&] {
    CreateRequest(GetCommunicator(comm), is_persistent, handle,
                  [=, buffer = Buffer(buf, count, datatype)](Communicator& communicator, Request& request) {
                    StartReceive(communicator, request, buffer, source, tag);
                  });
  });
}

void Exchange(Communicator& communicator, Request& send, Request& receive, MPI_Status* status) {
  Engine& engine = communicator.engine();
  Engine::Lock lock = engine.AcquireLock();
  engine.StartReceive(lock, receive);
  engine.StartSend(lock, send, SendMode::kStandard);
  engine.Wait(lock, send);
  if (send.status.MPI_ERROR != MPI_SUCCESS) engine.Cancel(lock, receive);
  FinishBlockingCall(communicator, std::move(lock), receive, status);
  send.ThrowIfFailed();
}

// Returns null only without `is_blocking`.
Message* FindMessage(Engine& engine, Engine::Lock& lock, Context& context, int source, int tag,
                     bool is_blocking) {
  Message* message = nullptr;
  std::optional<MpiError> error;
  const auto find_message = [&] {
    message = context.GetQueue(Lane::kPointToPoint).FindMessage(source, tag);
    if (message == nullptr) error = engine.FindProbeError(lock, context, source);
    return message != nullptr || error;
  };
  if (is_blocking) {
    engine.WaitUntil(lock, find_message);
  } else if (!find_message()) {
    engine.Progress(lock);
    find_message();
  }
  if (error) throw MpiError(*error);
  return message;
}

// `flag` is null for a blocking probe, and `handle` is null unless the probe takes the message.
void Probe(int source, int tag, MPI_Comm comm, int* flag, MPI_Message* handle, MPI_Status* status) {
  const CommunicatorPtr& communicator = GetCommunicator(comm);
  CheckSource(*communicator, source, tag);
  if (flag != nullptr) *flag = source == MPI_PROC_NULL;
  if (handle != nullptr) *handle = source == MPI_PROC_NULL ? MPI_MESSAGE_NO_PROC : MPI_MESSAGE_NULL;
  MPI_Status result = kEmptyStatus;
  result.MPI_SOURCE = source;
  if (source == MPI_PROC_NULL) return ReportStatus(result, status);

  Engine& engine = communicator->engine();
  Context& context = communicator->context();
  Engine::Lock lock = engine.AcquireLock();
  MessagePtr owned_message;
  if (engine.is_logging())
    owned_message = engine.ProbeLogged(lock, context, source, tag, flag == nullptr, handle != nullptr);
  Message* const message = engine.is_logging()
                               ? owned_message.get()
                               : FindMessage(engine, lock, context, source, tag, flag == nullptr);
  if (message == nullptr) return;

  if (flag != nullptr) *flag = 1;
  result.MPI_SOURCE = message->source;
  result.MPI_TAG = message->tag;
  SetStatusSize(result, GetPortableMessageSize(*message->block.type, message->size));
  SetProbedTypeKey(result, AddProbedType(message->block.type));
  ReportStatus(result, status);
  if (handle == nullptr) return;
  if (!owned_message) owned_message = context.GetQueue(Lane::kPointToPoint).TakeMessage(*message);
  *handle = GetMessageTable().Insert(
      std::make_shared<ProbedMessage>(ProbedMessage{communicator, std::move(owned_message)}));
}

// Blocks if `request_handle` is null.
int ReceiveProbed(const char* function, void* buf, int count, MPI_Datatype datatype, MPI_Message* handle,
                  MPI_Status* status, MPI_Request* request_handle) {
  std::shared_ptr<ProbedMessage> probed;
  try {
    probed = GetMessageTable().Get(Dereference(handle));
    const CommunicatorPtr& communicator =
        probed->communicator ? probed->communicator : GetCommunicator(MPI_COMM_SELF);
    const auto start = [&, buffer = Buffer(buf, count, datatype)](Communicator& owner, Request& request) {
      const MPI_Message old_handle = std::exchange(*handle, MPI_MESSAGE_NULL);
      if (old_handle == MPI_MESSAGE_NO_PROC) return StartReceive(owner, request, buffer, MPI_PROC_NULL, 0);
      GetMessageTable().Remove(old_handle);
      PrepareReceive(request, owner, buffer, probed->message->source, probed->message->tag);
      Engine::Lock lock = owner.engine().AcquireLock();
      owner.engine().StartMatchedReceive(lock, request, std::move(probed->message));
      return lock;
    };
    if (request_handle != nullptr) {
      CreateRequest(communicator, false, request_handle, start);
    } else {
      Request request;
      FinishBlockingCall(*communicator, start(*communicator, request), request, status);
    }
    return MPI_SUCCESS;
  } catch (const std::exception&) {
    return RaiseError(probed ? probed->communicator.get() : nullptr, function, TranslateException());
  }
}

}  // namespace

int PMPI_Send(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm) {
  return Send(__func__, SendMode::kStandard, buf, count, datatype, dest, tag, comm);
}

int PMPI_Ssend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm) {
  return Send(__func__, SendMode::kSynchronous, buf, count, datatype, dest, tag, comm);
}

int PMPI_Bsend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm) {
  return Send(__func__, SendMode::kBuffered, buf, count, datatype, dest, tag, comm);
}

int PMPI_Rsend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm) {
  return Send(__func__, SendMode::kStandard, buf, count, datatype, dest, tag, comm);
}

int PMPI_Isend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
               MPI_Request* request) {
  return CreateSend(__func__, SendMode::kStandard, false, buf, count, datatype, dest, tag, comm, request);
}

int PMPI_Issend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
                MPI_Request* request) {
  return CreateSend(__func__, SendMode::kSynchronous, false, buf, count, datatype, dest, tag, comm, request);
}

int PMPI_Ibsend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
                MPI_Request* request) {
  return CreateSend(__func__, SendMode::kBuffered, false, buf, count, datatype, dest, tag, comm, request);
}

int PMPI_Irsend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
                MPI_Request* request) {
  return CreateSend(__func__, SendMode::kStandard, false, buf, count, datatype, dest, tag, comm, request);
}

int PMPI_Send_init(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
                   MPI_Request* request) {
  return CreateSend(__func__, SendMode::kStandard, true, buf, count, datatype, dest, tag, comm, request);
}

int PMPI_Ssend_init(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
                    MPI_Request* request) {
  return CreateSend(__func__, SendMode::kSynchronous, true, buf, count, datatype, dest, tag, comm, request);
}

int PMPI_Bsend_init(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
                    MPI_Request* request) {
  return CreateSend(__func__, SendMode::kBuffered, true, buf, count, datatype, dest, tag, comm, request);
}

int PMPI_Rsend_init(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
                    MPI_Request* request) {
  return CreateSend(__func__, SendMode::kStandard, true, buf, count, datatype, dest, tag, comm, request);
}

int PMPI_Recv(void* buf, int count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm,
              MPI_Status* status) {
  return GuardCall(comm, __func__, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    Request request;
    FinishBlockingCall(communicator, StartReceive(communicator, request, {buf, count, datatype}, source, tag),
                       request, status);
  });
}

int PMPI_Irecv(void* buf, int count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm,
               MPI_Request* request) {
  return CreateReceive(__func__, false, buf, count, datatype, source, tag, comm, request);
}

int PMPI_Recv_init(void* buf, int count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm,
                   MPI_Request* request) {
  return CreateReceive(__func__, true, buf, count, datatype, source, tag, comm, request);
}

int PMPI_Sendrecv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, int dest, int sendtag,
                  void* recvbuf, int recvcount, MPI_Datatype recvtype, int source, int recvtag, MPI_Comm comm,
                  MPI_Status* status) {
  return GuardCall(comm, __func__, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    Request send, receive;
    PrepareSend(send, communicator, {sendbuf, sendcount, sendtype}, dest, sendtag, false);
    PrepareReceive(receive, communicator, {recvbuf, recvcount, recvtype}, source, recvtag);
    Exchange(communicator, send, receive, status);
  });
}

int PMPI_Sendrecv_replace(void* buf, int count, MPI_Datatype datatype, int dest, int sendtag, int source,
                          int recvtag, MPI_Comm comm, MPI_Status* status) {
  return GuardCall(comm, __func__, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    const Buffer buffer(buf, count, datatype);
    Request send, receive;
    PrepareSend(send, communicator, buffer, dest, sendtag, true);
    PrepareReceive(receive, communicator, buffer, source, recvtag);
    Exchange(communicator, send, receive, status);
  });
}

int PMPI_Probe(int source, int tag, MPI_Comm comm, MPI_Status* status) {
  return GuardCall(comm, __func__, [&] { Probe(source, tag, comm, nullptr, nullptr, status); });
}

int PMPI_Iprobe(int source, int tag, MPI_Comm comm, int* flag, MPI_Status* status) {
  return GuardCall(comm, __func__, [&] { Probe(source, tag, comm, &Dereference(flag), nullptr, status); });
}

int PMPI_Mprobe(int source, int tag, MPI_Comm comm, MPI_Message* message, MPI_Status* status) {
  return GuardCall(comm, __func__, [&] { Probe(source, tag, comm, nullptr, &Dereference(message), status); });
}

int PMPI_Improbe(int source, int tag, MPI_Comm comm, int* flag, MPI_Message* message, MPI_Status* status) {
  return GuardCall(comm, __func__,
                   [&] { Probe(source, tag, comm, &Dereference(flag), &Dereference(message), status); });
}

int PMPI_Mrecv(void* buf, int count, MPI_Datatype datatype, MPI_Message* message, MPI_Status* status) {
  return ReceiveProbed(__func__, buf, count, datatype, message, status, nullptr);
}

int PMPI_Imrecv(void* buf, int count, MPI_Datatype datatype, MPI_Message* message, MPI_Request* request) {
  if (request == nullptr) return GuardCall(__func__, [&] { Dereference(request); });
  return ReceiveProbed(__func__, buf, count, datatype, message, MPI_STATUS_IGNORE, request);
}

int PMPI_Buffer_attach(void* buffer, int size) {
  return GuardCall(__func__, [&] {
    CheckNonNegative(MPI_ERR_ARG, "size", size);
    if (attached_buffer != nullptr) throw MpiError(MPI_ERR_BUFFER, "a buffer is already attached");
    attached_buffer = buffer;
    attached_size = size;
  });
}

int PMPI_Buffer_detach(void* buffer_addr, int* size) {
  return GuardCall(__func__, [&] {
    Dereference(size) = attached_size.exchange(0);
    Dereference(static_cast<void**>(buffer_addr)) = attached_buffer.exchange(nullptr);
  });
}

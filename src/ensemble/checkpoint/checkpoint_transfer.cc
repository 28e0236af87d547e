#include "ensemble/checkpoint/checkpoint_transfer.h"

#include <poll.h>
#include <sys/socket.h>

#include "base/checksum.h"
#include "base/system/large_buffer.h"
#include "transport/connection.h"

namespace metacomm {
namespace {

constexpr int kPollMilliseconds = 100;

// Waits in the gateway's queue. After kDone, `socket` is ready for the contents.
TransferOutcome OpenTransfer(const CheckpointTransfer& transfer, bool is_upload, FileDescriptor& socket) {
  const ProcessContext& context = transfer.context;
  EventLoop loop;
  std::optional<TransferOutcome> outcome;
  std::unique_ptr<Connection> connection;
  Connection::Handlers handlers;
  handlers.on_connected = [&] {
    connection->DisableReadAhead();
    if (transfer.requires_other_host && connection->GetPeer().host == context.host) {
      outcome = TransferOutcome::kSameHost;
    } else {
      connection->Send(FrameType::kCheckpoint, Serialize(CheckpointRequest{is_upload, transfer.header}));
    }
  };
  handlers.on_frame = [&](FrameType, const SharedBytes& frame) {
    // The two enumerations begin alike.
    outcome = static_cast<TransferOutcome>(
        std::min(Deserialize<CheckpointReply>(frame), CheckpointReply::kNoSpace));
    socket = connection->ReleaseSocket();
  };
  handlers.on_closed = [&](const Error&) { outcome = outcome.value_or(TransferOutcome::kFailed); };
  connection = Dial(loop, context.job.sites[context.site].gateways[transfer.gateway_index].site_address,
                    MakeCredentials(context, ClientRole::kCheckpointClient)
                        .ExpectPeer({ClientRole::kGateway, transfer.gateway_index, context.site}),
                    std::move(handlers));
  std::unique_lock lock(loop.mutex());
  while (!outcome && !transfer.is_cancelled()) loop.RunOnce(lock, kPollMilliseconds * 1ms);
  return outcome.value_or(TransferOutcome::kFailed);
}

// Calls `copy_some` with an offset until it has copied `size` bytes. It has the contract of read(2).
template <typename CopyFunction>
bool CopyAll(const CheckpointTransfer& transfer, pollfd event, size_t size, CopyFunction copy_some) {
  TimePoint progress_time = GetMonotonicTime();
  for (size_t offset = 0; offset < size;) {
    if (transfer.is_cancelled() || GetMonotonicTime() - progress_time > kCheckpointStallTimeout) return false;
    if (poll(&event, 1, kPollMilliseconds) <= 0) continue;
    const ssize_t count = copy_some(offset);
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) continue;
    if (count <= 0) return false;
    offset += count;
    progress_time = GetMonotonicTime();
  }
  return true;
}

bool ReceiveAll(const CheckpointTransfer& transfer, int socket, std::span<uint8_t> buffer) {
  return CopyAll(transfer, {socket, POLLIN}, buffer.size(),
                 [&](size_t offset) { return recv(socket, &buffer[offset], buffer.size() - offset, 0); });
}

bool SendAll(const CheckpointTransfer& transfer, int socket, ByteView bytes) {
  return CopyAll(transfer, {socket, POLLOUT}, bytes.size(), [&](size_t offset) {
    return send(socket, &bytes[offset], bytes.size() - offset, MSG_NOSIGNAL);
  });
}

}  // namespace

uint64_t CheckpointParts::ComputeChecksum() const {
  return metacomm::ComputeChecksum(contents, metacomm::ComputeChecksum(inputs));
}

TransferOutcome UploadCheckpoint(const CheckpointTransfer& transfer, const CheckpointParts& parts) {
  FileDescriptor socket;
  if (const TransferOutcome outcome = OpenTransfer(transfer, true, socket); outcome != TransferOutcome::kDone)
    return outcome;
  uint8_t confirmation = 0;
  const bool is_stored = SendAll(transfer, socket.get(), parts.inputs) &&
                         SendAll(transfer, socket.get(), parts.contents) &&
                         ReceiveAll(transfer, socket.get(), {&confirmation, 1});
  return is_stored ? TransferOutcome::kDone : TransferOutcome::kFailed;
}

TransferOutcome DownloadCheckpoint(const CheckpointTransfer& transfer, CheckpointParts& parts) {
  FileDescriptor socket;
  if (const TransferOutcome outcome = OpenTransfer(transfer, false, socket);
      outcome != TransferOutcome::kDone)
    return outcome;
  const auto size = static_cast<size_t>(transfer.header.size);
  const std::shared_ptr<uint8_t[]> buffer = AllocateBuffer(size);
  if (!ReceiveAll(transfer, socket.get(), {buffer.get(), size})) return TransferOutcome::kFailed;
  const SharedBytes bytes(buffer, {buffer.get(), size});
  const auto list_size = static_cast<size_t>(std::min<uint64_t>(transfer.header.input_list_size, size));
  parts = {bytes.Slice(0, list_size), bytes.Slice(list_size, size - list_size)};
  return parts.ComputeChecksum() == transfer.header.checksum ? TransferOutcome::kDone
                                                             : TransferOutcome::kDamaged;
}

}  // namespace metacomm

#include "ensemble/checkpoint/checkpoint_transfer.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/checksum.h"
#include "base/system/large_buffer.h"
#include "ensemble/input/checked_record.h"
#include "store/blob_directory.h"
#include "transport/connection.h"

namespace metacomm {
namespace {

constexpr int kPollMilliseconds = 100;
constexpr Duration kNeighborDialTimeout = 5s;
// A direct transfer can be cancelled after each block, and reports its progress.
constexpr size_t kDirectBlockSize = 8 << 20;
constexpr uint64_t kDirectSyncInterval = 64 << 20;

struct OpenedTransfer {
  FileDescriptor socket;
  std::unique_ptr<File> file;  // Of a direct one.
};

// Waits in the gateway's queue. After kDone, `socket` is ready for the contents.
TransferOutcome RequestTransfer(const CheckpointTransfer& transfer, const CheckpointRequest& request,
                                FileDescriptor& socket, uint64_t& direct_file_id) {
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
      connection->Send(FrameType::kCheckpoint, Serialize(request));
    }
  };
  handlers.on_frame = [&](FrameType, const SharedBytes& frame) {
    // The two enumerations begin alike.
    const auto response = Deserialize<CheckpointResponse>(frame);
    outcome = static_cast<TransferOutcome>(std::min(response.reply, CheckpointReply::kNoSpace));
    direct_file_id = response.direct_file_id;
    socket = connection->ReleaseSocket();
  };
  handlers.on_closed = [&](const Error&) { outcome = outcome.value_or(TransferOutcome::kFailed); };
  const Credentials credentials = MakeCredentials(context, ClientRole::kCheckpointClient);
  connection =
      transfer.neighbor
          ? Dial(loop, transfer.neighbor->address,
                 credentials.ExpectPeer({ClientRole::kAgent, transfer.neighbor->agent_id, context.site}),
                 std::move(handlers))
          : Dial(loop, context.job.sites[context.site].gateways[transfer.gateway_index].site_address,
                 credentials.ExpectPeer({ClientRole::kGateway, transfer.gateway_index, context.site}),
                 std::move(handlers));
  // The worker has no other connection that would show that a neighbor is lost.
  const TimePoint dial_deadline = GetMonotonicTime() + kNeighborDialTimeout;
  const auto is_unanswered = [&] {
    return transfer.neighbor &&
           GetMonotonicTime() > dial_deadline + (connection->IsOpen() ? kCheckpointStallTimeout : 0s);
  };
  std::unique_lock lock(loop.mutex());
  while (!outcome && !transfer.is_cancelled() && !is_unanswered())
    loop.RunOnce(lock, kPollMilliseconds * 1ms);
  return outcome.value_or(TransferOutcome::kFailed);
}

TransferOutcome OpenTransfer(const CheckpointTransfer& transfer, bool is_upload, OpenedTransfer& opened) {
  const std::string directory =
      transfer.neighbor ? "" : GetStoredCheckpointDirectory(transfer.context, transfer.gateway_index);
  CheckpointRequest request{is_upload, transfer.header, !directory.empty(), transfer.has_alternative};
  uint64_t file_id = 0;
  const TransferOutcome outcome = RequestTransfer(transfer, request, opened.socket, file_id);
  if (outcome != TransferOutcome::kDone || file_id == 0) return outcome;
  // The gateway has created the file, so a host that finds it sees the gateway's store.
  const std::string path = fmt::format("{}/{}", directory, file_id);
  if (TryStorageOperation([&] {
        opened.file = GetPosixFileSystem().OpenFile(path, OpenMode::kRead);
        if (opened.file && is_upload)
          opened.file = GetPosixFileSystem().OpenFile(path, OpenMode::kWritePrivate);
      }) &&
      opened.file)
    return outcome;
  opened = {};
  request.is_direct = false;
  return RequestTransfer(transfer, request, opened.socket, file_id);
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

// Throws the errors of File.
bool WriteDirectly(const CheckpointTransfer& transfer, const OpenedTransfer& opened,
                   const CheckpointParts& parts) {
  const auto send_signal = [&](DirectUploadSignal signal) {
    const auto byte = static_cast<uint8_t>(signal);
    return SendAll(transfer, opened.socket.get(), {&byte, 1});
  };
  uint64_t offset = 0, synced_offset = 0;
  for (ByteView rest : {parts.inputs.view(), parts.contents.view()}) {
    while (!rest.empty()) {
      const ByteView block = rest.first(std::min(rest.size(), kDirectBlockSize));
      opened.file->Write(kCheckpointContentOffset + offset, block);
      offset += block.size();
      rest = rest.subspan(block.size());
      if (offset - synced_offset >= kDirectSyncInterval) {
        opened.file->Sync();
        synced_offset = offset;
      }
      if (!send_signal(DirectUploadSignal::kProgress)) return false;
    }
  }
  opened.file->Sync();
  return send_signal(DirectUploadSignal::kSynced);
}

// What a truncated file lacks fails the checksum.
bool ReadDirectly(const CheckpointTransfer& transfer, File& file, std::span<uint8_t> buffer) {
  size_t offset = 0;
  TryStorageOperation([&] {
    while (offset < buffer.size() && !transfer.is_cancelled()) {
      const std::span block = buffer.subspan(offset, std::min(buffer.size() - offset, kDirectBlockSize));
      std::ranges::fill(block.subspan(file.Read(kCheckpointContentOffset + offset, block)), 0);
      offset += block.size();
    }
  });
  return offset == buffer.size();
}

}  // namespace

std::string GetStoredCheckpointDirectory(const ProcessContext& context, uint16_t gateway_index) {
  if (context.job.sites.at(context.site).store_directory.empty()) return "";
  return fmt::format("{}/checkpoints/{}", GetStoreDirectory(context), gateway_index);
}

uint64_t GetCheckpointSpace(const ProcessContext& context) {
  const SiteDescription& site = context.job.sites.at(context.site);
  if (site.store_directory.empty()) return context.job.spool_size_limit;
  return site.store_size == 0 ? UINT64_MAX : site.store_size;
}

uint64_t CheckpointParts::ComputeChecksum() const {
  return metacomm::ComputeChecksum(contents, metacomm::ComputeChecksum(inputs));
}

TransferOutcome UploadCheckpoint(const CheckpointTransfer& transfer, const CheckpointParts& parts) {
  OpenedTransfer opened;
  if (const TransferOutcome outcome = OpenTransfer(transfer, true, opened); outcome != TransferOutcome::kDone)
    return outcome;
  const int socket = opened.socket.get();
  const bool is_sent =
      opened.file ? WriteDirectly(transfer, opened, parts)
                  : SendAll(transfer, socket, parts.inputs) && SendAll(transfer, socket, parts.contents);
  uint8_t confirmation = 0;
  return is_sent && ReceiveAll(transfer, socket, {&confirmation, 1}) ? TransferOutcome::kDone
                                                                     : TransferOutcome::kFailed;
}

TransferOutcome DownloadCheckpoint(const CheckpointTransfer& transfer, CheckpointParts& parts) {
  OpenedTransfer opened;
  if (const TransferOutcome outcome = OpenTransfer(transfer, false, opened);
      outcome != TransferOutcome::kDone)
    return outcome;
  const auto size = static_cast<size_t>(transfer.header.size);
  const std::shared_ptr<uint8_t[]> buffer = AllocateBuffer(size);
  if (!(opened.file ? ReadDirectly(transfer, *opened.file, {buffer.get(), size})
                    : ReceiveAll(transfer, opened.socket.get(), {buffer.get(), size})))
    return TransferOutcome::kFailed;
  const SharedBytes bytes(buffer, {buffer.get(), size});
  const auto list_size = static_cast<size_t>(std::min<uint64_t>(transfer.header.input_list_size, size));
  parts = {bytes.Slice(0, list_size), bytes.Slice(list_size, size - list_size)};
  return parts.ComputeChecksum() == transfer.header.checksum ? TransferOutcome::kDone
                                                             : TransferOutcome::kDamaged;
}

}  // namespace metacomm

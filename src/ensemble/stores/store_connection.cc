#include "ensemble/stores/store_connection.h"

#include <fmt/format.h>

#include <deque>
#include <thread>

namespace metacomm {
namespace {

constexpr Duration kWriteRetryDelay = 200ms;
constexpr uint64_t kMaxPrefetchedSize = 64 << 20;
// A prefetch has at most this many bytes, and this many chunks, requested at a time.
constexpr uint64_t kPrefetchWindowSize = kReadWindowChunkCount * kBlobChunkSize;
constexpr size_t kMaxPrefetchRequestCount = 256;

}  // namespace

StoreConnection::StoreConnection(EventLoop& loop, const ProcessContext& context,
                                 std::optional<std::string> directory, const SendFunction& send)
    : loop_(loop), context_(context), client_([send](uint16_t gateway_index, const StoreMessage& message) {
        send(gateway_index, EncodeStoreMessage(message));
      }) {
  if (directory) directory_.emplace(GetPosixFileSystem(), std::move(*directory));
}

bool StoreConnection::HandleMessage(uint16_t gateway_index, const Message& message) {
  const auto* packet = std::get_if<StorePacket>(&message);
  if (packet != nullptr) client_.HandleMessage(gateway_index, DecodeStoreMessage(*packet));
  return packet != nullptr;
}

void StoreConnection::CancelReads() {
  const std::lock_guard lock(loop_.mutex());
  is_cancelled_ = true;
  answered_.notify_all();
}

std::shared_ptr<StoreConnection::PendingChunk> StoreConnection::RequestChunk(const BlobReference& reference,
                                                                             uint64_t index) {
  auto pending = std::make_shared<PendingChunk>();
  const std::lock_guard lock(loop_.mutex());
  if (is_cancelled_) return pending;
  loop_.RunInline([&] {
    client_.ReadChunk(reference, index, [this, pending](ChunkReply::Status status, const BlobChunk& chunk) {
      *pending = {status, chunk};
      answered_.notify_all();
    });
  });
  return pending;
}

SharedBytes StoreConnection::WaitForChunk(const BlobReference& reference, const PendingChunk& pending) {
  std::unique_lock lock(loop_.mutex());
  answered_.wait(lock, [&] { return pending.status || is_cancelled_; });
  if (pending.status == ChunkReply::kFound) return pending.chunk.contents;
  const bool is_lost = pending.status == ChunkReply::kMissing;
  throw BlobUnavailable(is_lost ? ErrorCode::kNotFound : ErrorCode::kSystem, reference,
                        fmt::format("a stored field of unit {} at site {} is {}", reference.id.unit_id,
                                    context_.job.sites.at(reference.site).name,
                                    is_lost ? "missing or damaged" : "out of reach"));
}

void StoreConnection::ReadRange(const BlobReference& reference, uint64_t offset, uint64_t size,
                                const std::function<void(ByteView)>& consume) {
  if (const auto blob = prefetched_blobs_.find(reference.id); blob != prefetched_blobs_.end()) {
    return VisitChunkRange(reference.id, offset, size, consume,
                           [&](uint64_t index, uint64_t) { return blob->second.at(index); });
  }
  std::deque<std::shared_ptr<PendingChunk>> window;  // From the current chunk on.
  VisitChunkRange(reference.id, offset, size, consume, [&](uint64_t index, uint64_t end_index) {
    if (window.empty() && directory_) {
      std::optional<BlobChunk> chunk;
      TryStorageOperation([&] { chunk = directory_.value().ReadChunk(reference.id, index); });
      if (chunk) return chunk->contents;
    }
    while (index + window.size() < std::min(end_index, index + kReadWindowChunkCount))
      window.push_back(RequestChunk(reference, index + window.size()));
    SharedBytes contents = WaitForChunk(reference, *window.front());
    window.pop_front();
    return contents;
  });
}

void StoreConnection::PrefetchBlobs(std::span<const BlobReference> references) {
  struct Request {
    const BlobReference* reference = nullptr;
    std::shared_ptr<PendingChunk> pending;
    bool is_kept = false;
  };
  prefetched_blobs_.clear();
  std::map<BlobId, std::vector<SharedBytes>> blobs;
  std::deque<Request> window;
  uint64_t window_size = 0, kept_size = 0;
  const auto receive_chunk = [&] {
    const Request& request = window.front();
    const SharedBytes contents = WaitForChunk(*request.reference, *request.pending);
    window_size -= contents.size();
    // A slice would keep its whole receive buffer.
    if (request.is_kept) blobs[request.reference->id].push_back(SharedBytes::Copy(contents.view()));
    window.pop_front();
  };
  std::set<BlobId> requested_ids;
  for (const BlobReference& reference : references) {
    const BlobId& id = reference.id;
    const bool is_local = reference.site == context_.site,
               is_kept = id.size <= kMaxPrefetchedSize - kept_size;
    // ReadRange has a window of its own for a large blob.
    if (!is_kept && (is_local || id.size > kPrefetchWindowSize)) continue;
    bool is_visible = false;
    if (is_local && directory_) TryStorageOperation([&] { is_visible = directory_.value().HasOriginal(id); });
    if (is_visible || !requested_ids.insert(id).second) continue;
    if (is_kept) kept_size += id.size;
    for (uint64_t index = 0; index < id.CountChunks(); ++index) {
      while (window.size() >= kMaxPrefetchRequestCount ||
             window_size + id.GetChunkSize(index) > kPrefetchWindowSize)
        receive_chunk();
      window.push_back({&reference, RequestChunk(reference, index), is_kept});
      window_size += id.GetChunkSize(index);
    }
  }
  while (!window.empty()) receive_chunk();
  prefetched_blobs_ = std::move(blobs);
}

std::optional<WriteReply> StoreConnection::RequestWrite(const BlobId& id, const std::string& field_name,
                                                        const SharedBytes& contents,
                                                        bool may_write_directly) {
  std::unique_lock lock(loop_.mutex());
  const std::optional<uint16_t> gateway = client_.gateway();
  if (!gateway) return std::nullopt;
  lock.unlock();
  const uint64_t token = may_write_directly && directory_ ? directory_->ReadToken(*gateway) : 0;
  lock.lock();
  if (client_.gateway() != gateway) return std::nullopt;
  std::optional<WriteReply> reply;
  bool is_answered = false;
  loop_.RunInline([&] {
    client_.StartWrite(id, field_name, contents, token, [&](const std::optional<WriteReply>& answer) {
      reply = answer;
      is_answered = true;
      answered_.notify_all();
    });
  });
  answered_.wait(lock, [&] { return is_answered; });
  return reply;
}

BlobReference StoreConnection::WriteBlob(const BlobId& id, const std::string& field_name,
                                         const SharedBytes& contents) {
  std::optional<TimePoint> full_deadline;
  for (bool may_write_directly = true;; std::this_thread::sleep_for(kWriteRetryDelay)) {
    const std::optional<WriteReply> reply = RequestWrite(id, field_name, contents, may_write_directly);
    if (!reply) continue;
    bool is_stored = reply->status == WriteReply::kStored;
    if (reply->status == WriteReply::kWriteDirectly) {
      // After a failure the gateway writes it, and so learns whether the disk is full.
      is_stored =
          TryStorageOperation([&] { directory_.value().WriteOriginal(id, contents, context_.incarnation); });
      may_write_directly = false;
      const std::lock_guard lock(loop_.mutex());
      loop_.RunInline([&] { client_.EndDirectWrite(id, is_stored); });
    }
    if (is_stored) return {id, context_.site};
    if (reply->status == WriteReply::kWriteDirectly) continue;
    const bool is_full = reply->status == WriteReply::kFull;
    if (!full_deadline) full_deadline = GetMonotonicTime() + kFullStoreTimeout;
    if (is_full && GetMonotonicTime() < *full_deadline) continue;
    throw Error(
        is_full ? ErrorCode::kDiskFull : ErrorCode::kSystem,
        fmt::format("the store of site {} {} the field {}\n{}", context_.job.sites[context_.site].name,
                    is_full ? "has no room for" : "cannot write", field_name, reply->message));
  }
}

}  // namespace metacomm

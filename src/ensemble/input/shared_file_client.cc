#include "ensemble/input/shared_file_client.h"

#include "base/system/large_buffer.h"
#include "transport/site_client.h"

namespace metacomm {
namespace {

// One worker of each host fetches files at a time, so a gateway queues this much for each host at most.
constexpr uint64_t kWorkerWindowSize = 2 << 20;

}  // namespace

SharedFileClient::SharedFileClient(EventLoop& loop, const ProcessContext& context, const SendFunction& send)
    : loop_(loop),
      source_(loop, context.rank,
              {.send_to_gateway = send,
               .dial =
                   [&](const NeighborAddress& agent, Connection::Handlers handlers) {
                     return Dial(
                         loop, agent.address,
                         MakeCredentials(context, ClientRole::kChunkClient).ExpectPeer({ClientRole::kAgent}),
                         std::move(handlers));
                   },
               .deliver = std::bind_front(&SharedFileClient::HandleChunk, this)}) {
  if (const char* socket_name = std::getenv(kAgentSocketVariable))
    source_.SetPeer(NeighborAddress{0, {socket_name}});
}

bool SharedFileClient::HandleMessage(const Message& message) {
  const auto* chunk = std::get_if<SharedChunk>(&message);
  if (chunk != nullptr) source_.HandleChunk(*chunk);
  return chunk != nullptr;
}

void SharedFileClient::HandleChunk(const SharedChunk& chunk) {
  const auto requested = chunks_.find(chunk.id);
  if (requested == chunks_.end()) return;
  requested->second = chunk.tail;
  chunk_received_.notify_one();
}

void SharedFileClient::ExpectFiles(std::vector<std::pair<std::string, uint64_t>> files) {
  const std::lock_guard lock(loop_.mutex());
  plan_.clear();
  while (!window_.empty()) PopWindow();
  for (auto& [digest, size] : files) {
    if (size > 0) plan_.push_back({std::move(digest), size});
  }
}

void SharedFileClient::PopWindow() {
  window_cost_ -= window_.front().cost;
  chunks_.erase(window_.front().id);
  window_.pop_front();
}

void SharedFileClient::SeekChunk(const SharedChunkId& id, uint64_t size) {
  // A file is read again if its contents were wrong, which the other hosts may have cached.
  const bool is_repeated = std::exchange(previous_digest_, id.digest) == id.digest;
  if (!is_repeated && chunks_.contains(id)) {
    while (window_.front().id != id) PopWindow();
    return;
  }
  while (!window_.empty()) PopWindow();
  source_.CancelRequests();
  if (is_repeated) source_.SelectNextGateway();
  const auto planned = std::ranges::find(plan_, id.digest, &PlannedFile::digest);
  if (planned != plan_.end()) plan_.erase(plan_.begin(), planned + 1);
  plan_.push_front({id.digest, size, id.index, !is_repeated});
}

void SharedFileClient::FillWindow() {
  while (!plan_.empty() && window_cost_ < kWorkerWindowSize) {
    PlannedFile& file = plan_.front();
    const SharedChunkId id{file.digest, file.next_index};
    if (!chunks_.try_emplace(id).second) return;
    window_.push_back({id, std::max(GetSharedChunkSize(file.size, id.index), kMinSharedChunkCost)});
    window_cost_ += window_.back().cost;
    source_.RequestChunk(id, file.may_use_peer);
    if (++file.next_index >= CountSharedChunks(file.size)) plan_.pop_front();
  }
}

void SharedFileClient::ReadFile(const std::string& digest, uint64_t size, uint64_t offset,
                                const std::function<void(ByteView)>& consume) {
  const uint64_t first_index = offset / kSharedChunkSize;
  for (uint64_t index = first_index; index < CountSharedChunks(size); ++index) {
    std::unique_lock lock(loop_.mutex());
    loop_.RunInline([&] {
      if (index == first_index) SeekChunk({digest, index}, size);
      // Small files are requested in groups.
      if (window_cost_ <= kWorkerWindowSize - kSharedChunkSize) FillWindow();
    });
    const std::optional<SharedBytes>& chunk = chunks_.at({digest, index});
    chunk_received_.wait(lock, [&] { return chunk.has_value(); });
    const SharedBytes contents = chunk.value();
    PopWindow();
    lock.unlock();
    if (contents.size() != GetSharedChunkSize(size, index))
      throw Error(ErrorCode::kSystem, "the master cannot read its copy of the shared input " + digest);
    consume(contents.view().subspan(index == first_index ? offset % kSharedChunkSize : 0));
  }
}

bool SharedFileClient::AttachSharedInput(EnsembleDescription& ensemble) {
  const auto file = ensemble.shared_files.find(ensemble.GetSharedInputDigest());
  if (file == ensemble.shared_files.end()) return true;
  const auto size = static_cast<size_t>(file->second);
  const std::shared_ptr<uint8_t[]> buffer = AllocateBuffer(size);
  uint8_t* end = buffer.get();
  try {
    ReadFile(file->first, size, 0, [&](ByteView block) { end = std::ranges::copy(block, end).out; });
  } catch (const Error&) {
    return false;
  }
  ensemble.tail = {buffer, {buffer.get(), size}};
  return true;
}

}  // namespace metacomm

#include "ensemble/input/shared_file_relay.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/quantity.h"
#include "ensemble/input/checked_record.h"

namespace metacomm {
namespace {

constexpr uint64_t kChunkStride = kRecordHeaderSize + kSharedChunkSize;
// After the master or the disk has failed.
constexpr Duration kPrefetchPause = 10s;
// A request may wait for two gateways' disks in turn.
constexpr Duration kReadTimeout = 10s;

uint64_t GetChunkKey(const SharedChunkId& id) { return ComputeChecksum(AsBytes(id.digest), id.index); }

// Removes other files, and returns the stored bytes of each of `sizes`. A chunk below the end of its file
// that is missing or damaged shows when it is read.
SharedFileSizes ListStoredSizes(FileSystem& file_system, const std::string& directory,
                                const SharedFileSizes& sizes) {
  SharedFileSizes stored_sizes;
  if (!sizes.empty()) file_system.CreateDirectories(directory);
  for (const std::string& name : file_system.ListDirectory(directory)) {
    const std::string path = fmt::format("{}/{}", directory, name);
    const auto size = sizes.find(name);
    if (size == sizes.end()) {
      file_system.RemoveFile(path);
    } else if (const std::unique_ptr<File> file = file_system.OpenFile(path, OpenMode::kRead)) {
      const bool is_complete =
          file->GetSize() >= size->second + CountSharedChunks(size->second) * kRecordHeaderSize;
      stored_sizes[name] = is_complete ? size->second : file->GetSize() / kChunkStride * kSharedChunkSize;
    }
  }
  return stored_sizes;
}

}  // namespace

void SharedFileRelay::SetFiles(const SharedFileSizes& sizes) {
  if (sizes == sizes_) return;
  sizes_ = sizes;
  files_.clear();
  incomplete_files_.clear();
  missing_size_ = 0;
  for (const auto& [digest, size] : sizes) {
    if (digest.find_first_not_of("0123456789abcdef") != std::string::npos)
      throw Error(ErrorCode::kProtocol, "the digest of a shared file is not hexadecimal");
    missing_size_ += size;
  }
  environment_.RunStorageTask([this, sizes](FileSystem& file_system) {
    SharedFileSizes stored_sizes;
    TryStorageOperation([&] { stored_sizes = ListStoredSizes(file_system, directory_, sizes); });
    return [this, sizes, stored_sizes, available_size = GetAvailableSize(directory_)]() mutable {
      if (sizes != sizes_) return;
      missing_size_ = 0;
      for (const auto& [digest, size] : sizes) {
        const StoredFile& file =
            files_[digest] = {size, {CountSharedChunks(stored_sizes[digest]), CountSharedChunks(size)}};
        missing_size_ += size - stored_sizes[digest];
        if (!file.missing_chunks.empty()) incomplete_files_.insert(digest);
      }
      is_storing_ = missing_size_ <= available_size / 2;
      if (is_storing_) return;
      LogMessage(
          fmt::format("{} has {} free, too little for {} of shared inputs; each host fetches them itself",
                      directory_, FormatSize(available_size), FormatSize(missing_size_)));
      incomplete_files_.clear();
    };
  });
}

void SharedFileRelay::SetSharedInput(const std::string& digest, SharedBytes contents) {
  input_digest_ = digest;
  input_ = std::move(contents);
  input_deadline_.reset();
  for (const auto& [id, peer] : std::exchange(input_requests_, {})) SendInputChunk(peer, id);
}

void SharedFileRelay::SendInputChunk(const Peer& peer, const SharedChunkId& id) {
  SharedChunk chunk{id};
  if (id.digest == input_digest_ && id.index < CountSharedChunks(input_.size()))
    chunk.tail = input_.Slice(id.index * kSharedChunkSize, GetSharedChunkSize(input_.size(), id.index));
  environment_.Send(peer, TrafficClass::kBulk, chunk);
}

void SharedFileRelay::SetUpstream(const std::optional<Peer>& upstream) {
  if (std::exchange(upstream_, upstream) == upstream) return;
  window_ = {};
  ResendRequests();
}

void SharedFileRelay::HandlePeerReset(const Peer& peer) {
  for (auto& [id, peers] : requests_) peers.erase(peer);
  if (upstream_ == peer) ResendRequests();
}

void SharedFileRelay::ResendRequests() {
  if (!upstream_) return;
  for (const auto& [id, peers] : requests_)
    environment_.Send(*upstream_, TrafficClass::kControl, SharedChunkRequest{id});
}

bool SharedFileRelay::HandleMessage(const Peer& peer, const Message& message) {
  if (const auto* request = std::get_if<SharedChunkRequest>(&message)) {
    HandleRequest(peer, request->id);
  } else if (const auto* chunk = std::get_if<SharedChunk>(&message)) {
    HandleChunk(*chunk);
  } else {
    return false;
  }
  return true;
}

void SharedFileRelay::RequestChunk(const SharedChunkId& id, const std::optional<Peer>& requester) {
  const auto [request, is_new] = requests_.try_emplace(id);
  if (requester) request->second.insert(*requester);
  if (is_new && upstream_) environment_.Send(*upstream_, TrafficClass::kControl, SharedChunkRequest{id});
}

// A request that arrives while the directory is being read tries the disk too.
void SharedFileRelay::HandleRequest(const Peer& peer, const SharedChunkId& id) {
  if (id.digest == input_digest_) return SendInputChunk(peer, id);
  if (IsSharedInputDigest(id.digest)) return input_requests_.push_back({id, peer});
  const auto file = files_.find(id.digest);
  if (is_disk_hung_ || !sizes_.contains(id.digest) ||
      (file != files_.end() && file->second.missing_chunks.Contains(id.index)))
    return RequestChunk(id, peer);
  reads_.emplace(id, peer);
  environment_.RunStorageTask([this, peer, id](FileSystem& file_system) {
    return [this, peer, id,
            contents = ReadCheckedRecord(file_system, directory_ + '/' + id.digest, id.index * kChunkStride,
                                         GetChunkKey(id), kSharedChunkSize)] {
      read_deadline_.reset();
      is_disk_hung_ = false;
      if (reads_.erase({id, peer}) == 0) return;
      if (contents) return environment_.Send(peer, TrafficClass::kBulk, SharedChunk{id, *contents});
      SetChunkMissing(id);
      RequestChunk(id, peer);
    };
  });
}

void SharedFileRelay::SetChunkMissing(const SharedChunkId& id) {
  const auto file = files_.find(id.digest);
  if (file == files_.end() || id.index >= CountSharedChunks(file->second.size) ||
      file->second.missing_chunks.Contains(id.index)) {
    return;
  }
  file->second.missing_chunks.Insert(id.index);
  missing_size_ += file->second.GetChunkSize(id.index);
  incomplete_files_.insert(id.digest);
}

void SharedFileRelay::HandleChunk(const SharedChunk& chunk) {
  const auto request = requests_.extract(chunk.id);
  if (!request) return;
  if (const auto prefetch = prefetches_.extract(chunk.id)) {
    prefetch_cost_ -= prefetch.mapped().cost;
    arrivals_.push_back(prefetch.mapped());
  }
  for (const Peer& peer : request.mapped()) environment_.Send(peer, TrafficClass::kBulk, chunk);
  if (chunk.tail.empty()) {
    should_pause_ = true;
  } else if (incomplete_files_.contains(chunk.id.digest) && !is_disk_hung_) {
    StoreChunk(chunk);
  }
}

// A later read of the chunk runs after this write, so it counts as stored at once.
void SharedFileRelay::StoreChunk(const SharedChunk& chunk) {
  StoredFile& file = files_.at(chunk.id.digest);
  if (!file.missing_chunks.Contains(chunk.id.index)) return;
  file.missing_chunks.Erase(chunk.id.index);
  missing_size_ -= file.GetChunkSize(chunk.id.index);
  if (file.missing_chunks.empty()) incomplete_files_.erase(chunk.id.digest);
  writing_size_ += chunk.tail.size();
  environment_.RunStorageTask([this, chunk](FileSystem& file_system) {
    const bool is_written =
        WriteCheckedRecord(file_system, directory_ + '/' + chunk.id.digest, chunk.id.index * kChunkStride,
                           GetChunkKey(chunk.id), chunk.tail);
    return [this, id = chunk.id, size = chunk.tail.size(), is_written] {
      writing_size_ -= size;
      is_storing_ = is_written;
      if (is_written) return;
      should_pause_ = true;
      SetChunkMissing(id);
    };
  });
}

void SharedFileRelay::CheckReadTimeout(TimePoint now) {
  if (!input_requests_.empty() && !input_deadline_) input_deadline_ = now + kReadTimeout;
  if (input_deadline_ && now >= *input_deadline_) SetSharedInput(input_digest_, input_);
  if (reads_.empty()) return;
  if (!read_deadline_) read_deadline_ = now + kReadTimeout;
  if (now < *read_deadline_) return;
  LogMessage(fmt::format("a read in {} has not ended within {}; shared inputs bypass that disk until it has",
                         directory_, FormatDuration(kReadTimeout)));
  is_disk_hung_ = true;
  for (const auto& [id, peer] : std::exchange(reads_, {})) RequestChunk(id, peer);
}

void SharedFileRelay::PrefetchChunks(TimePoint now) {
  for (const Prefetch& arrival : std::exchange(arrivals_, {}))
    window_.RecordArrival(arrival.cost, now - arrival.request_time, now);
  if (std::exchange(should_pause_, false)) prefetch_time_ = now + kPrefetchPause;
  if (now < prefetch_time_ || !upstream_ || is_disk_hung_) return;
  // With a failing disk, one chunk shows whether it works again.
  const uint64_t window_size = is_storing_ ? window_.GetSize() : 1;
  if (prefetches_.empty()) next_prefetch_ = {};
  for (auto digest = incomplete_files_.lower_bound(next_prefetch_.digest); digest != incomplete_files_.end();
       ++digest) {
    if (*digest != next_prefetch_.digest) next_prefetch_ = {*digest};
    const StoredFile& file = files_.at(*digest);
    for (const auto& [begin, end] : file.missing_chunks.ranges()) {
      for (uint64_t& index = next_prefetch_.index = std::max(next_prefetch_.index, begin); index < end;
           ++index) {
        if (prefetch_cost_ + writing_size_ >= window_size) return;
        const uint64_t cost = std::max(file.GetChunkSize(index), kMinSharedChunkCost);
        if (prefetches_.try_emplace(next_prefetch_, Prefetch{cost, now}).second) prefetch_cost_ += cost;
        RequestChunk(next_prefetch_, std::nullopt);
      }
    }
  }
}

}  // namespace metacomm

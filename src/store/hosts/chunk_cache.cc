#include "store/hosts/chunk_cache.h"

#include <utility>

#include "base/byte_stream.h"
#include "base/checksum.h"

namespace metacomm {
namespace {

constexpr uint64_t kCachedChecksumSize = 8;
// Further chunks are dropped while the disk is this far behind.
constexpr uint64_t kMaxCacheWritingSize = 64 << 20;
constexpr Duration kCacheReadTimeout = 10s;

}  // namespace

void ChunkCache::AddChunk(const SharedChunk& chunk, bool may_use_disk) {
  if (IsSharedInputDigest(chunk.id.digest)) {
    if (!input_chunks_.empty() && input_chunks_.begin()->first.digest != chunk.id.digest)
      input_chunks_.clear();
    input_chunks_.emplace(chunk.id, chunk.tail);
    return;
  }
  if (!recent_chunks_.emplace(chunk.id, chunk.tail).second) return;
  recent_ids_.push_back(chunk.id);
  const auto get_cost = [](const SharedBytes& contents) { return contents.size() + 512; };
  for (recent_size_ += get_cost(chunk.tail); recent_size_ > kMemorySize; recent_ids_.pop_front()) {
    const auto oldest = recent_chunks_.extract(recent_ids_.front());
    recent_size_ -= get_cost(oldest.mapped());
    if (may_use_disk) WriteChunk(oldest.key(), oldest.mapped());
  }
}

// A later read of the chunk runs after this write. The file is given up once it is larger than the free
// space, which the workers need for their own copy.
void ChunkCache::WriteChunk(const SharedChunkId& id, const SharedBytes& contents) {
  if (has_file_failed_ || writing_size_ > kMaxCacheWritingSize) return;
  if (!file_) file_ = std::make_shared<std::unique_ptr<File>>();
  const uint64_t offset = file_size_;
  file_ranges_[id] = {offset, contents.size()};
  file_size_ += kCachedChecksumSize + contents.size();
  writing_size_ += contents.size();
  disk_.run_task([this, file = file_, offset, contents](FileSystem& file_system) {
    bool is_written = false;
    try {
      if (offset == 0) {
        file_system.CreateDirectories(GetParentDirectory(disk_.path));
        *file = file_system.OpenFile(disk_.path, OpenMode::kWritePrivate);
        file_system.RemoveFile(disk_.path);
      }
      if (*file && offset + kMemorySize < disk_.get_available_size()) {
        ByteWriter header;
        header.WriteFixed(ComputeChecksum(contents, offset));
        const ByteView parts[] = {header.bytes(), contents};
        (*file)->WriteParts(offset, parts);
        is_written = true;
      }
    } catch (const Error& error) {
      LogMessage(error.what());
    }
    if (!is_written) file->reset();
    return [this, file, is_written, size = contents.size()] {
      writing_size_ -= size;
      if (!is_written && file == file_) DropFile();
    };
  });
}

void ChunkCache::ReadChunk(const SharedChunkId& id, ChunkHandler handle_chunk) {
  const auto& chunks = IsSharedInputDigest(id.digest) ? input_chunks_ : recent_chunks_;
  if (const auto chunk = chunks.find(id); chunk != chunks.end()) return handle_chunk(chunk->second);
  const auto entry = file_ranges_.find(id);
  if (entry == file_ranges_.end()) return handle_chunk(std::nullopt);
  reads_[++read_count_] = std::move(handle_chunk);
  disk_.run_task([this, file = file_, range = entry->second, serial = read_count_](FileSystem&) {
    std::optional<SharedBytes> contents;
    try {
      Bytes record(kCachedChecksumSize + range.size);
      if (*file && (*file)->Read(range.offset, record) == record.size()) {
        const SharedBytes bytes(std::move(record));
        contents = bytes.Slice(bytes.view().subspan(kCachedChecksumSize));
        if (ComputeChecksum(*contents, range.offset) != LoadBigEndian<uint64_t>(bytes.data()))
          contents.reset();
      }
    } catch (const Error& error) {
      LogMessage(error.what());
    }
    return [this, serial, contents] {
      read_deadline_.reset();
      if (const auto read = reads_.extract(serial)) read.mapped()(contents);
    };
  });
}

void ChunkCache::CheckReadTimeout(TimePoint now) {
  if (reads_.empty()) return;
  if (!read_deadline_) read_deadline_ = now + kCacheReadTimeout;
  if (now >= *read_deadline_) DropFile();
}

void ChunkCache::DropFile() {
  has_file_failed_ = true;
  file_ranges_.clear();
  file_size_ = 0;
  read_deadline_.reset();
  if (file_) {
    disk_.run_task([file = std::exchange(file_, nullptr)](FileSystem&) {
      file->reset();
      return std::function<void()>();
    });
  }
  for (const auto& [serial, handle_chunk] : std::exchange(reads_, {})) handle_chunk(std::nullopt);
}

void ChunkCache::RemoveChunks() {
  DropFile();
  has_file_failed_ = false;
  input_chunks_.clear();
  recent_chunks_.clear();
  recent_ids_.clear();
  recent_size_ = 0;
}

}  // namespace metacomm

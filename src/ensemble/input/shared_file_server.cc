#include "ensemble/input/shared_file_server.h"

#include <algorithm>

#include "base/files/file_system.h"

namespace metacomm {

void SharedFileServer::ReadChunk(const SharedChunkId& id, ChunkHandler handle_chunk) {
  if (!thread_) thread_.emplace();
  const auto entry = files_.find(id.digest);
  const SharedFile* shared = entry == files_.end() ? nullptr : &entry->second;
  thread_->Submit([shared, id, handle_chunk = std::move(handle_chunk)] {
    SharedChunk chunk{id};
    if (shared == nullptr || id.index >= CountSharedChunks(shared->size)) return handle_chunk(chunk);
    try {
      const uint64_t offset = id.index * kSharedChunkSize;
      Bytes contents(std::min(kSharedChunkSize, shared->size - offset));
      const std::unique_ptr<File> file = GetPosixFileSystem().OpenFile(shared->get_path(), OpenMode::kRead);
      if (file && file->Read(offset, contents) == contents.size()) chunk.tail = std::move(contents);
    } catch (const std::runtime_error& error) {
      LogMessage(error.what());
    }
    handle_chunk(std::move(chunk));
  });
}

}  // namespace metacomm

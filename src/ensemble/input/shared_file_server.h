#pragma once

#include <functional>

#include "base/system/task_thread.h"
#include "ensemble/ensemble.h"
#include "store/hosts/shared_file_messages.h"

namespace metacomm {

// Reads chunks of shared files for the master, on a thread of its own.
class SharedFileServer {
 public:
  using ChunkHandler = std::function<void(SharedChunk chunk)>;

  explicit SharedFileServer(std::map<std::string, SharedFile> files) : files_(std::move(files)) {}

  void AddFiles(std::map<std::string, SharedFile> files) { files_.merge(files); }
  // Calls `handle_chunk` on that thread.
  void ReadChunk(const SharedChunkId& id, ChunkHandler handle_chunk);

 private:
  std::map<std::string, SharedFile> files_;
  std::optional<TaskThread> thread_;
};

}  // namespace metacomm

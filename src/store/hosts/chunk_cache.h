#pragma once

#include <deque>
#include <functional>

#include "base/files/file_system.h"
#include "store/hosts/shared_file_messages.h"

namespace metacomm {

// The chunks that a host keeps for its workers and its children: those of one shared input and the latest
// others in memory, and older ones in a file without a name.
class ChunkCache {
 public:
  static constexpr uint64_t kMemorySize = 32 << 20;

  struct Disk {
    std::string path;  // At which the file is created.
    // Runs tasks in order on another thread, and then the functions that they return on this one.
    std::function<void(std::function<std::function<void()>(FileSystem&)>)> run_task;
    std::function<uint64_t()> get_available_size;  // For a task.
  };
  using ChunkHandler = std::function<void(std::optional<SharedBytes> contents)>;

  // It must outlive its tasks and their completions.
  explicit ChunkCache(Disk disk) : disk_(std::move(disk)) {}

  // Without `may_use_disk`, the chunks that it displaces from memory are dropped.
  void AddChunk(const SharedChunk& chunk, bool may_use_disk);
  // Calls `handle_chunk` once: at once, unless the chunk is in the file.
  void ReadChunk(const SharedChunkId& id, ChunkHandler handle_chunk);
  // Gives the file up if its disk hangs. Call it a few times a second.
  void CheckReadTimeout(TimePoint now);
  void RemoveChunks();

 private:
  struct FileRange {
    uint64_t offset = 0, size = 0;
  };
  // Only tasks use it, so that the file is also closed on their thread.
  using SharedFile = std::shared_ptr<std::unique_ptr<File>>;

  void WriteChunk(const SharedChunkId& id, const SharedBytes& contents);
  void DropFile();

  const Disk disk_;
  std::map<SharedChunkId, SharedBytes> input_chunks_, recent_chunks_;
  std::deque<SharedChunkId> recent_ids_;  // The oldest first.
  uint64_t recent_size_ = 0;

  SharedFile file_;
  bool has_file_failed_ = false;  // Until RemoveChunks.
  std::map<SharedChunkId, FileRange> file_ranges_;
  uint64_t file_size_ = 0, writing_size_ = 0;
  std::map<uint64_t, ChunkHandler> reads_;  // By serial number.
  uint64_t read_count_ = 0;
  std::optional<TimePoint> read_deadline_;  // Each finished read clears it.
};

}  // namespace metacomm

// Carries the frames of one connection as numbered chunks, which may overtake each other. No I/O.
#pragma once

#include <deque>
#include <map>

#include "base/serialization.h"
#include "wire/frame_type.h"

namespace metacomm {

struct StreamChunk {
  static constexpr size_t kMaxSize = 64 << 10;

  uint64_t number = 0;
  uint32_t original_size = 0;  // 0 unless `bytes` is a zstd frame.
  SharedBytes bytes;
  METACOMM_FIELDS(number, original_size, bytes)
};

class FrameChunker {
 public:
  explicit FrameChunker(bool compresses) : compresses_(compresses) {}

  void AddFrame(FrameType type, SharedBytes frame);
  // Takes up to StreamChunk::kMaxSize of the queued bytes, of which there must be some.
  StreamChunk TakeChunk();
  size_t queued_size() const { return queued_size_; }

 private:
  bool compresses_;
  std::deque<SharedBytes> pieces_;
  size_t queued_size_ = 0;
  uint64_t chunk_count_ = 0;
};

class FrameAssembler {
 public:
  // Returns the frames that `chunk` completes, in order. Throws kProtocol.
  std::vector<std::pair<FrameType, SharedBytes>> AddChunk(StreamChunk chunk);

 private:
  std::map<uint64_t, StreamChunk> early_chunks_;
  uint64_t chunk_count_ = 0;
  Bytes pending_bytes_;
};

}  // namespace metacomm

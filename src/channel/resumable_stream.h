// A byte stream in each direction between two ranks that survives a change of path. A path is itself a
// reliable byte stream, until it breaks or is replaced. No I/O (docs/internals/wire-format.md).
#pragma once

#include <array>
#include <span>

#include "channel/byte_queue.h"

namespace metacomm {

class ByteSink {
 public:
  virtual ~ByteSink() = default;
  // Where the next bytes will be stored, or empty. Input that is read straight into it is not copied again.
  virtual std::span<uint8_t> GetDirectBuffer() = 0;
  virtual void HandleInput(ByteView bytes) = 0;
};

class ByteWritable {
 public:
  virtual ~ByteWritable() = default;
  // Copies a prefix of the concatenated pieces without blocking, and returns its size.
  virtual size_t Write(std::span<const ByteView> pieces) = 0;
};

class ResumableStream {
 public:
  static constexpr size_t kPreambleSize = 20;
  static constexpr size_t kChunkHeaderSize = 8;

  // The state of the parser for one incoming path.
  struct Input {
    uint32_t generation = 0;  // 0 until the preamble has arrived.
    uint64_t offset = 0;
    uint64_t acknowledged_offset = 0;
    uint64_t missing_size = 0;  // Of the current chunk.
    bool is_acknowledgement_requested = false;
    uint8_t header_size = 0;
    std::array<uint8_t, kPreambleSize> header;
  };

  // `sink` receives each byte once, in order. If the first path is permanent, nothing is retained for
  // another.
  ResumableStream(ByteSink& sink, bool is_path_permanent)
      : sink_(sink), is_path_permanent_(is_path_permanent) {}

  // The owner appends to this queue. Bytes leave it when they are no longer needed.
  ByteQueue& queue() { return queue_; }
  const ByteQueue& queue() const { return queue_; }
  // Makes the peer acknowledge everything queued so far without delay.
  void RequestAcknowledgement();

  // Starts the output on a new path, from the first unacknowledged byte. Needed before the first Write.
  void StartPath();
  // States that the peer will get all that is written on the current path, which is then never replaced.
  void MakePathPermanent();
  bool is_path_permanent() const { return is_path_permanent_; }
  // Writes until there is nothing to send or `path` is full.
  void Write(ByteWritable& path);
  // Appends at most three pieces, and writes. If nothing precedes them, they are written before they are
  // copied into the queue, which shortens their latency.
  void AppendAndWrite(ByteWritable& path, std::span<const ByteView> pieces);
  bool HasOutput() const {
    return header_begin_ < header_end_ || write_offset_ < queue_.end_offset() || needs_chunk_;
  }

  // Throws kProtocol. Input from a path that the peer has replaced is ignored.
  void HandleInput(Input& input, ByteView bytes) {
    if (input.missing_size <= bytes.size() || input.offset != received_offset_ || !IsCurrent(input))
      return ParseInput(input, bytes);
    input.missing_size -= bytes.size();
    received_offset_ = input.offset += bytes.size();
    sink_.HandleInput(bytes);
  }
  std::span<uint8_t> GetDirectBuffer(const Input& input);
  // Whether `input` is the path on which the peer last started.
  bool IsCurrent(const Input& input) const {
    return input.generation != 0 && input.generation == input_generation_;
  }

 private:
  void StartChunk(uint64_t available_size);
  void RecordWrite(size_t size);
  void ParseInput(Input& input, ByteView bytes);
  void HandlePreamble(Input& input, const uint8_t* preamble);
  void HandleChunkHeader(Input& input, const uint8_t* header);
  void HandleAcknowledgement(uint64_t offset);

  ByteSink& sink_;
  bool is_path_permanent_;

  ByteQueue queue_;
  uint32_t output_generation_ = 0;
  std::array<uint8_t, kPreambleSize> header_;  // Its part [header_begin_, header_end_) is not yet written.
  size_t header_begin_ = 0;
  size_t header_end_ = 0;
  uint64_t write_offset_ = 0;
  uint64_t chunk_end_offset_ = 0;
  uint64_t acknowledged_offset_ = 0;
  uint64_t requested_offset_ = 0;  // Chunks ask for an acknowledgement until this offset has one.
  bool needs_chunk_ = false;       // Even an empty one, to carry or to request an acknowledgement.

  uint32_t input_generation_ = 0;
  uint64_t received_offset_ = 0;
  uint64_t announced_offset_ = 0;
};

}  // namespace metacomm

#include "gateway/holders/frame_stream.h"

#include <zstd.h>

#include <algorithm>

namespace metacomm {
namespace {

constexpr size_t kStreamFrameHeaderSize = 5;
constexpr size_t kMinCompressedChunkSize = 128;

}  // namespace

void FrameChunker::AddFrame(FrameType type, SharedBytes frame) {
  ByteWriter header;
  header.WriteFixed(static_cast<uint8_t>(type));
  header.WriteFixed(static_cast<uint32_t>(frame.size()));
  queued_size_ += kStreamFrameHeaderSize + frame.size();
  pieces_.emplace_back(header.TakeBytes());
  if (!frame.empty()) pieces_.push_back(std::move(frame));
}

StreamChunk FrameChunker::TakeChunk() {
  Bytes bytes;
  while (!pieces_.empty() && bytes.size() < StreamChunk::kMaxSize) {
    SharedBytes& piece = pieces_.front();
    const ByteView part = piece.view().first(std::min(piece.size(), StreamChunk::kMaxSize - bytes.size()));
    bytes.insert(bytes.end(), part.begin(), part.end());
    piece = piece.Slice(part.size(), piece.size() - part.size());
    if (piece.empty()) pieces_.pop_front();
  }
  queued_size_ -= bytes.size();
  if (compresses_ && bytes.size() >= kMinCompressedChunkSize) {
    // Data that does not shrink does not fit, which is an error.
    Bytes compressed(bytes.size());
    const size_t size = ZSTD_compress(compressed.data(), compressed.size(), bytes.data(), bytes.size(), 1);
    if (ZSTD_isError(size) == 0) {
      compressed.resize(size);
      return {chunk_count_++, static_cast<uint32_t>(bytes.size()), std::move(compressed)};
    }
  }
  return {chunk_count_++, 0, std::move(bytes)};
}

std::vector<std::pair<FrameType, SharedBytes>> FrameAssembler::AddChunk(StreamChunk chunk) {
  if (chunk.number < chunk_count_ || chunk.original_size > StreamChunk::kMaxSize)
    throw Error(ErrorCode::kProtocol, "a relayed chunk has an invalid number or original_size");
  early_chunks_[chunk.number] = std::move(chunk);
  for (; const auto node = early_chunks_.extract(chunk_count_); ++chunk_count_) {
    const ByteView bytes = node.mapped().bytes.view();
    const size_t original_size = node.mapped().original_size, offset = pending_bytes_.size();
    if (original_size == 0) {
      pending_bytes_.insert(pending_bytes_.end(), bytes.begin(), bytes.end());
      continue;
    }
    pending_bytes_.resize(offset + original_size);
    if (ZSTD_decompress(&pending_bytes_[offset], original_size, bytes.data(), bytes.size()) != original_size)
      throw Error(ErrorCode::kProtocol, "a relayed chunk does not decompress");
  }
  std::vector<std::pair<FrameType, SharedBytes>> frames;
  ByteView rest = pending_bytes_;
  while (rest.size() >= kStreamFrameHeaderSize) {
    ByteReader reader(rest);
    const auto type = static_cast<FrameType>(reader.ReadFixed<uint8_t>());
    const size_t size = reader.ReadFixed<uint32_t>();
    if (reader.remaining().size() < size) break;
    frames.emplace_back(type, SharedBytes::Copy(reader.remaining().first(size)));
    rest = reader.remaining().subspan(size);
  }
  pending_bytes_.erase(pending_bytes_.begin(), pending_bytes_.end() - std::ssize(rest));
  return frames;
}

}  // namespace metacomm

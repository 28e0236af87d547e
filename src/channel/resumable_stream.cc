#include "channel/resumable_stream.h"

#include "base/byte_stream.h"
#include "channel/gather.h"

namespace metacomm {
namespace {

constexpr uint32_t kAcknowledgementRequestFlag = uint32_t{1} << 31;
// The size of the one chunk of a permanent path.
constexpr uint32_t kEndlessSize = kAcknowledgementRequestFlag - 1;
// An acknowledgement waits for at most one chunk in the other direction.
constexpr uint64_t kMaxChunkSize = 2 << 20;
// A one-way flow is acknowledged after this many bytes, which bounds what the sender retains.
constexpr uint64_t kAcknowledgementInterval = 256 << 10;
constexpr size_t kMaxPieceCount = 16;

}  // namespace

void ResumableStream::RequestAcknowledgement() {
  if (is_path_permanent_ || queue_.empty() || requested_offset_ == queue_.end_offset()) return;
  requested_offset_ = queue_.end_offset();
  needs_chunk_ = true;
}

void ResumableStream::StartPath() {
  write_offset_ = chunk_end_offset_ = queue_.begin_offset();
  announced_offset_ = received_offset_;
  StoreBigEndian(&header_[0], ++output_generation_);
  StoreBigEndian(&header_[4], write_offset_);
  StoreBigEndian(&header_[12], announced_offset_);
  header_begin_ = 0;
  header_end_ = kPreambleSize;
}

void ResumableStream::MakePathPermanent() {
  is_path_permanent_ = true;
  HandleAcknowledgement(write_offset_);
}

void ResumableStream::StartChunk(uint64_t available_size) {
  const auto size =
      is_path_permanent_ ? kEndlessSize : static_cast<uint32_t>(std::min(available_size, kMaxChunkSize));
  const auto acknowledged_size =
      static_cast<uint32_t>(std::min<uint64_t>(received_offset_ - announced_offset_, UINT32_MAX));
  const bool is_request = acknowledged_offset_ < requested_offset_;
  StoreBigEndian(&header_[0], size | (is_request ? kAcknowledgementRequestFlag : 0));
  StoreBigEndian(&header_[4], acknowledged_size);
  header_begin_ = 0;
  header_end_ = kChunkHeaderSize;
  chunk_end_offset_ = is_path_permanent_ ? UINT64_MAX : write_offset_ + size;
  announced_offset_ += acknowledged_size;
  needs_chunk_ = announced_offset_ < received_offset_ && !is_path_permanent_;
}

void ResumableStream::RecordWrite(size_t size) {
  const size_t header_size = std::min(size, header_end_ - header_begin_);
  header_begin_ += header_size;
  write_offset_ += size - header_size;
  if (is_path_permanent_ || acknowledged_offset_ > queue_.begin_offset()) {
    HandleAcknowledgement(is_path_permanent_ ? write_offset_ : acknowledged_offset_);
  }
}

void ResumableStream::AppendAndWrite(ByteWritable& path, std::span<const ByteView> pieces) {
  if (chunk_end_offset_ == UINT64_MAX && !HasOutput()) {
    size_t skipped_size = path.Write(pieces);
    queue_.Skip(skipped_size);
    acknowledged_offset_ = write_offset_ += skipped_size;
    for (const ByteView piece : pieces) {
      if (skipped_size < piece.size()) queue_.AppendCopy(piece.subspan(skipped_size));
      skipped_size -= std::min(skipped_size, piece.size());
    }
    return;
  }
  std::array<ByteView, 4> chunk = {ByteView(header_).first(kChunkHeaderSize)};
  METACOMM_CHECK(pieces.size() < chunk.size());
  const size_t size = GetTotalSize(pieces);
  const bool is_first = !HasOutput() && size <= kMaxChunkSize;
  size_t written_size = 0;
  if (is_first) {
    StartChunk(size);
    std::ranges::copy(pieces, &chunk[1]);
    written_size = path.Write(std::span(chunk).first(1 + pieces.size()));
  }
  for (const ByteView piece : pieces) queue_.AppendCopy(piece);
  is_first ? RecordWrite(written_size) : Write(path);
}

void ResumableStream::Write(ByteWritable& path) {
  while (HasOutput()) {
    if (header_begin_ == header_end_ && write_offset_ == chunk_end_offset_)
      StartChunk(queue_.end_offset() - write_offset_);
    std::array<ByteView, kMaxPieceCount> pieces;
    pieces[0] = ByteView(header_).subspan(header_begin_, header_end_ - header_begin_);
    size_t piece_count = 1;
    uint64_t end_offset = write_offset_;
    queue_.ForEachPiece(write_offset_, [&](ByteView piece) {
      pieces[piece_count] = piece.first(std::min<uint64_t>(piece.size(), chunk_end_offset_ - end_offset));
      end_offset += pieces[piece_count++].size();
      return piece_count < kMaxPieceCount && end_offset < chunk_end_offset_;
    });
    RecordWrite(path.Write(std::span(pieces).first(piece_count)));
    if (header_begin_ < header_end_ || write_offset_ < end_offset) return;
  }
}

void ResumableStream::HandleAcknowledgement(uint64_t offset) {
  if (offset > queue_.end_offset()) {
    throw Error(ErrorCode::kProtocol, "malformed stream: it acknowledges data that was not sent");
  }
  acknowledged_offset_ = std::max(acknowledged_offset_, offset);
  // After a change of path, the peer may already have bytes that the new path has yet to carry.
  queue_.DiscardUntil(std::min(acknowledged_offset_, write_offset_));
}

void ResumableStream::HandlePreamble(Input& input, const uint8_t* preamble) {
  input.generation = LoadBigEndian<uint32_t>(preamble);
  input.offset = LoadBigEndian<uint64_t>(preamble + 4);
  input.acknowledged_offset = LoadBigEndian<uint64_t>(preamble + 12);
  if (input.generation == 0 || input.generation == input_generation_ || input.offset > received_offset_) {
    throw Error(ErrorCode::kProtocol, "malformed stream: generation " + std::to_string(input.generation) +
                                          " cannot start at offset " + std::to_string(input.offset));
  }
  input_generation_ = std::max(input_generation_, input.generation);
  HandleAcknowledgement(input.acknowledged_offset);
}

void ResumableStream::HandleChunkHeader(Input& input, const uint8_t* header) {
  const auto size = LoadBigEndian<uint32_t>(header);
  input.missing_size = size & ~kAcknowledgementRequestFlag;
  if (input.missing_size == kEndlessSize) input.missing_size = UINT64_MAX;
  input.is_acknowledgement_requested = (size & kAcknowledgementRequestFlag) != 0;
  if (const auto acknowledged_size = LoadBigEndian<uint32_t>(header + 4); acknowledged_size != 0) {
    HandleAcknowledgement(input.acknowledged_offset += acknowledged_size);
  }
}

void ResumableStream::ParseInput(Input& input, ByteView bytes) {
  while (!bytes.empty() && (input.generation == 0 || IsCurrent(input))) {
    if (input.missing_size == 0) {
      const size_t header_size = input.generation == 0 ? kPreambleSize : kChunkHeaderSize;
      const uint8_t* header = bytes.data();
      const size_t size = std::min(header_size - input.header_size, bytes.size());
      bytes = bytes.subspan(size);
      if (size < header_size) {
        std::copy_n(header, size, &input.header[input.header_size]);
        input.header_size += size;
        if (input.header_size < header_size) return;
        input.header_size = 0;
        header = input.header.data();
      }
      input.generation == 0 ? HandlePreamble(input, header) : HandleChunkHeader(input, header);
    } else {
      const size_t size = std::min<uint64_t>(input.missing_size, bytes.size());
      const size_t duplicate_size = std::min<uint64_t>(received_offset_ - input.offset, size);
      input.missing_size -= size;
      input.offset += size;
      received_offset_ += size - duplicate_size;
      if (duplicate_size < size) sink_.HandleInput(bytes.subspan(duplicate_size, size - duplicate_size));
      bytes = bytes.subspan(size);
    }
    if (input.missing_size == 0 && !is_path_permanent_) {
      const uint64_t threshold = input.is_acknowledgement_requested ? 1 : kAcknowledgementInterval;
      if (received_offset_ - announced_offset_ >= threshold) needs_chunk_ = true;
    }
  }
}

std::span<uint8_t> ResumableStream::GetDirectBuffer(const Input& input) {
  if (!IsCurrent(input) || input.offset != received_offset_) return {};
  const std::span<uint8_t> buffer = sink_.GetDirectBuffer();
  return buffer.first(std::min<uint64_t>(buffer.size(), input.missing_size));
}

}  // namespace metacomm

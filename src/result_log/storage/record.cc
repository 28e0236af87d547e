#include "result_log/storage/record.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "result_log/storage/compressed_batch.h"

namespace metacomm {
namespace {

constexpr size_t kChecksumSize = 8;
// The upper three bytes of a header's first word. They let a scan skip damage without hashing each offset.
constexpr uint32_t kRecordMagic = 0x4d434c00;  // "MCL"

uint64_t ComputeHeaderChecksum(ByteView encoded_header, uint64_t position) {
  return ComputeChecksum(encoded_header.first(kRecordHeaderSize - kChecksumSize), position);
}

uint64_t GetBodyChecksum(RecordType type, ByteView body) {
  // The head has the checksums of the blocks.
  if (type == RecordType::kCompressedBatch) return ReadBatchHeadChecksum(body).value_or(0);
  if (type != RecordType::kBatch || body.size() < kChecksumSize) return ComputeChecksum(body);
  return LoadBigEndian<uint64_t>(body.last(kChecksumSize).data());
}

}  // namespace

RecordHeader RecordHeader::Create(RecordType type, ByteView body, uint64_t position, uint64_t previous_hash,
                                  size_t omitted_size) {
  const size_t body_size = body.size() + omitted_size;
  if (body_size > kMaxRecordBodySize) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("record size {} exceeds the limit of {} bytes", body_size, kMaxRecordBodySize));
  }
  RecordHeader header{type, static_cast<uint32_t>(body_size), GetBodyChecksum(type, body), previous_hash};
  header.checksum = ComputeHeaderChecksum(header.Encode(), position);
  return header;
}

std::optional<RecordHeader> RecordHeader::Parse(ByteView bytes, uint64_t position) {
  if (bytes.size() < kRecordHeaderSize) return std::nullopt;
  const auto first_word = LoadBigEndian<uint32_t>(bytes.data());
  if ((first_word & ~0xffU) != kRecordMagic) return std::nullopt;
  const RecordHeader header{static_cast<RecordType>(first_word & 0xff), LoadBigEndian<uint32_t>(&bytes[4]),
                            LoadBigEndian<uint64_t>(&bytes[8]), LoadBigEndian<uint64_t>(&bytes[16]),
                            LoadBigEndian<uint64_t>(&bytes[24])};
  if (header.body_size > kMaxRecordBodySize || header.checksum != ComputeHeaderChecksum(bytes, position)) {
    return std::nullopt;
  }
  return header;
}

std::array<uint8_t, kRecordHeaderSize> RecordHeader::Encode() const {
  std::array<uint8_t, kRecordHeaderSize> bytes{};
  StoreBigEndian(bytes.data(), kRecordMagic | static_cast<uint32_t>(type));
  StoreBigEndian(&bytes[4], body_size);
  StoreBigEndian(&bytes[8], body_checksum);
  StoreBigEndian(&bytes[16], previous_hash);
  StoreBigEndian(&bytes[24], checksum);
  return bytes;
}

std::optional<Record> ParseRecord(const SharedBytes& bytes, uint64_t position, uint64_t previous_hash) {
  const auto header = RecordHeader::Parse(bytes, position);
  if (!header || header->body_size > bytes.size() - kRecordHeaderSize) return std::nullopt;
  if (previous_hash != kAnyHash && header->previous_hash != kAnyHash &&
      header->previous_hash != previous_hash) {
    return std::nullopt;
  }
  SharedBytes body = bytes.Slice(kRecordHeaderSize, header->body_size);
  if (GetBodyChecksum(header->type, body) != header->body_checksum) return std::nullopt;
  if (header->type == RecordType::kBatch && !HasValidChecksum(body)) return std::nullopt;
  if (header->type == RecordType::kCompressedBatch &&
      (!ReadBatchHeadChecksum(body) || !HasIntactBlocks(body)))
    return std::nullopt;
  return Record{position, *header, std::move(body)};
}

void WriteRecord(Storage& storage, RecordType type, ByteView body, uint64_t& position,
                 uint64_t& chained_hash) {
  const auto header = RecordHeader::Create(type, body, position, chained_hash);
  const auto encoded_header = header.Encode();
  storage.WriteParts(position, std::array<ByteView, 2>{encoded_header, body});
  position += kRecordHeaderSize + body.size();
  chained_hash = header.GetChainedHash();
}

RecordScanner::RecordScanner(Storage& storage, uint64_t position, uint64_t end_position,
                             uint64_t chained_hash, size_t read_size)
    : storage_(storage),
      position_(position),
      end_position_(std::max(position, end_position)),
      chained_hash_(chained_hash),
      read_size_(read_size),
      buffer_position_(position) {}

SharedBytes RecordScanner::FillBuffer(size_t size) {
  const size_t offset = std::min<uint64_t>(position_ - buffer_position_, buffer_.size());
  const size_t buffered_size = buffer_.size() - offset;
  const size_t capacity = std::min<uint64_t>(std::max(size, read_size_), end_position_ - position_);
  if (buffered_size >= std::min(size, capacity)) return buffer_.Slice(offset, buffered_size);
  // Earlier records may still refer to the old buffer. The new one is not zero-filled.
  const std::shared_ptr<uint8_t[]> storage(new uint8_t[capacity]);
  std::copy_n(buffer_.data() + offset, buffered_size, storage.get());
  const size_t read_size =
      storage_.Read(position_ + buffered_size, {storage.get() + buffered_size, capacity - buffered_size});
  buffer_ = SharedBytes(storage, {storage.get(), buffered_size + read_size});
  buffer_position_ = position_;
  return buffer_;
}

std::optional<Record> RecordScanner::ReadRecord() {
  SharedBytes bytes = FillBuffer(kRecordHeaderSize);
  const auto header = RecordHeader::Parse(bytes, position_);
  if (!header) return std::nullopt;
  const size_t record_size = kRecordHeaderSize + header->body_size;
  if (bytes.size() < record_size) bytes = FillBuffer(record_size);
  auto record = ParseRecord(bytes, position_, chained_hash_);
  if (record) {
    position_ += record_size;
    chained_hash_ = header->GetChainedHash();
  }
  return record;
}

bool RecordScanner::SkipDamage() {
  chained_hash_ = kAnyHash;
  // No record is shorter than its header.
  for (position_ += kRecordHeaderSize; position_ < end_position_;) {
    const SharedBytes bytes = FillBuffer(kRecordHeaderSize);
    if (bytes.size() < kRecordHeaderSize) break;
    const size_t candidate_count = bytes.size() - kRecordHeaderSize + 1;
    size_t offset = 0;
    while (offset < candidate_count &&
           !RecordHeader::Parse(bytes.view().subspan(offset), position_ + offset)) {
      ++offset;
    }
    position_ += offset;
    if (offset == candidate_count) continue;
    if (RecordScanner(*this).ReadRecord()) return true;
    ++position_;
  }
  position_ = end_position_;
  return false;
}

SharedBytes ReadIntactRecords(Storage& storage, uint64_t position, uint64_t end_position, size_t size) {
  const uint64_t available_size = end_position - std::min(position, end_position);
  std::array<uint8_t, kRecordHeaderSize> header_bytes{};
  storage.Read(position, header_bytes);
  const auto header = RecordHeader::Parse(header_bytes, position);
  if (!header) return {};
  size = std::min<uint64_t>(std::max(size, kRecordHeaderSize + header->body_size), available_size);
  const std::shared_ptr<uint8_t[]> buffer(new uint8_t[size]);
  const SharedBytes bytes(buffer, {buffer.get(), storage.Read(position, {buffer.get(), size})});
  size_t offset = 0;
  uint64_t chained_hash = kAnyHash;
  while (const auto record =
             ParseRecord(bytes.Slice(offset, bytes.size() - offset), position + offset, chained_hash)) {
    offset = record->GetEndPosition() - position;
    chained_hash = record->header.GetChainedHash();
  }
  return bytes.Slice(0, offset);
}

void CheckFormatVersion(uint64_t version, const std::string& source, uint32_t max_version) {
  if (version >= 1 && version <= max_version) return;
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("{} has format version {}, but this release of metacomm reads only versions 1 to {}",
                  source, version, max_version));
}

void CheckRunId(uint64_t stored_run_id, uint64_t expected_run_id, const std::string& source) {
  if (stored_run_id == expected_run_id) return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{} belongs to another run: its run id is {}, expected {}", source, stored_run_id,
                          expected_run_id));
}

}  // namespace metacomm

// The checksummed framing of the log, its index and the spool (docs/internals/log-format.md).
#pragma once

#include <array>
#include <optional>

#include "base/files/file_system.h"
#include "result_log/state/record_type.h"

namespace metacomm {

// The version that is written. Every earlier one is read.
constexpr uint32_t kLogFormatVersion = 4;
constexpr size_t kRecordHeaderSize = 32;
constexpr size_t kMaxRecordBodySize = size_t{256} << 20;
// As an expected hash, it accepts any predecessor. It is the chained hash of an empty log and after a gap.
constexpr uint64_t kAnyHash = 0;

struct RecordHeader {
  RecordType type = RecordType::kGap;
  uint32_t body_size = 0;
  uint64_t body_checksum = 0;
  uint64_t previous_hash = 0;
  uint64_t checksum = 0;  // Of the other fields and the record's position.

  // A batch's payload is not read: its body has its own checksums. The body of a compressed batch may lack
  // its last `omitted_size` bytes.
  static RecordHeader Create(RecordType type, ByteView body, uint64_t position, uint64_t previous_hash,
                             size_t omitted_size = 0);
  // Returns nullopt unless `bytes` begins with an intact header that was written for `position`.
  static std::optional<RecordHeader> Parse(ByteView bytes, uint64_t position);
  std::array<uint8_t, kRecordHeaderSize> Encode() const;
  uint64_t GetChainedHash() const { return type == RecordType::kGap ? kAnyHash : checksum; }
};

struct Record {
  uint64_t position = 0;
  RecordHeader header;
  SharedBytes body;

  uint64_t GetEndPosition() const { return position + kRecordHeaderSize + header.body_size; }
};

// Returns nullopt unless `bytes` begins with an intact record that was written for `position` after a record
// with `previous_hash`.
std::optional<Record> ParseRecord(const SharedBytes& bytes, uint64_t position, uint64_t previous_hash);

// Writes one record, and advances `position` and `chained_hash` past it.
void WriteRecord(Storage& storage, RecordType type, ByteView body, uint64_t& position,
                 uint64_t& chained_hash);

// Reads the intact records in [position, end_position) in order.
class RecordScanner {
 public:
  static constexpr size_t kDefaultReadSize = size_t{1} << 20;

  RecordScanner(Storage& storage, uint64_t position, uint64_t end_position, uint64_t chained_hash = kAnyHash,
                size_t read_size = kDefaultReadSize);

  // Returns nullopt, without advancing, at the end or at damage.
  std::optional<Record> ReadRecord();
  // Advances to the next intact record after the current position. If none exists, advances to the end and
  // returns false.
  bool SkipDamage();

  uint64_t position() const { return position_; }
  uint64_t chained_hash() const { return chained_hash_; }

 private:
  // Returns the buffered bytes from position_ on: at least `size`, unless the input ends first.
  SharedBytes FillBuffer(size_t size);

  Storage& storage_;
  uint64_t position_;
  uint64_t end_position_;
  uint64_t chained_hash_;
  size_t read_size_;
  SharedBytes buffer_;
  uint64_t buffer_position_;
};

// Returns the bytes of consecutive intact records from `position`: about `size` bytes, but at least one
// record unless the first is damaged or crosses `end_position`.
SharedBytes ReadIntactRecords(Storage& storage, uint64_t position, uint64_t end_position, size_t size);

// Throws kInvalidArgument, naming `source`, unless `version` is between 1 and `max_version`.
void CheckFormatVersion(uint64_t version, const std::string& source,
                        uint32_t max_version = kLogFormatVersion);
// Throws kInvalidArgument, naming `source`, if the ids differ.
void CheckRunId(uint64_t stored_run_id, uint64_t expected_run_id, const std::string& source);

}  // namespace metacomm

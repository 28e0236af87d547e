#include "study/planner/planner_index.h"

#include <bit>
#include <cfloat>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "study/definition/stored_study.h"

namespace metacomm {
namespace {

constexpr const char* kPlannerIndexFile = "/planner_index";
// Increment it when the contents of a block or the result of ReadResultFacts change.
constexpr uint32_t kPlannerIndexVersion = 2;
// A block is also due after this many times its size of the log, which may have large results.
constexpr uint64_t kLogSizeRatio = 32;

uint64_t ComputeIndexKey(const StudyDefinition& study, const LogState& state) {
  // The attributes lack the references of resources, which ReadResultFacts reads too.
  uint64_t study_key = ComputeChecksum(AsBytes(FormatStudyAttributes(study)));
  for (const StageDefinition& stage : study.stages)
    study_key = ComputeChecksum(Serialize(stage.references), study_key);
  // Ranked keys are stored in the format of this processor. A gap may replace records without changing the
  // hashes after it.
  return ComputeChecksum(
      Serialize(std::vector<uint64_t>{kPlannerIndexVersion, LDBL_MANT_DIG, sizeof(long double),
                                      std::endian::native == std::endian::big ? 1U : 0U, state.run_id,
                                      state.gap_count}),
      study_key);
}

void WriteFacts(const ResultFacts& facts, ByteWriter& writer) {
  writer.WriteVarint(facts.fields.size());
  for (const auto& [digest, stored_size] : facts.fields) {
    writer.WriteVarint(digest);
    writer.WriteVarint(stored_size);
  }
  writer.WriteVarint(facts.condition_outcomes.size());
  for (const bool is_true : facts.condition_outcomes) writer.WriteVarint(is_true ? 1 : 0);
  writer.WriteBlob({reinterpret_cast<const uint8_t*>(facts.ranked_keys.data()),
                    facts.ranked_keys.size() * sizeof(long double)});
}

void ReadFacts(ByteReader& reader, ResultFacts& facts) {
  facts.fields.resize(reader.ReadVarint());
  for (ResultFacts::Field& field : facts.fields) field = {reader.ReadVarint(), reader.ReadVarint()};
  facts.condition_outcomes.resize(reader.ReadVarint());
  for (auto&& is_true : facts.condition_outcomes) is_true = reader.ReadVarint() != 0;
  facts.ranked_keys.resize(reader.ReadVarint() / sizeof(long double));
  for (long double& key : facts.ranked_keys) std::memcpy(&key, reader.ReadRaw(sizeof key).data(), sizeof key);
}

}  // namespace

void LoggedOutcome::Write(ByteWriter& writer) const {
  writer.WriteVarint(static_cast<uint8_t>(kind));
  writer.WriteVarint(unit_id);
  if (kind == Kind::kFailure) return writer.WriteString(message);
  writer.WriteVarint(position);
  WriteValue(writer, fragment_positions);
  WriteValue(writer, duration);
  writer.WriteVarint(facts.site);
  if (kind == Kind::kMemberResult) WriteFacts(facts, writer);
  if (kind == Kind::kFoldResult) WriteValue(writer, fold);
}

void LoggedOutcome::ReadFrom(ByteReader& reader) {
  kind = static_cast<Kind>(reader.ReadVarint());
  unit_id = reader.ReadVarint();
  if (kind == Kind::kFailure) {
    message = reader.ReadString();
    return;
  }
  position = reader.ReadVarint();
  fragment_positions.clear();
  ReadValue(reader, {}, fragment_positions);
  ReadValue(reader, {}, duration);
  facts.site = reader.ReadVarint();
  if (kind == Kind::kMemberResult) ReadFacts(reader, facts);
  if (kind == Kind::kFoldResult) ReadValue(reader, {}, fold = {});
}

PlannerIndex::PlannerIndex(const LogDirectory& directory, const StudyDefinition& study, const LogState& state,
                           size_t block_size)
    : directory_(directory), key_(ComputeIndexKey(study, state)), block_size_(block_size) {}

std::optional<PlannerIndexBlock> PlannerIndex::ReadBlock(uint64_t end_position) {
  std::optional<Record> record;
  try {
    const std::unique_ptr<File> file =
        GetPosixFileSystem().OpenFile(directory_.path() + kPlannerIndexFile, OpenMode::kRead);
    if (file) record = RecordScanner(*file, file_position_, file->GetSize(), file_hash_, 0).ReadRecord();
  } catch (const Error&) {
    return std::nullopt;
  }
  if (!record || ByteReader(record->body).ReadVarint() != key_) return std::nullopt;
  auto block = Deserialize<PlannerIndexBlock>(record->body);
  if (block.end_position > end_position) return std::nullopt;
  std::array<uint8_t, kRecordHeaderSize> bytes{};
  directory_.OpenSegments().Read(block.last_record_position, bytes);
  const std::optional<RecordHeader> header = RecordHeader::Parse(bytes, block.last_record_position);
  if (!header || header->GetChainedHash() != block.chained_hash) return std::nullopt;
  file_position_ = record->GetEndPosition();
  file_hash_ = record->header.GetChainedHash();
  log_position_ = block.end_position;
  return block;
}

void PlannerIndex::AddAddition(const Record& record) {
  if (block_size_ == 0) return;
  additions_.emplace(record.position, SharedBytes::Copy(record.body));
  addition_size_ += record.body.size();
}

void PlannerIndex::AddOutcome(const LoggedOutcome& outcome) {
  if (block_size_ == 0) return;
  const size_t offset = outcomes_.bytes().size();
  outcome.Write(outcomes_);
  outcome_spans_.push_back({outcome.unit_id, offset, outcomes_.bytes().size() - offset});
}

bool PlannerIndex::IsBlockDue(uint64_t end_position) const {
  const size_t size = addition_size_ + (outcome_spans_.empty() ? 0 : outcome_spans_.back().offset);
  return block_size_ > 0 &&
         (size >= block_size_ || end_position - log_position_ >= kLogSizeRatio * block_size_);
}

void PlannerIndex::WriteBlock(PlannerIndexBlock block) {
  // In this order, a replay accesses the planner's arrays sequentially.
  std::ranges::sort(outcome_spans_);
  const Bytes outcomes = std::exchange(outcomes_, {}).TakeBytes();
  ByteWriter sorted_outcomes;
  for (const OutcomeSpan& span : std::exchange(outcome_spans_, {}))
    sorted_outcomes.WriteRaw(ByteView(outcomes).subspan(span.offset, span.size));
  block.key = key_;
  block.additions = std::exchange(additions_, {});
  block.outcomes = sorted_outcomes.TakeBytes();
  addition_size_ = 0;
  log_position_ = block.end_position;
  const std::string path = directory_.path() + kPlannerIndexFile;
  try {
    const std::unique_ptr<File> file = GetPosixFileSystem().OpenFile(path, OpenMode::kWrite);
    file->Truncate(file_position_);
    WriteRecord(*file, RecordType::kIndexBlock, Serialize(block), file_position_, file_hash_);
  } catch (const Error& error) {
    LogMessage(std::string("the next start of the master reads more of the log: ") + error.what());
    block_size_ = 0;
  }
}

}  // namespace metacomm

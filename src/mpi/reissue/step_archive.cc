#include "mpi/reissue/step_archive.h"

#include "mpi/reissue/spill_file.h"

namespace metacomm::mpi {
namespace {

constexpr size_t kChunkSize = 512 << 10;
// Bounds the disk space, and the memory of a complete replay: about 2 million of the smallest steps.
constexpr uint64_t kMaxArchiveSize = 64 << 20;

struct StepRecord {
  Rank rank = 0;
  Step step;
  TypeReference type;
  SharedBytes payload;
  METACOMM_FIELDS(rank, step, type, payload)
};

}  // namespace

void StepArchive::AppendStep(Rank rank, const Step& step) {
  if (!is_complete_) return;
  StepRecord record{rank, step};
  if (step.role == MessageRole::kTask || step.role == MessageRole::kPersistent)
    record.payload = step.block.bytes;
  if (step.kind == Step::Kind::kInput) record.type = types_.Encode(step.block.type);
  if (total_size_ + record.payload.size() > kMaxArchiveSize) return DiscardSteps();
  const Bytes encoded = Serialize(record);
  total_size_ += encoded.size();
  buffer_.insert(buffer_.end(), encoded.begin(), encoded.end());
  if (buffer_.size() < kChunkSize) return;
  chunks_.push_back(SpillToFile({nullptr, buffer_}, directory_));
  if (chunks_.back().data() == buffer_.data()) return DiscardSteps();
  buffer_.clear();
}

void StepArchive::DiscardSteps() {
  is_complete_ = false;
  chunks_.clear();
  buffer_ = Bytes();
}

std::vector<Step> StepArchive::ReadSteps(Rank rank) const {
  std::vector<Step> steps;
  TypeDecoder types;
  const auto read_chunk = [&](const SharedBytes& chunk) {
    for (ByteReader reader(chunk); !reader.remaining().empty();) {
      StepRecord record;
      ReadValue(reader, chunk, record);
      record.step.block = {types.Decode(record.type), record.payload};
      if (record.rank == rank) steps.push_back(std::move(record.step));
    }
  };
  for (const SharedBytes& chunk : chunks_) read_chunk(chunk);
  read_chunk(SharedBytes::Copy(buffer_));
  return steps;
}

}  // namespace metacomm::mpi

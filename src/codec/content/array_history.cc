#include "codec/content/array_history.h"

namespace metacomm {
namespace {

// Bounds the encoder's search when results are small.
constexpr size_t kMaxMemberCount = 8192;
constexpr size_t kMinWindowSize = size_t{64} << 10, kMaxWindowSize = size_t{2} << 20;

// The byte model then takes up to a third of the history.
size_t GetWindowSize(size_t history_size) {
  return std::min(std::bit_floor(history_size / 16), kMaxWindowSize);
}

}  // namespace

template <typename Coder>
void ArrayHistory::CodeSegments(BatchContext<Coder>& context, SegmentModels& models, const ArrayFormat& array,
                                size_t first_segment, std::span<uint8_t> bytes) {
  const size_t value_size = array.format.size;
  // The lag filters may take half of the history.
  const bool has_filter = context.result_size / value_size * LagFilter::kIndexStateSize <= max_size_ / 2;
  for (size_t segment = first_segment; !bytes.empty(); ++segment) {
    const size_t count = std::min(bytes.size() / value_size, ArrayModel::kMaxValueCount);
    if (count < ArrayModel::kMinValueCount) return context.CodeBytes(bytes);
    std::unique_ptr<ArrayModel>& model = models[segment];
    const size_t old_size = model ? model->GetStateSize() : 0;
    if (!model) {
      model = ArrayModel::Create(
          array.format, std::min<uint64_t>(array.row_length, ArrayModel::kMaxValueCount), array.precision);
    }
    const size_t old_member_count = model->GetMemberCount();
    filter_size_ -= model->GetFilterSize();
    const bool grows_filter =
        has_filter && filter_size_ + count * LagFilter::kIndexStateSize <= max_size_ / 2;
    const std::span<uint8_t> packed = bytes.first(count * value_size);
    if constexpr (Coder::kIsEncoder) {
      model->Encode(context.coder, packed, context.siblings, grows_filter, context.effort);
    } else {
      model->Decode(context.coder, packed, context.siblings, grows_filter);
    }
    filter_size_ += model->GetFilterSize();
    ResizeState(old_size, model->GetStateSize());
    if (model->GetMemberCount() > old_member_count) member_owners_.push_back(model.get());
    EvictMembers();
    while (model->GetMemberCount() > kMaxMemberCount) EvictOldestMember();
    bytes = bytes.subspan(packed.size());
  }
}

template void ArrayHistory::CodeSegments(BatchContext<RangeEncoder>&, SegmentModels&, const ArrayFormat&,
                                         size_t, std::span<uint8_t>);
template void ArrayHistory::CodeSegments(BatchContext<RangeDecoder>&, SegmentModels&, const ArrayFormat&,
                                         size_t, std::span<uint8_t>);

bool ArrayHistory::HasByteModel(size_t size) const {
  return GetWindowSize(max_size_) >= std::max(kMinWindowSize, 2 * size);
}

ByteModel& ArrayHistory::GetByteModel() {
  if (!byte_model_) {
    byte_model_ = std::make_unique<ByteModel>(GetWindowSize(max_size_));
    ResizeState(0, ByteModel::GetStateSize(GetWindowSize(max_size_)));
  }
  return *byte_model_;
}

void ArrayHistory::EvictOldestMember() {
  ArrayModel& model = *member_owners_.front();
  member_owners_.pop_front();
  const size_t old_size = model.GetStateSize();
  model.RemoveOldestMember();
  ResizeState(old_size, model.GetStateSize());
}

bool ArrayHistory::EvictMembers() {
  while (state_size_ > max_size_ && !member_owners_.empty()) EvictOldestMember();
  return state_size_ <= max_size_;
}

}  // namespace metacomm

#include "codec/content/split_choice.h"

#include <numeric>

#include "codec/bytes/byte_model.h"

namespace metacomm {
namespace {

// A decision samples this much of each content, in evenly spaced slices, and this much in all.
constexpr size_t kSampleSize = 16 << 10, kSliceCount = 4, kTotalSampleSize = 64 << 10;
constexpr size_t kMaxSampleCount = 12;
constexpr size_t kTrialWindowSize = 128 << 10;
// Bytes are slower to code, so they must take at most this fraction of the split's bits.
constexpr double kMaxCostFraction = 0.92;
constexpr uint64_t kMaxDecisionInterval = 8192;
// From this count on, the split is measured again before each decision, since the contents may have changed.
constexpr uint64_t kMinRetryContentCount = 1000;

Bytes SampleContent(ByteView content) {
  if (content.size() <= kSampleSize) return {content.begin(), content.end()};
  ByteWriter sample;
  constexpr size_t kSliceSize = kSampleSize / kSliceCount;
  const size_t step = content.size() / kSliceCount;
  for (size_t index = 0; index < kSliceCount; ++index) {
    // The slices keep the alignment of binary values.
    sample.WriteRaw(content.subspan((index * step + (step - kSliceSize) / 2) / 8 * 8, kSliceSize));
  }
  return sample.TakeBytes();
}

// The first third only trains the models.
size_t CountTrainingSamples(size_t sample_count) { return (sample_count + 1) / 3; }

// Returns the mean bits per byte with a new byte model, or stops at more than `max_cost`.
double EstimateByteCost(std::span<Bytes> samples, double max_cost) {
  const auto model = std::make_unique<ByteModel>(kTrialWindowSize);
  ByteModel::Series series;
  const size_t first_index = CountTrainingSamples(samples.size());
  double cost = 0;
  for (size_t index = 0; index < samples.size() && cost <= max_cost; ++index) {
    RangeEncoder encoder;
    model->Code(encoder, series, {}, samples[index]);
    if (index >= first_index)
      cost += static_cast<double>(encoder.GetBitCount()) /
              static_cast<double>(samples[index].size() * (samples.size() - first_index));
  }
  return cost;
}

}  // namespace

void SplitChoice::Decide() {
  const auto costs = std::span(costs_).subspan(CountTrainingSamples(costs_.size()));
  const double cost = std::reduce(costs.begin(), costs.end()) / static_cast<double>(costs.size());
  if (!is_split_) {
    if (estimate_ != 0) estimate_factor_ = cost / std::exchange(estimate_, 0);
    is_split_ = cost >= split_cost_;
    return;
  }
  split_cost_ = cost;
  // The first arrays have no history to be predicted from.
  const double max_estimate =
      cost * (content_count_ < kMaxSampleCount ? 0.6 : kMaxCostFraction / estimate_factor_);
  const double estimate = EstimateByteCost(samples_, max_estimate);
  is_split_ = estimate >= max_estimate;
  if (!is_split_) estimate_ = estimate;
}

void SplitChoice::AddContent(ByteView content, size_t bit_count) {
  const size_t sample_count =
      std::min(kTotalSampleSize / std::min(content.size(), kSampleSize), kMaxSampleCount);
  const uint64_t remaining_count = decision_content_count_ - ++content_count_;
  if (remaining_count == 2 * kMaxSampleCount && content_count_ >= kMinRetryContentCount) is_split_ = true;
  if (remaining_count >= sample_count) return;
  costs_.push_back(static_cast<double>(bit_count) / static_cast<double>(content.size()));
  if (is_split_) samples_.push_back(SampleContent(content));
  if (remaining_count != 0) return;
  Decide();
  samples_.clear();
  costs_.clear();
  decision_content_count_ += std::min(4 * decision_content_count_, kMaxDecisionInterval);
}

}  // namespace metacomm

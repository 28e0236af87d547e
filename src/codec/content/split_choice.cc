#include "codec/content/split_choice.h"

#include <numeric>

#include "codec/bytes/byte_model.h"
#include "codec/transform/content_alignment.h"

namespace metacomm {
namespace {

// A decision samples this much of each content, in evenly spaced slices, and this much in all.
constexpr size_t kSampleSize = 16 << 10, kSliceCount = 4, kTotalSampleSize = 64 << 10;
constexpr size_t kMaxSampleCount = 12;
constexpr size_t kTrialWindowSize = 128 << 10;
// Bytes are given up when they have cost this many split contents more than expected.
constexpr double kMaxExcess = 3;
// Above this cost most bits are noise, which a longer history does not predict.
constexpr double kMaxRepetitiveCost = 3;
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

// Uniform areas do not count, since a sample may have more or fewer of them than its content.
double GetCost(size_t bit_count, ByteView content) {
  const size_t change_count = CountChanges(content.subspan(std::min<size_t>(content.size(), 8)), content);
  return static_cast<double>(bit_count + 1) / static_cast<double>(change_count + 8);
}

// The first third only trains the models.
size_t CountTrainingSamples(size_t sample_count) { return (sample_count + 1) / 3; }

// Returns the mean cost with a new byte model, or stops at more than `max_cost`.
double EstimateByteCost(std::span<Bytes> samples, double max_cost) {
  const auto model = std::make_unique<ByteModel>(kTrialWindowSize);
  ByteModel::Series series;
  const size_t first_index = CountTrainingSamples(samples.size());
  double cost = 0;
  for (size_t index = 0; index < samples.size() && cost <= max_cost; ++index) {
    RangeEncoder encoder;
    model->Code(encoder, series, {}, samples[index]);
    if (index >= first_index)
      cost +=
          GetCost(encoder.GetBitCount(), samples[index]) / static_cast<double>(samples.size() - first_index);
  }
  return cost;
}

}  // namespace

void SplitChoice::Decide(size_t content_size) {
  const auto costs = std::span(costs_).subspan(CountTrainingSamples(costs_.size()));
  const double cost = std::reduce(costs.begin(), costs.end()) / static_cast<double>(costs.size());
  // The first arrays have no history to be predicted from.
  max_byte_cost_ = cost * (content_count_ < kMaxSampleCount ? 0.6 : 0.95);
  // A small part of a file with several variables may miss the most costly.
  double tolerance = content_size > 4 * kSampleSize ? 0.6 : 1;
  if (tolerance == 1 && content_count_ >= kMaxSampleCount && cost < kMaxRepetitiveCost)
    tolerance = estimate_tolerance_;
  const double max_estimate = max_byte_cost_ * tolerance;
  is_split_ = EstimateByteCost(samples_, max_estimate) >= max_estimate;
  excess_ = 0;
}

void SplitChoice::AddContent(ByteView content, size_t bit_count) {
  const size_t sample_count =
      std::min(kTotalSampleSize / std::min(content.size(), kSampleSize), kMaxSampleCount);
  const uint64_t remaining_count = decision_content_count_ - ++content_count_;
  if (remaining_count == 2 * kMaxSampleCount && content_count_ >= kMinRetryContentCount) is_split_ = true;
  const double cost = GetCost(bit_count, content);
  if (is_split_ && remaining_count < sample_count) {
    costs_.push_back(cost);
    samples_.push_back(SampleContent(content));
  } else if (!is_split_) {
    excess_ = std::max(excess_ + cost / max_byte_cost_ - 1, -kMaxExcess);
    is_split_ = excess_ > kMaxExcess;
    if (is_split_) estimate_tolerance_ *= 0.8;
  }
  if (remaining_count != 0) return;
  if (samples_.size() >= 3) Decide(content.size());
  samples_.clear();
  costs_.clear();
  decision_content_count_ += std::min(4 * decision_content_count_, kMaxDecisionInterval);
}

}  // namespace metacomm

#include "summary/fold/moments.h"

namespace metacomm {
namespace {

// Values are scaled into 2^-160 to 2^160, so that squares neither overflow nor lose bits. Every float32 is in
// that range already.
constexpr int kScaleDigitCount = 8, kScaleBits = kScaleDigitCount * ExactSums::kDigitBits;
constexpr double kMinUnscaledMagnitude = 0x1p-160, kMaxUnscaledMagnitude = 0x1p160;
constexpr int kMaxScaleIndex = 3;
// A smaller ratio of the variance to the mean square is the rounding of WideFloat.
constexpr int kVarianceNoiseBits = 100;

// The bits of a NaN that arithmetic gives depend on the processor.
double AddInfinities(double left, double right) { return std::isnan(left + right) ? NAN : left + right; }

}  // namespace

Moments::Moments(const SummaryDefinition& definition, size_t width)
    : is_weighted_(definition.IsWeighted()),
      has_squares_(definition.HasStatistic(Statistic::kStandardDeviation)) {
  const bool has_mean = has_squares_ || definition.HasStatistic(Statistic::kMean);
  has_values_ = definition.HasStatistic(Statistic::kSum) || (has_mean && !is_weighted_);
  has_weighted_values_ = has_mean && is_weighted_;
  has_weights_ = is_weighted_ && (has_mean || !definition.thresholds.empty());
  sums_.assign(kFirstExceedance + (is_weighted_ ? definition.thresholds.size() : 0), ExactSums(width));
  for (Plane* plane : {&infinities_, &weighted_infinities_}) plane->resize(width);
}

void Moments::AddValues(std::span<const double> values, double weight, std::span<const double> thresholds) {
  for (Plane* plane : {&finite_values_, &terms_, &errors_, &square_errors_}) plane->resize(values.size());
  ScaledWeight scaled_weight{0, 0};
  if (weight > 0) {
    scaled_weight.digit_offset = static_cast<int>(std::floor(std::logb(weight) / ExactSums::kDigitBits));
    scaled_weight.mantissa = std::ldexp(weight, -ExactSums::kDigitBits * scaled_weight.digit_offset);
  }
  if (has_weights_ && weight > 0) AddWeights(values, scaled_weight, thresholds);
  if (!has_values_ && !has_weighted_values_) return;
  Lanes bound{};
  auto is_tiny = Lanes{} != 0;
  TransformPlane(finite_values_, values, [&](Lanes, Lanes value) {
    const Lanes present = SelectPresent(value) ? value : 0,
                magnitude = present > -present ? present : -present;
    bound = bound > magnitude ? bound : magnitude;
    is_tiny |= (magnitude < kMinUnscaledMagnitude) & (magnitude > 0);
    return present;
  });
  if ((is_tiny[0] | is_tiny[1]) != 0 || std::max(bound[0], bound[1]) >= kMaxUnscaledMagnitude)
    return AddExtremeValues(values, scaled_weight);
  AddScaledValues(std::max(bound[0], bound[1]), 0, scaled_weight);
}

void Moments::AddWeights(std::span<const double> values, ScaledWeight weight,
                         std::span<const double> thresholds) {
  const Lanes mantissa = FillLanes(weight.mantissa);
  TransformPlane(terms_, values, [=](Lanes, Lanes value) { return SelectPresent(value) ? mantissa : 0; });
  sums_[kWeights].AddTerms(terms_, weight.mantissa, weight.digit_offset);
  for (size_t index = 0; index < thresholds.size(); ++index) {
    const double threshold = thresholds[index];
    TransformPlane(terms_, values, [=](Lanes, Lanes value) { return value > threshold ? mantissa : 0; });
    sums_[kFirstExceedance + index].AddTerms(terms_, weight.mantissa, weight.digit_offset);
  }
}

void Moments::AddExtremeValues(std::span<const double> values, ScaledWeight weight) {
  std::vector<int> scale_indices(values.size(), kMaxScaleIndex + 1);
  for (size_t index = 0; index < values.size(); ++index) {
    const double value = values[index];
    if (std::isinf(value)) {
      infinities_[index] = AddInfinities(infinities_[index], value);
      if (weight.mantissa > 0)
        weighted_infinities_[index] = AddInfinities(weighted_infinities_[index], value);
    } else if (value != 0 && !std::isnan(value)) {
      scale_indices[index] = static_cast<int>(std::floor(std::logb(value) / kScaleBits + 0.5));
    }
  }
  for (int scale_index = -kMaxScaleIndex; scale_index <= kMaxScaleIndex; ++scale_index) {
    const double scale = std::ldexp(1, -kScaleBits * scale_index);
    double bound = 0;
    for (size_t index = 0; index < values.size(); ++index) {
      finite_values_[index] = scale_indices[index] == scale_index ? values[index] * scale : 0;
      bound = std::max(bound, std::abs(finite_values_[index]));
    }
    AddScaledValues(bound, kScaleDigitCount * scale_index, weight);
  }
}

// Adds finite_values_, and overwrites them.
void Moments::AddScaledValues(double bound, int digit_offset, ScaledWeight weight) {
  if (bound == 0) return;
  if (has_squares_ && weight.mantissa > 0) {
    auto is_inexact = Lanes{} != 0;
    for (size_t index = 0; index < terms_.size(); index += kLaneCount) {
      // The square is exact if the 26 leading bits are the whole value, as in a float32.
      const Lanes value = LoadLanes(&finite_values_[index]), scaled = value * 134217729.0;
      is_inexact |= scaled - (scaled - value) != value;
      StoreLanes(&terms_[index], value * value);
    }
    AddProducts(kWeightedSquares, terms_, bound * bound, 2 * digit_offset, weight);
    if ((is_inexact[0] | is_inexact[1]) != 0) {
      TransformPlane(square_errors_, finite_values_,
                     [](Lanes, Lanes value) { return MultiplyExactly(value, value).second; });
      AddProducts(kWeightedSquares, square_errors_, bound * bound * 0x1p-52, 2 * digit_offset, weight);
    }
  }
  if (has_weighted_values_ && weight.mantissa > 0) {
    terms_ = finite_values_;
    AddProducts(kWeightedValues, terms_, bound, digit_offset, weight);
  }
  if (has_values_) sums_[kValues].AddTerms(finite_values_, bound, digit_offset);
}

void Moments::AddProducts(SumIndex sum_index, Plane& terms, double bound, int digit_offset,
                          ScaledWeight weight) {
  digit_offset += weight.digit_offset;
  bound *= weight.mantissa;
  if (weight.mantissa != 1) {
    for (size_t index = 0; index < terms.size(); index += kLaneCount) {
      const auto [product, error] = MultiplyExactly(LoadLanes(&terms[index]), FillLanes(weight.mantissa));
      StoreLanes(&terms[index], product);
      StoreLanes(&errors_[index], error);
    }
    sums_[sum_index].AddTerms(errors_, bound * 0x1p-52, digit_offset);
  }
  sums_[sum_index].AddTerms(terms, bound, digit_offset);
}

void Moments::Merge(const Moments& other, CellMapping mapping) {
  for (size_t index = 0; index < sums_.size(); ++index) sums_[index].Merge(other.sums_[index], mapping);
  for (size_t index = 0; index < infinities_.size(); ++index) {
    const size_t source = mapping.GetSourceIndex(index);
    infinities_[index] = AddInfinities(infinities_[index], other.infinities_[source]);
    weighted_infinities_[index] =
        AddInfinities(weighted_infinities_[index], other.weighted_infinities_[source]);
  }
}

void Moments::Normalize() {
  for (ExactSums& sums : sums_) sums.Normalize();
}

void Moments::Write(ByteWriter& writer) const {
  for (const ExactSums& sums : sums_) sums.Write(writer);
  for (const Plane* plane : {&infinities_, &weighted_infinities_})
    WritePlane(*plane, PlaneContents::kNumbers, writer);
}

void Moments::Read(ByteReader& reader) {
  for (ExactSums& sums : sums_) sums.Read(reader);
  for (Plane* plane : {&infinities_, &weighted_infinities_})
    ReadPlane(reader, PlaneContents::kNumbers, *plane);
}

WideFloat Moments::GetWeight(size_t index, double count) const {
  return is_weighted_ ? sums_[kWeights].GetSum(index) : WideFloat{count};
}

WideFloat Moments::GetWeightedSum(size_t index) const {
  return sums_[is_weighted_ ? kWeightedValues : kValues].GetSum(index);
}

double Moments::GetSum(size_t index) const {
  return infinities_[index] != 0 ? infinities_[index] : sums_[kValues].GetSum(index).ToDouble();
}

double Moments::GetMean(size_t index, double count) const {
  const WideFloat weight = GetWeight(index, count);
  if (weight.high == 0) return NAN;
  if (weighted_infinities_[index] != 0) return weighted_infinities_[index];
  return (GetWeightedSum(index) / weight).ToDouble();
}

double Moments::GetStandardDeviation(size_t index, double count) const {
  const WideFloat weight = GetWeight(index, count);
  if (weight.high == 0 || weighted_infinities_[index] != 0) return NAN;
  const WideFloat mean = GetWeightedSum(index) / weight;
  const WideFloat mean_square = sums_[kWeightedSquares].GetSum(index) / weight;
  const WideFloat variance = mean_square - mean * mean;
  const WideFloat noise{mean_square.high, 0, mean_square.exponent - kVarianceNoiseBits};
  return noise < variance ? variance.ComputeSquareRoot() : 0;
}

double Moments::GetExceedanceWeight(size_t threshold_index, size_t index) const {
  return sums_[kFirstExceedance + threshold_index].GetSum(index).ToDouble();
}

double Moments::GetExceedanceShare(size_t threshold_index, size_t index) const {
  const WideFloat weight = sums_[kWeights].GetSum(index);
  return weight.high == 0 ? NAN
                          : (sums_[kFirstExceedance + threshold_index].GetSum(index) / weight).ToDouble();
}

}  // namespace metacomm

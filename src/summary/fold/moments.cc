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

bool IsUnscaled(const MagnitudeSurvey& survey) {
  return survey.minimum >= kMinUnscaledMagnitude && survey.maximum < kMaxUnscaledMagnitude;
}

// Calls add_terms(range, get_terms) for the rounded products of two sets of terms, and for their errors.
template <typename Left, typename Right, typename Function>
void VisitProducts(TermRange left_range, const Left& get_left, TermRange right_range, const Right& get_right,
                   const Function& add_terms) {
  add_terms(left_range.GetProductRange(right_range),
            [=](auto... position) { return get_left(position...) * get_right(position...); });
  if (left_range.HasExactProducts(right_range)) return;
  add_terms(left_range.GetErrorRange(right_range), [=](auto... position) {
    return MultiplyExactly(get_left(position...), get_right(position...)).second;
  });
}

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

// Infinite numbers are in no scale.
template <typename Function>
void Moments::VisitScales(std::span<const double> numbers, const Function& visit) {
  std::vector<int> scale_indices(numbers.size(), kMaxScaleIndex + 1);
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (numbers[index] != 0 && std::isfinite(numbers[index]))
      scale_indices[index] = static_cast<int>(std::floor(std::logb(numbers[index]) / kScaleBits + 0.5));
  }
  Plane scaled_numbers(numbers.size());
  for (int scale_index = -kMaxScaleIndex; scale_index <= kMaxScaleIndex; ++scale_index) {
    if (std::ranges::count(scale_indices, scale_index) == 0) continue;
    const double scale = std::ldexp(1, -kScaleBits * scale_index);
    MagnitudeSurvey survey;
    for (size_t index = 0; index < numbers.size(); ++index)
      survey.AddNumber(scaled_numbers[index] =
                           scale_indices[index] == scale_index ? numbers[index] * scale : 0);
    visit(
        ScaledNumbers{scaled_numbers.data(), TermRange::FromSurvey(survey), kScaleDigitCount * scale_index});
  }
}

void Moments::AddMembers(const MemberBlock& block, const MagnitudeSurvey& survey) {
  Plane weights;
  for (const MemberBlock::Member& member : block.members()) weights.push_back(member.parameters->weight);
  if (has_weights_) VisitScales(weights, [&](const ScaledNumbers& scaled) { AddWeights(block, scaled); });
  if ((!has_values_ && !has_weighted_values_) || survey.maximum == 0) return;
  if (IsUnscaled(survey))
    return AddValues(block, {block.GetRow(0).data(), TermRange::FromSurvey(survey)}, weights);
  AddInfiniteValues(block);
  Plane values(block.members().size() * block.GetStride());
  for (size_t index = 0; index < block.members().size(); ++index)
    std::ranges::copy(block.GetRow(index), &values[index * block.GetStride()]);
  VisitScales(values, [&](const ScaledNumbers& scaled) { AddValues(block, scaled, weights); });
}

void Moments::AddInfiniteValues(const MemberBlock& block) {
  for (size_t member_index = 0; member_index < block.members().size(); ++member_index) {
    const std::span<const double> values = block.GetRow(member_index);
    for (size_t index = 0; index < values.size(); ++index) {
      if (!std::isinf(values[index])) continue;
      infinities_[index] = AddInfinities(infinities_[index], values[index]);
      if (block.members()[member_index].parameters->weight > 0)
        weighted_infinities_[index] = AddInfinities(weighted_infinities_[index], values[index]);
    }
  }
}

void Moments::AddWeights(const MemberBlock& block, const ScaledNumbers& weights) {
  const double* const values = block.GetRow(0).data();
  const size_t stride = block.GetStride(), member_count = block.members().size();
  sums_[kWeights].AddTerms(member_count, weights.range, weights.digit_offset,
                           [=]<typename Vector>(Vector zeros, size_t index, size_t cell) {
                             return SelectPresent(LoadLanes<Vector>(values + index * stride + cell))
                                        ? FillLanes<Vector>(weights.numbers[index])
                                        : zeros;
                           });
  for (size_t sum_index = kFirstExceedance; sum_index < sums_.size(); ++sum_index) {
    const auto thresholds = block.ListThresholds(sum_index - kFirstExceedance);
    sums_[sum_index].AddTerms(member_count, weights.range, weights.digit_offset,
                              [=, &thresholds]<typename Vector>(Vector zeros, size_t index, size_t cell) {
                                return LoadLanes<Vector>(values + index * stride + cell) > thresholds[index]
                                           ? FillLanes<Vector>(weights.numbers[index])
                                           : zeros;
                              });
  }
}

void Moments::AddValues(const MemberBlock& block, const ScaledNumbers& values,
                        std::span<const double> weights) {
  const size_t stride = block.GetStride(), member_count = block.members().size();
  const auto get_values = [stride, numbers = values.numbers]<typename Vector>(Vector zeros, size_t index,
                                                                              size_t cell) {
    const auto lanes = LoadLanes<Vector>(numbers + index * stride + cell);
    return SelectPresent(lanes) ? lanes : zeros;
  };
  const auto add_weighted_terms = [&](SumIndex sum_index, int digit_offset, TermRange range,
                                      const auto& get_terms) {
    ExactSums& sums = sums_[sum_index];
    if (!is_weighted_) return sums.AddTerms(member_count, range, digit_offset, get_terms);
    VisitScales(weights, [&](const ScaledNumbers& scaled) {
      const auto get_weights = [numbers = scaled.numbers]<typename Vector>(Vector, size_t index, size_t) {
        return FillLanes<Vector>(numbers[index]);
      };
      VisitProducts(range, get_terms, scaled.range, get_weights,
                    [&](TermRange product_range, const auto& get_products) {
                      sums.AddTerms(member_count, product_range, digit_offset + scaled.digit_offset,
                                    get_products);
                    });
    });
  };
  if (has_values_) sums_[kValues].AddTerms(member_count, values.range, values.digit_offset, get_values);
  if (has_weighted_values_)
    add_weighted_terms(kWeightedValues, values.digit_offset, values.range, get_values);
  if (!has_squares_) return;
  VisitProducts(values.range, get_values, values.range, get_values,
                [&](TermRange range, const auto& get_squares) {
                  add_weighted_terms(kWeightedSquares, 2 * values.digit_offset, range, get_squares);
                });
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

void Moments::Write(PlaneWriter& writer) const {
  for (const ExactSums& sums : sums_) sums.Write(writer);
  for (const Plane* plane : {&infinities_, &weighted_infinities_})
    writer.WritePlane(*plane, PlaneContents::kNumbers);
}

void Moments::Read(PlaneReader& reader) {
  for (ExactSums& sums : sums_) sums.Read(reader);
  for (Plane* plane : {&infinities_, &weighted_infinities_})
    reader.ReadPlane(PlaneContents::kNumbers, *plane);
}

WideFloat Moments::GetWeight(size_t index, double count) const {
  return is_weighted_ ? sums_[kWeights].GetSum(index) : WideFloat{count};
}

WideFloat Moments::GetWeightedSum(size_t index) const {
  return sums_[is_weighted_ ? kWeightedValues : kValues].GetSum(index);
}

double Moments::GetSum(size_t index) const {
  return infinities_[index] != 0 ? infinities_[index] : sums_[kValues].GetRoundedSum(index);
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

#include "summary/fold/value_histograms.h"

#include <fmt/format.h>

#include <bit>

namespace metacomm {
namespace {

constexpr int kBinDigitBits = 32;
// Keeps the exponents of all doubles positive.
constexpr int kBinExponentBias = 64;
// Far above the rounding of a sum of weights, and the tolerance of WeightedDistribution.
constexpr double kWeightLimitMargin = 1e-6;
constexpr size_t kMinUnsortedBinCount = 8;

}  // namespace

void ValueHistograms::Bin::AddWeight(const Bin& other) {
  std::ranges::transform(digits, other.digits, digits.begin(), std::plus());
}

double ValueHistograms::Bin::GetWeight() const {
  const auto get_digit = [&](size_t index) { return static_cast<double>(digits[index]); };
  return std::ldexp(get_digit(2) + (get_digit(1) + get_digit(0) * 0x1p-32) * 0x1p-32,
                    kBinDigitBits * (exponent - kBinExponentBias));
}

ValueHistograms::ValueHistograms(const SummaryDefinition& definition, size_t width)
    : resolution_(definition.resolution),
      weight_limit_(definition.probabilities.empty() && !definition.return_periods.empty()
                        ? (1 + kWeightLimitMargin) / std::ranges::min(definition.return_periods)
                        : INFINITY),
      bins_(definition.HasOrderStatistics() ? width : 0),
      floors_(bins_.size(), -INFINITY) {}

void ValueHistograms::AddBin(size_t index, const Bin& bin) {
  std::vector<Bin>& bins = bins_[index];
  const std::span sorted_bins = std::span(bins).first(sorted_counts_[index]);
  const auto position = std::ranges::lower_bound(sorted_bins, bin.GetKey(), {}, &Bin::GetKey);
  if (position != sorted_bins.end() && position->GetKey() == bin.GetKey()) return position->AddWeight(bin);
  bins.push_back(bin);
  if (bins.size() >= sorted_bins.size() + sorted_bins.size() / 2 + kMinUnsortedBinCount) SortBins(index);
}

void ValueHistograms::SortBins(size_t index) {
  std::vector<Bin>& bins = bins_[index];
  const auto middle = bins.begin() + static_cast<ptrdiff_t>(sorted_counts_[index]);
  std::ranges::sort(middle, bins.end(), {}, &Bin::GetKey);
  std::ranges::inplace_merge(bins, middle, {}, &Bin::GetKey);
  size_t count = 0;
  for (const Bin& bin : bins) {
    if (count > 0 && bins[count - 1].GetKey() == bin.GetKey()) {
      bins[count - 1].AddWeight(bin);
    } else {
      bins[count++] = bin;
    }
  }
  bins.resize(count);
  RemoveLowBins(index);
  sorted_counts_[index] = bins.size();
}

void ValueHistograms::RemoveLowBins(size_t index) {
  if (std::isinf(weight_limit_)) return;
  std::vector<Bin>& bins = bins_[index];
  double weight = 0;
  for (auto bin = bins.rbegin(); bin != bins.rend(); ++bin) {
    weight += bin->GetWeight();
    if (weight <= weight_limit_) continue;
    floors_[index] = bin->multiple;
    bins.erase(bins.begin(), std::ranges::lower_bound(bins, floors_[index], {}, &Bin::multiple));
    return;
  }
}

void ValueHistograms::AddValues(std::span<const double> values, double weight) {
  if (bins_.empty() || weight == 0) return;
  const auto exponent = static_cast<int>(std::floor(std::logb(weight) / kBinDigitBits));
  Bin bin{.exponent = exponent + kBinExponentBias};
  double remainder = std::ldexp(weight, -kBinDigitBits * exponent);
  for (auto digit = bin.digits.rbegin(); digit != bin.digits.rend(); ++digit) {
    *digit = static_cast<uint64_t>(remainder);
    remainder = (remainder - static_cast<double>(*digit)) * 0x1p32;
  }
  for (size_t index = 0; index < bins_.size(); ++index) {
    bin.multiple = std::round(values[index] / resolution_) + 0.0;
    if (std::isinf(bin.multiple) && std::isfinite(values[index])) {
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("cannot summarize the value {0} with the resolution {1}; if it marks a cell without "
                      "data, declare the output with missing={0}",
                      values[index], resolution_));
    }
    if (bin.multiple >= floors_[index]) AddBin(index, bin);
  }
}

void ValueHistograms::Merge(const ValueHistograms& other, CellMapping mapping) {
  for (size_t index = 0; index < bins_.size(); ++index) {
    for (const Bin& bin : other.bins_[mapping.GetSourceIndex(index)]) {
      if (bin.multiple >= floors_[index]) AddBin(index, bin);
    }
  }
}

void ValueHistograms::Normalize() {
  for (size_t index = 0; index < bins_.size(); ++index) SortBins(index);
}

void ValueHistograms::RemoveLowValues(const ValueHistograms& floor) {
  for (size_t index = 0; index < bins_.size(); ++index) {
    std::erase_if(bins_[index], [&](const Bin& bin) { return bin.multiple < floor.floors_[index]; });
    sorted_counts_[index] = bins_[index].size();
  }
}

void ValueHistograms::Write(PlaneWriter& writer) const {
  // A step is 1 + the difference from the cell's previous multiple, or 0 if `irregular` has the multiple.
  std::vector<uint64_t> counts, steps;
  Plane irregular;
  ByteWriter weights;
  for (const std::vector<Bin>& bins : bins_) {
    counts.push_back(bins.size());
    double previous = 0;
    for (const Bin& bin : bins) {
      const double step = bin.multiple - previous;
      const bool is_regular = step >= 0 && step < 0x1p32;
      steps.push_back(is_regular ? static_cast<uint64_t>(step) + 1 : 0);
      if (!is_regular) irregular.push_back(bin.multiple);
      previous = bin.multiple;
      // The digits of one weight stay together, so that its repetitions in other cells compress.
      weights.WriteVarint(bin.exponent);
      for (const uint64_t digit : bin.digits) weights.WriteVarint(digit);
    }
  }
  writer.WriteWords(counts);
  writer.WriteWords(steps);
  writer.WritePlane(irregular, PlaneContents::kNumbers);
  writer.WriteRaw(weights.bytes());
}

void ValueHistograms::Read(PlaneReader& reader) {
  std::vector<uint64_t> counts(bins_.size());
  reader.ReadWords(counts);
  uint64_t total_count = 0;
  for (const uint64_t count : counts) total_count += std::min<uint64_t>(count, UINT32_MAX);
  if (total_count > reader.remaining().size())
    throw Error(ErrorCode::kProtocol, "a histogram has more bins than bytes");
  std::vector<uint64_t> steps(total_count);
  reader.ReadWords(steps);
  Plane irregular(std::ranges::count(steps, 0));
  reader.ReadPlane(PlaneContents::kNumbers, irregular);
  auto step = steps.begin();
  auto next_irregular = irregular.begin();
  for (size_t index = 0; index < bins_.size(); ++index) {
    bins_[index].resize(sorted_counts_[index] = counts[index]);
    double multiple = 0;
    for (Bin& bin : bins_[index]) {
      bin.multiple = multiple = *step == 0 ? *next_irregular++ : multiple + static_cast<double>(*step - 1);
      ++step;
      bin.exponent = static_cast<int32_t>(reader.ReadVarint(2 * uint64_t{kBinExponentBias}));
      for (uint64_t& digit : bin.digits) digit = reader.ReadVarint();
    }
  }
}

std::vector<WeightedValue> ValueHistograms::ListValues(size_t index) const {
  std::vector<WeightedValue> values;
  values.reserve(bins_[index].size());
  for (const Bin& bin : bins_[index]) values.push_back({bin.multiple * resolution_, bin.GetWeight()});
  return values;
}

}  // namespace metacomm

#include "summary/fold/tile_summary.h"

namespace metacomm {
namespace {

template <typename Function>
void MergePlane(Plane& plane, const Plane& other, CellMapping mapping, Function function) {
  for (size_t index = 0; index < plane.size(); ++index)
    plane[index] = function(plane[index], other[mapping.GetSourceIndex(index)]);
}

// `counts` are small integers: a true comparison is -1, so they are the negated sums of comparisons.
template <typename Vector, typename Counts>
void AddCounts(double* totals, Counts counts) {
  constexpr double kBias = 0x1p52;
  const auto addends = std::bit_cast<Vector>(counts + std::bit_cast<int64_t>(kBias)) - kBias;
  StoreLanes(totals, LoadLanes<Vector>(totals) + addends);
}

// Adds to each of `planes` the members whose values exceed that plane's threshold.
template <size_t kCount>
void CountExceedances(const MemberBlock& block, std::span<Plane, kCount> planes,
                      size_t first_threshold_index) {
  const double* const values = block.GetRow(0).data();
  const size_t stride = block.GetStride(), member_count = block.members().size();
  std::array<std::array<double, MemberBlock::kMaxMemberCount>, kCount> thresholds;
  for (size_t plane = 0; plane < kCount; ++plane)
    thresholds[plane] = block.ListThresholds(first_threshold_index + plane);
  RunOnLanes([&]<typename Vector>(Vector zeros) {
    for (size_t cell = 0; cell < block.width(); cell += sizeof(Vector) / sizeof(double)) {
      std::array<decltype(zeros > 0), kCount> counts{};
      for (size_t index = 0; index < member_count; ++index) {
        const auto lanes = LoadLanes<Vector>(values + index * stride + cell);
#pragma GCC unroll 4
        for (size_t plane = 0; plane < kCount; ++plane) counts[plane] -= lanes > thresholds[plane][index];
      }
#pragma GCC unroll 4
      for (size_t plane = 0; plane < kCount; ++plane) AddCounts<Vector>(&planes[plane][cell], counts[plane]);
    }
  });
}

}  // namespace

TileSummary::TileSummary(const SummaryDefinition& definition, size_t width)
    : definition_(definition),
      counts_(width),
      missing_counts_(definition.missing_as.kind == MissingAs::Kind::kRefuse ? width : 0),
      minima_(definition.HasStatistic(Statistic::kMinimum) ? width : 0, INFINITY),
      maxima_(definition.HasStatistic(Statistic::kMaximum) ? width : 0, -INFINITY),
      exceedance_counts_(definition.thresholds.size(), Plane(width)),
      moments_(definition, width),
      largest_(definition.ranks.empty() ? 0 : std::ranges::max(definition.ranks), width),
      histograms_(definition, width) {}

MagnitudeSurvey TileSummary::AddCountsAndExtremes(MemberBlock& block) {
  double* const values = block.GetRow(0).data();
  const size_t stride = block.GetStride(), member_count = block.members().size();
  std::array<double, MemberBlock::kMaxMemberCount> replacements{};
  for (size_t index = 0; index < member_count; ++index) {
    const bool is_replaced = definition_.missing_as.kind == MissingAs::Kind::kReplace;
    replacements[index] = is_replaced ? block.members()[index].parameters->replacement : NAN;
  }
  MagnitudeSurvey survey;
  RunOnLanes([&]<typename Vector>(Vector zeros) {
    using Bits = decltype(zeros > 0);
    const auto get_minimum = [](Vector value, Vector minimum) { return value < minimum ? value : minimum; };
    const auto get_maximum = [](Vector value, Vector maximum) { return value > maximum ? value : maximum; };
    Vector least_predecessor = zeros + HUGE_VAL, greatest_magnitude = zeros;
    Bits bits{};
    for (size_t cell = 0; cell < counts_.size(); cell += sizeof(Vector) / sizeof(double)) {
      Vector minimum = zeros + HUGE_VAL, maximum = zeros - HUGE_VAL;
      Bits counts{};
      for (size_t index = 0; index < member_count; ++index) {
        double* const address = values + index * stride + cell;
        const auto original = LoadLanes<Vector>(address);
        // Adding 0 turns -0 into 0, so that the extremes do not depend on the order.
        const Vector value =
            (SelectPresent(original) ? original : FillLanes<Vector>(replacements[index])) + 0.0;
        StoreLanes(address, value);
        counts -= SelectPresent(value);
        minimum = get_minimum(value, minimum);
        maximum = get_maximum(value, maximum);
        bits |= std::bit_cast<Bits>(value);
        // The double before a magnitude of 0 is a NaN, which no minimum takes.
        least_predecessor = get_minimum(std::bit_cast<Vector>((std::bit_cast<Bits>(value) & INT64_MAX) - 1),
                                        least_predecessor);
      }
      AddCounts<Vector>(&counts_[cell], counts);
      if (!missing_counts_.empty())
        AddCounts<Vector>(&missing_counts_[cell], static_cast<int64_t>(member_count) - counts);
      greatest_magnitude = get_maximum(maximum, get_maximum(-minimum, greatest_magnitude));
      if (!minima_.empty())
        StoreLanes(&minima_[cell], get_minimum(minimum, LoadLanes<Vector>(&minima_[cell])));
      if (!maxima_.empty())
        StoreLanes(&maxima_[cell], get_maximum(maximum, LoadLanes<Vector>(&maxima_[cell])));
    }
    for (size_t lane = 0; lane < sizeof(Vector) / sizeof(double); ++lane) {
      survey.minimum = std::min(survey.minimum, std::nextafter(least_predecessor[lane], HUGE_VAL));
      survey.maximum = std::max<double>(survey.maximum, greatest_magnitude[lane]);
      survey.bits |= bits[lane];
    }
  });
  // An array that ends early is no reason for a refusal.
  for (const MemberBlock::Member& member : block.members()) {
    for (size_t cell = member.own_count; cell < missing_counts_.size(); ++cell) --missing_counts_[cell];
  }
  return survey;
}

void TileSummary::AddMembers(MemberBlock& block) {
  if (block.members().empty()) return;
  const MagnitudeSurvey survey = AddCountsAndExtremes(block);
  for (size_t index = 0; index < exceedance_counts_.size();) {
    const std::span<Plane> planes = std::span(exceedance_counts_).subspan(index);
    planes.size() >= 4 ? CountExceedances(block, planes.first<4>(), index)
                       : CountExceedances(block, planes.first<1>(), index);
    index += planes.size() >= 4 ? 4 : 1;
  }
  moments_.AddMembers(block, survey);
  for (size_t index = 0; index < block.members().size(); ++index) {
    largest_.AddValues(block.GetRow(index));
    histograms_.AddValues(block.GetRow(index), block.members()[index].parameters->weight);
  }
}

void TileSummary::Merge(const TileSummary& other, CellMapping mapping) {
  MergePlane(counts_, other.counts_, mapping, std::plus());
  MergePlane(missing_counts_, other.missing_counts_, mapping, std::plus());
  MergePlane(minima_, other.minima_, mapping, std::ranges::min);
  MergePlane(maxima_, other.maxima_, mapping, std::ranges::max);
  for (size_t index = 0; index < exceedance_counts_.size(); ++index)
    MergePlane(exceedance_counts_[index], other.exceedance_counts_[index], mapping, std::plus());
  moments_.Merge(other.moments_, mapping);
  largest_.Merge(other.largest_, mapping);
  histograms_.Merge(other.histograms_, mapping);
}

void TileSummary::Normalize() {
  moments_.Normalize();
  largest_.Normalize();
  histograms_.Normalize();
}

void TileSummary::RemoveLowValues(const TileSummary& floor) {
  largest_.RemoveLowValues(floor.largest_);
  histograms_.RemoveLowValues(floor.histograms_);
}

std::optional<size_t> TileSummary::FindRefusedCell() const {
  for (size_t index = 0; index < missing_counts_.size(); ++index) {
    if (missing_counts_[index] > 0 && counts_[index] > 0) return index;
  }
  return std::nullopt;
}

void TileSummary::StoreVariables(uint64_t first_element, size_t cell_count, SummaryMaps& maps) const {
  using enum VariableKind;
  // get_value takes the position on the variable's axis, and the cell.
  const auto store = [&](VariableKind kind, const auto& get_value) {
    for (size_t position = 0; position < maps.CountMaps(kind); ++position) {
      const std::span<double> values = maps.GetMap(kind, position).subspan(first_element, cell_count);
      for (size_t index = 0; index < cell_count; ++index) values[index] = get_value(position, index);
    }
  };
  store(kCount, [&](size_t, size_t index) { return counts_[index]; });
  store(kSum, [&](size_t, size_t index) { return moments_.GetSum(index); });
  store(kMean, [&](size_t, size_t index) { return moments_.GetMean(index, counts_[index]); });
  store(kStandardDeviation,
        [&](size_t, size_t index) { return moments_.GetStandardDeviation(index, counts_[index]); });
  store(kMinimum, [&](size_t, size_t index) { return counts_[index] > 0 ? minima_[index] : NAN; });
  store(kMaximum, [&](size_t, size_t index) { return counts_[index] > 0 ? maxima_[index] : NAN; });
  store(kExceedance, [&](size_t position, size_t index) {
    if (definition_.IsWeighted()) return moments_.GetExceedanceShare(position, index);
    return counts_[index] > 0 ? exceedance_counts_[position][index] / counts_[index] : NAN;
  });
  store(kExceedanceCount, [&](size_t position, size_t index) { return exceedance_counts_[position][index]; });
  store(kExceedanceWeight,
        [&](size_t position, size_t index) { return moments_.GetExceedanceWeight(position, index); });
  store(kLargest,
        [&](size_t position, size_t index) { return largest_.GetValue(index, definition_.ranks[position]); });
  if (definition_.HasOrderStatistics()) StoreOrderStatistics(first_element, cell_count, maps);
}

void TileSummary::StoreOrderStatistics(uint64_t first_element, size_t cell_count, SummaryMaps& maps) const {
  for (size_t index = 0; index < cell_count; ++index)
    WeightedDistribution(histograms_.ListValues(index))
        .StoreVariables(definition_, first_element + index, maps);
}

Bytes TileSummary::Encode() const {
  PlaneWriter writer;
  for (const Plane* plane : {&counts_, &missing_counts_}) writer.WritePlane(*plane, PlaneContents::kCounts);
  for (const Plane& plane : exceedance_counts_) writer.WritePlane(plane, PlaneContents::kCounts);
  for (const Plane* plane : {&minima_, &maxima_}) writer.WritePlane(*plane, PlaneContents::kNumbers);
  moments_.Write(writer);
  largest_.Write(writer);
  histograms_.Write(writer);
  return writer.Finish();
}

TileSummary TileSummary::Decode(const SummaryDefinition& definition, size_t width, ByteView encoded) {
  TileSummary tile(definition, width);
  PlaneReader reader(encoded);
  for (Plane* plane : {&tile.counts_, &tile.missing_counts_})
    reader.ReadPlane(PlaneContents::kCounts, *plane);
  for (Plane& plane : tile.exceedance_counts_) reader.ReadPlane(PlaneContents::kCounts, plane);
  for (Plane* plane : {&tile.minima_, &tile.maxima_}) reader.ReadPlane(PlaneContents::kNumbers, *plane);
  tile.moments_.Read(reader);
  tile.largest_.Read(reader);
  tile.histograms_.Read(reader);
  return tile;
}

}  // namespace metacomm

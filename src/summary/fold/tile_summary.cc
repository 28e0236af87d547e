#include "summary/fold/tile_summary.h"

#include <fmt/format.h>

namespace metacomm {
namespace {

template <typename Function>
void MergePlane(Plane& plane, const Plane& other, CellMapping mapping, Function function) {
  for (size_t index = 0; index < plane.size(); ++index)
    plane[index] = function(plane[index], other[mapping.GetSourceIndex(index)]);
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

void TileSummary::AddMember(std::span<double> values, size_t own_count, const MemberParameters& member) {
  const Lanes one = FillLanes(1);
  if (!missing_counts_.empty()) {
    TransformPlane(missing_counts_, values,
                   [=](Lanes count, Lanes value) { return count + (SelectPresent(value) ? 0 : one); });
    // An array that ends early is no reason for a refusal.
    for (double& count : std::span(missing_counts_).subspan(own_count)) --count;
  }
  const Lanes replacement =
      FillLanes(definition_.missing_as.kind == MissingAs::Kind::kReplace ? member.replacement : NAN);
  // Adding 0 turns -0 into 0, so that the extremes do not depend on the order.
  TransformPlane(values, values,
                 [=](Lanes, Lanes value) { return (SelectPresent(value) ? value : replacement) + 0.0; });
  TransformPlane(counts_, values,
                 [=](Lanes count, Lanes value) { return count + (SelectPresent(value) ? one : 0); });
  TransformPlane(minima_, values,
                 [](Lanes minimum, Lanes value) { return value < minimum ? value : minimum; });
  TransformPlane(maxima_, values,
                 [](Lanes maximum, Lanes value) { return value > maximum ? value : maximum; });
  for (size_t index = 0; index < exceedance_counts_.size(); ++index) {
    const double threshold = member.thresholds[index];
    TransformPlane(exceedance_counts_[index], values,
                   [=](Lanes count, Lanes value) { return count + (value > threshold ? one : 0); });
  }
  moments_.AddValues(values, member.weight, member.thresholds);
  largest_.AddValues(values);
  histograms_.AddValues(values, member.weight);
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
  ByteWriter writer;
  for (const Plane* plane : {&counts_, &missing_counts_}) WritePlane(*plane, PlaneContents::kCounts, writer);
  for (const Plane& plane : exceedance_counts_) WritePlane(plane, PlaneContents::kCounts, writer);
  for (const Plane* plane : {&minima_, &maxima_}) WritePlane(*plane, PlaneContents::kNumbers, writer);
  moments_.Write(writer);
  largest_.Write(writer);
  histograms_.Write(writer);
  return CompressBlock(writer.bytes());
}

TileSummary TileSummary::Decode(const SummaryDefinition& definition, size_t width, ByteView encoded) {
  TileSummary tile(definition, width);
  try {
    const Bytes bytes = DecompressBlock(encoded);
    ByteReader reader(bytes);
    for (Plane* plane : {&tile.counts_, &tile.missing_counts_})
      ReadPlane(reader, PlaneContents::kCounts, *plane);
    for (Plane& plane : tile.exceedance_counts_) ReadPlane(reader, PlaneContents::kCounts, plane);
    for (Plane* plane : {&tile.minima_, &tile.maxima_}) ReadPlane(reader, PlaneContents::kNumbers, *plane);
    tile.moments_.Read(reader);
    tile.largest_.Read(reader);
    tile.histograms_.Read(reader);
  } catch (const Error& error) {
    throw Error(ErrorCode::kCorruption, fmt::format("a partial summary is damaged: {}", error.what()));
  }
  return tile;
}

}  // namespace metacomm

#include "mpi/reissue/output_comparison.h"

#include <fmt/format.h>

#include <cmath>

#include "base/checksum.h"
#include "datatype/scalar.h"
#include "ensemble/context/value_sample.h"
#include "mpi/datatype/bundle.h"
#include "mpi/datatype/scalar_runs.h"

namespace metacomm::mpi {
namespace {

constexpr size_t kSketchSumCount = 16;

// Returns the packed values of `block`, with zeros for the scalars that have `indices`.
SharedBytes MaskScalars(const Block& block, const std::vector<int>& indices) {
  if (indices.empty() || block.bytes.empty()) return block.bytes;
  Bytes bytes(block.bytes.view().begin(), block.bytes.view().end());
  uint64_t first_index = 0, offset = 0;
  VisitRuns(*block.type, bytes.size() / block.type->size(), [&](const Type& scalar, uint64_t count) {
    for (const uint64_t index : indices) {
      if (index >= first_index && index - first_index < count)
        std::fill_n(&bytes[offset + (index - first_index) * scalar.size()], scalar.size(), 0);
    }
    first_index += count;
    offset += count * scalar.size();
    return true;
  });
  return SharedBytes(std::move(bytes));
}

// The parts of a bundle have the formats of their senders, so they are compared by their values.
std::vector<Block> ListValueBlocks(const Block& block) {
  if (!IsBundle(block) || IsDirectPartMarker(block)) return {block};
  std::vector<Block> blocks;
  for (const Block& part : DecodeBundle(block, std::nullopt))
    std::ranges::move(ListValueBlocks(part), std::back_inserter(blocks));
  return blocks;
}

// The finalizer of SplitMix64.
uint64_t HashIndex(uint64_t index) {
  index = (index ^ index >> 30) * 0xbf58476d1ce4e5b9;
  index = (index ^ index >> 27) * 0x94d049bb133111eb;
  return index ^ index >> 31;
}

// Returns NaN if a sum has overflowed.
double MeasureRelativeDifference(const std::vector<double>& reference, const std::vector<double>& sums) {
  if (reference == sums) return 0;
  double reference_norm = 0, difference_norm = 0;
  for (size_t index = 0; index < kSketchSumCount; ++index) {
    reference_norm = std::hypot(reference_norm, reference.at(index));
    difference_norm = std::hypot(difference_norm, reference.at(index) - sums.at(index));
  }
  return difference_norm / reference_norm;
}

std::string DescribeSketchDifference(const OutputSketch& logged, const OutputSketch& sketch,
                                     double tolerance) {
  if (logged.checksum != sketch.checksum) return "its size or its bytes";
  for (const double difference : {MeasureRelativeDifference(logged.float_sums, sketch.float_sums),
                                  MeasureRelativeDifference(logged.integer_sums, sketch.integer_sums)}) {
    if (std::isnan(difference)) return "its values";
    if (difference > tolerance) return fmt::format("its values by {:.2g}%", 100 * difference);
  }
  return "";
}

// A message may have an id or a count beside much larger values.
std::string DescribeIntegerDifference(const ValueSample& reference, const ValueSample& sample,
                                      double tolerance) {
  for (const auto& [path, field] : reference) {
    const std::map<uint64_t, double>& values = GetField(sample, path).values;
    for (const auto& [index, expected] : field.values) {
      const auto value = values.find(index);
      if (value != values.end() && IsInteger(expected) && IsInteger(value->second) &&
          std::abs(value->second - expected) > tolerance * std::abs(expected))
        return fmt::format("{} into {}", expected, value->second);
    }
  }
  return "";
}

// `index` counts the scalars in `sketch`.
void AddToSketch(const Block& block, const std::vector<int>& varying_indices, uint64_t& index,
                 OutputSketch& sketch) {
  if (!block.type || block.bytes.empty()) return;
  const SharedBytes bytes = MaskScalars(block, varying_indices);
  const uint8_t* source = bytes.data();
  VisitRuns(*block.type, bytes.size() / block.type->size(), [&](const Type& scalar, uint64_t count) {
    const ScalarFormat format = scalar.format();
    const uint8_t* const end = source + count * scalar.size();
    if (format.size == 1)
      sketch.checksum = ComputeChecksum({std::exchange(source, end), end}, sketch.checksum);
    std::vector<double>& sums = format.is_float() ? sketch.float_sums : sketch.integer_sums;
    for (; source != end; source += format.size) {
      const uint64_t hash = HashIndex(++index);
      const double value = ReadDouble(format, source).value_or(NAN);
      // Larger values mark missing cells, and would hide all others.
      if (std::abs(value) < 1e30) {
        sums[hash % kSketchSumCount] += hash >> 63 != 0 ? value : -value;
      } else {
        sketch.checksum = HashIndex(sketch.checksum + index);
      }
    }
    return true;
  });
}

std::string DescribeBlockDifference(const Block& logged, const Block& block, double tolerance,
                                    const std::vector<int>& varying_indices) {
  if (!block.type || !logged.type) return block.type == logged.type ? "" : "its error";
  const ValueSample reference = SampleValues(*logged.type, MaskScalars(logged, varying_indices));
  const ValueSample sample = SampleValues(*block.type, MaskScalars(block, varying_indices));
  const auto differences = MeasureDifferences(reference, sample, tolerance);
  if (!differences.empty()) return FormatDifferences(differences);
  if (std::string difference = DescribeIntegerDifference(reference, sample, tolerance); !difference.empty())
    return difference;
  return ListDifferentFiles(reference, sample).empty() ? "" : "its bytes";
}

}  // namespace

OutputSketch SketchOutput(const Block& block, const std::vector<int>& varying_indices) {
  OutputSketch sketch{std::vector<double>(kSketchSumCount), std::vector<double>(kSketchSumCount)};
  uint64_t index = 0;
  for (const Block& part : ListValueBlocks(block)) AddToSketch(part, varying_indices, index, sketch);
  sketch.checksum += index;
  return sketch;
}

std::string DescribeOutputDifference(const Event& logged, const Block& block, double tolerance,
                                     const std::vector<int>& varying_indices) {
  if (varying_indices == std::vector{MPI_ANY_TAG}) return "";
  if (!block.type || (!logged.sketch && !logged.block.type)) return "its error";
  if (logged.sketch)
    return DescribeSketchDifference(*logged.sketch, SketchOutput(block, varying_indices), tolerance);
  const std::vector<Block> logged_parts = ListValueBlocks(logged.block), parts = ListValueBlocks(block);
  std::string difference = logged_parts.size() == parts.size() ? "" : "its size";
  for (size_t index = 0; index < parts.size() && difference.empty(); ++index)
    difference = DescribeBlockDifference(logged_parts[index], parts[index], tolerance, varying_indices);
  return difference;
}

}  // namespace metacomm::mpi

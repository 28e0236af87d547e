#include "summary/element_statistics.h"

#include <cmath>

#include "base/system/large_buffer.h"
#include "summary/fold/fold_accumulator.h"

namespace metacomm {
namespace {

constexpr uint64_t kReadTaskSize = 4 << 20;
// Besides its row, each takes a few hundred bytes.
constexpr uint64_t kMaxBlockMemberCount = 1 << 16;

template <typename Real>
void ReadMemberBlock(const MemberSource<Real>& source, const SummaryResources& resources,
                     uint64_t first_member, Real* rows, std::span<uint64_t> lengths) {
  const uint64_t read_size = std::max<uint64_t>(source.read_size, 1);
  const uint64_t task_size = (kReadTaskSize - 1) / read_size + 1;
  RunInParallel((lengths.size() - 1) / task_size + 1,
                std::clamp<uint64_t>(resources.memory_limit / read_size, 1, resources.thread_count),
                [&](uint64_t task) {
                  const uint64_t row = task * task_size;
                  source.read_members(first_member + row, std::min(task_size, lengths.size() - row),
                                      rows + row * source.element_count, &lengths[row]);
                });
}

template <typename Real>
FoldArray ViewRow(const Real* row, uint64_t length) {
  const ByteView bytes(reinterpret_cast<const uint8_t*>(row), length * sizeof(Real));
  return {{sizeof(Real) == 4 ? Encoding::kBinary32 : Encoding::kBinary64, sizeof(Real), kNativeByteOrder},
          {},
          ByteSource::FromBytes({nullptr, bytes})};
}

}  // namespace

template <typename Real>
SummaryMaps ComputeElementStatistics(const MemberSource<Real>& source, const SummaryDefinition& definition,
                                     const SummaryResources& resources) {
  const uint64_t element_count = source.element_count;
  SummaryMaps maps(definition, element_count, resources.temporary_directory);
  if (element_count == 0) return maps;
  const uint64_t block_capacity =
      std::clamp<uint64_t>(resources.memory_limit / sizeof(Real) / element_count, 1,
                           std::clamp<uint64_t>(source.member_count, 1, kMaxBlockMemberCount));
  std::optional<OrderStatisticsBuilder<Real>> order_statistics;
  if (definition.HasOrderStatistics())
    order_statistics.emplace(definition, source.member_count, block_capacity, source.weights, resources,
                             maps);
  SummaryDefinition folded_definition = definition;
  folded_definition.probabilities = folded_definition.return_periods = {};
  FoldAccumulator accumulator(folded_definition, {resources.thread_count}, resources.temporary_directory);
  const FoldMember prototype{.is_single_precision = sizeof(Real) == 4, .precision = source.precision};
  const auto describe_member = [&](uint64_t member_index) {
    FoldMember member = prototype;
    member.is_single_precision |= source.has_floats && source.has_floats(member_index);
    return member;
  };
  auto buffer = AllocateLargeBuffer(block_capacity * element_count * sizeof(Real));
  Real* const rows = reinterpret_cast<Real*>(buffer.get());
  if (source.member_count == 0) accumulator.Finish({}, maps);
  for (uint64_t first = 0; first < source.member_count; first += block_capacity) {
    std::vector<uint64_t> lengths(std::min(block_capacity, source.member_count - first));
    ReadMemberBlock(source, resources, first, rows, lengths);
    FoldInputs block;
    for (size_t row = 0; row < lengths.size(); ++row) {
      block.members.emplace_back(describe_member(first + row)).arrays = {
          ViewRow(rows + row * element_count, lengths[row])};
      if (definition.IsWeighted()) block.members[row].weight = source.weights[first + row];
    }
    if (first + lengths.size() < source.member_count) {
      accumulator.AddInputs(std::move(block));
    } else {
      accumulator.Finish(std::move(block), maps);
    }
    if (!order_statistics) continue;
    if (definition.missing_as.kind == MissingAs::Kind::kReplace) {
      RunInParallel(lengths.size(), resources.thread_count, [&](uint64_t row) {
        const auto replacement = static_cast<Real>(
            describe_member(first + row).RoundLikeValues(definition.missing_as.replacement));
        for (Real& value : std::span(rows + row * element_count, element_count))
          value = std::isnan(value) ? replacement : value;
      });
    }
    order_statistics->AddBlock(rows, lengths.size());
  }
  buffer.reset();
  if (order_statistics) order_statistics->Finish();
  return maps;
}

template SummaryMaps ComputeElementStatistics(const MemberSource<float>&, const SummaryDefinition&,
                                              const SummaryResources&);
template SummaryMaps ComputeElementStatistics(const MemberSource<double>&, const SummaryDefinition&,
                                              const SummaryResources&);

}  // namespace metacomm

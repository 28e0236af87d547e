#include "summary/fold/member_list.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace metacomm {
namespace {

// More are rarely smaller than their aggregate, and the attempt would slow every fold.
constexpr size_t kMaxListedMemberCount = 32;

}  // namespace

std::optional<Bytes> EncodeMemberList(const MemberBlock& block, size_t max_size) {
  const auto get_values = [&](size_t index) {
    return block.GetRow(index).first(block.members()[index].own_count);
  };
  if (block.members().size() > kMaxListedMemberCount) return std::nullopt;
  size_t change_count = 0;
  for (size_t index = 0; index < block.members().size(); ++index) {
    const std::span<const double> values = get_values(index);
    for (size_t cell = 1; cell < values.size(); ++cell)
      change_count += std::islessgreater(values[cell], values[cell - 1]) ? 1 : 0;
    // A value that differs from its neighbour takes about a byte or more.
    if (change_count > max_size) return std::nullopt;
  }
  PlaneWriter writer;
  writer.WriteVarint(block.members().size());
  for (size_t index = 0; index < block.members().size(); ++index) {
    const MemberParameters& parameters = *block.members()[index].parameters;
    writer.WriteVarint(block.members()[index].own_count);
    writer.WriteFixed(std::bit_cast<uint64_t>(parameters.weight));
    writer.WriteFixed(std::bit_cast<uint64_t>(parameters.replacement));
    for (const double threshold : parameters.thresholds)
      writer.WriteFixed(std::bit_cast<uint64_t>(threshold));
    writer.WritePlane(get_values(index), PlaneContents::kNumbers);
  }
  Bytes encoded = writer.Finish();
  return encoded.size() <= max_size ? std::optional(std::move(encoded)) : std::nullopt;
}

void DecodeMemberList(ByteView encoded, size_t width, size_t threshold_count,
                      const std::function<void(MemberParameters, std::span<const double>)>& add_member) {
  PlaneReader reader(encoded);
  const auto read_number = [&] { return std::bit_cast<double>(reader.ReadFixed<uint64_t>()); };
  for (uint64_t count = reader.ReadVarint(MemberBlock::kMaxMemberCount); count > 0; --count) {
    Plane values(reader.ReadVarint(width));
    MemberParameters parameters{read_number()};
    parameters.replacement = read_number();
    while (parameters.thresholds.size() < threshold_count) parameters.thresholds.push_back(read_number());
    reader.ReadPlane(PlaneContents::kNumbers, values);
    add_member(std::move(parameters), values);
  }
}

}  // namespace metacomm

#include "summary/fold/member_list.h"

#include <algorithm>
#include <bit>
#include <cfloat>
#include <utility>

namespace metacomm {
namespace {

bool IsSingleValue(double value) {
  return !std::isfinite(value) || (std::abs(value) <= FLT_MAX && static_cast<float>(value) == value);
}

// Neighbouring cells have similar values. Each word is the difference of their bits, with its sign last.
template <typename Real, typename Bits>
void AppendDifferences(std::span<const double> values, std::vector<uint64_t>& words) {
  Bits previous = 0;
  for (const double value : values) {
    const auto bits = std::bit_cast<Bits>(static_cast<Real>(std::isnan(value) ? NAN : value));
    const Bits difference = bits - std::exchange(previous, bits);
    words.push_back(static_cast<Bits>(difference << 1) ^ (0 - (difference >> (8 * sizeof(Bits) - 1))));
  }
}

template <typename Real, typename Bits>
void AccumulateDifferences(std::span<const uint64_t> words, Plane& values) {
  Bits bits = 0;
  for (const uint64_t word : words) {
    bits += static_cast<Bits>(word >> 1 ^ (0 - (word & 1)));
    values.push_back(std::bit_cast<Real>(bits));
  }
}

}  // namespace

std::optional<Bytes> EncodeMemberList(const MemberBlock& block, size_t max_size) {
  const auto get_values = [&](size_t index) {
    return block.GetRow(index).first(block.members()[index].own_count);
  };
  bool is_single = true;
  size_t change_count = 0;
  for (size_t index = 0; index < block.members().size(); ++index) {
    const std::span<const double> values = get_values(index);
    for (size_t cell = 1; cell < values.size(); ++cell)
      change_count += std::islessgreater(values[cell], values[cell - 1]) ? 1 : 0;
    // A value that differs from its neighbour takes a byte or more.
    if (change_count > max_size) return std::nullopt;
    is_single = is_single && std::ranges::all_of(values, IsSingleValue);
  }
  ByteWriter writer;
  writer.WriteVarint(block.members().size());
  writer.WriteVarint(is_single ? 1 : 0);
  std::vector<uint64_t> words;
  for (size_t index = 0; index < block.members().size(); ++index) {
    const MemberParameters& parameters = *block.members()[index].parameters;
    writer.WriteVarint(block.members()[index].own_count);
    writer.WriteFixed(std::bit_cast<uint64_t>(parameters.weight));
    writer.WriteFixed(std::bit_cast<uint64_t>(parameters.replacement));
    for (const double threshold : parameters.thresholds)
      writer.WriteFixed(std::bit_cast<uint64_t>(threshold));
    (is_single ? AppendDifferences<float, uint32_t> : AppendDifferences<double, uint64_t>)(get_values(index),
                                                                                           words);
  }
  WriteWords(words, writer);
  Bytes encoded = CompressBlock(writer.bytes());
  return encoded.size() <= max_size ? std::optional(std::move(encoded)) : std::nullopt;
}

void DecodeMemberList(ByteView encoded, size_t width, size_t threshold_count,
                      const std::function<void(MemberParameters, std::span<const double>)>& add_member) {
  const Bytes bytes = DecompressBlock(encoded);
  ByteReader reader(bytes);
  const auto read_number = [&] { return std::bit_cast<double>(reader.ReadFixed<uint64_t>()); };
  std::vector<std::pair<size_t, MemberParameters>> members(reader.ReadVarint(MemberBlock::kMaxMemberCount));
  const bool is_single = reader.ReadVarint(1) == 1;
  size_t total_count = 0;
  for (auto& [own_count, parameters] : members) {
    total_count += own_count = reader.ReadVarint(width);
    parameters.weight = read_number();
    parameters.replacement = read_number();
    while (parameters.thresholds.size() < threshold_count) parameters.thresholds.push_back(read_number());
  }
  std::vector<uint64_t> words(total_count);
  ReadWords(reader, words);
  std::span<const uint64_t> remaining_words = words;
  Plane values;
  for (auto& [own_count, parameters] : members) {
    values.clear();
    (is_single ? AccumulateDifferences<float, uint32_t>
               : AccumulateDifferences<double, uint64_t>)(remaining_words.first(own_count), values);
    remaining_words = remaining_words.subspan(own_count);
    add_member(std::move(parameters), values);
  }
}

}  // namespace metacomm

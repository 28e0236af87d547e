// In the remainder, a number and the spaces before it become a marker and the index of its array. The
// description has each array's usual field format; a field with another one carries it after the index.
#include "codec/transform/numeric_text.h"

#include <algorithm>
#include <bit>

#include "codec/array/value_mapping.h"

namespace metacomm {
namespace {

constexpr uint8_t kUsualMarker = 1, kUnusualMarker = 2;
constexpr uint8_t kNoGroup = SplitContent::kMaxArrayCount;
constexpr ScalarFormat kValueFormat{Encoding::kBinary64, 8, ByteOrder::kLittle};

struct FieldFormat {
  static constexpr size_t kMaxPadding = 127;

  NumberStyle style;
  bool is_aligned = false;
  uint8_t padding = 0;  // The field's width if it is aligned, otherwise the number of spaces.

  size_t CountSpaces(size_t number_size) const {
    return is_aligned ? padding - std::min<size_t>(padding, number_size) : padding;
  }
  void Write(ByteWriter& writer) const {
    WriteNumberStyle(style, writer);
    writer.WriteVarint(2 * padding + is_aligned);
  }
  static FieldFormat Read(ByteReader& reader) {
    const NumberStyle style = ReadNumberStyle(reader);
    const uint64_t code = reader.ReadVarint(2 * kMaxPadding + 1);
    return {style, code % 2 != 0, static_cast<uint8_t>(code / 2)};
  }
};

FieldFormat ChooseUsualFormat(const NumberGroup& group, const std::vector<NumberToken>& tokens) {
  std::array<size_t, FieldFormat::kMaxPadding + 1> space_counts{}, width_counts{};
  for (const uint32_t index : group.token_indices) {
    ++space_counts[tokens[index].space_count];
    ++width_counts[tokens[index].space_count + tokens[index].number.size];
  }
  const size_t spaces = std::ranges::max_element(space_counts) - space_counts.begin();
  const size_t width = std::ranges::max_element(width_counts) - width_counts.begin();
  const bool is_aligned = width_counts[width] + (spaces > 1) > space_counts[spaces];
  return {group.style, is_aligned, static_cast<uint8_t>(is_aligned ? width : spaces)};
}

}  // namespace

SplitContent SplitText(ByteView text, NumberGrouper& grouper) {
  std::vector<NumberToken> tokens = FindNumbers(AsText(text));
  const std::vector<NumberGroup> groups = grouper.GroupNumbers(AsText(text), tokens);
  SplitContent split;
  ByteWriter description, remainder;
  std::vector<FieldFormat> formats;
  Bytes group_indices(tokens.size(), kNoGroup);
  for (const NumberGroup& group : groups) {
    for (const uint32_t index : group.token_indices) group_indices[index] = formats.size();
    formats.emplace_back(ChooseUsualFormat(group, tokens)).Write(description);
    split.arrays.push_back(
        {group.key, kValueFormat, group.row_length, Bytes(8 * group.token_indices.size())});
  }
  std::vector<size_t> sizes(groups.size());
  size_t position = 0;
  NumberBuffer buffer;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const NumberToken& token = tokens[index];
    const uint8_t group_index = group_indices[index];
    if (group_index == kNoGroup) continue;
    const FieldFormat& usual = formats[group_index];
    const auto is_printed = [&](NumberStyle style) {
      return PrintNumber(token.number.value, style, buffer) ==
             AsText(text.subspan(token.offset, token.number.size));
    };
    const bool has_usual_style = is_printed(usual.style);
    if (!has_usual_style && !is_printed(token.number.style)) continue;
    const bool is_usual = has_usual_style && usual.CountSpaces(token.number.size) == token.space_count;
    remainder.WriteRaw(text.first(token.offset - token.space_count).subspan(position));
    remainder.bytes().push_back(is_usual ? kUsualMarker : kUnusualMarker);
    remainder.bytes().push_back(group_index);
    if (!is_usual) {
      const bool is_aligned = token.space_count > 1;
      FieldFormat{has_usual_style ? usual.style : token.number.style, is_aligned,
                  static_cast<uint8_t>(token.space_count + (is_aligned ? token.number.size : 0))}
          .Write(remainder);
    }
    StoreWord(std::bit_cast<uint64_t>(token.number.value), 8, kValueFormat.byte_order,
              &split.arrays[group_index].packed[sizes[group_index]]);
    sizes[group_index] += 8;
    position = token.offset + token.number.size;
  }
  remainder.WriteRaw(text.subspan(position));
  for (size_t index = 0; index < sizes.size(); ++index) split.arrays[index].packed.resize(sizes[index]);
  split.description = description.TakeBytes();
  split.remainder = remainder.TakeBytes();
  return split;
}

Bytes JoinText(const SplitContent& split, size_t max_size) {
  ByteReader description(split.description);
  std::vector<FieldFormat> formats;
  std::vector<ByteReader> values;
  for (const SplitContent::Array& array : split.arrays) {
    formats.push_back(FieldFormat::Read(description));
    values.emplace_back(array.packed);
  }
  Bytes text;
  NumberBuffer buffer;
  for (ByteReader reader(split.remainder); !reader.remaining().empty();) {
    const ByteView rest = reader.remaining();
    const ByteView literal = reader.ReadRaw(std::ranges::find_if_not(rest, IsTextByte) - rest.begin());
    text.insert(text.end(), literal.begin(), literal.end());
    if (literal.size() == rest.size()) break;
    const ByteView marker = reader.ReadRaw(2);
    if (marker[1] >= formats.size() || text.size() > max_size)
      throw Error(ErrorCode::kProtocol, "malformed frame: a text has an unknown array or exceeds its size");
    const FieldFormat format = marker[0] == kUsualMarker ? formats[marker[1]] : FieldFormat::Read(reader);
    const uint64_t bits = LoadWord(values[marker[1]].ReadRaw(8).data(), 8, kValueFormat.byte_order);
    const std::string_view number = PrintNumber(std::bit_cast<double>(bits), format.style, buffer);
    text.insert(text.end(), format.CountSpaces(number.size()), ' ');
    text.insert(text.end(), number.begin(), number.end());
  }
  return text;
}

}  // namespace metacomm

#include "codec/transform/number_groups.h"

#include <algorithm>
#include <cmath>

#include "codec/array/numerics.h"
#include "codec/transform/split_content.h"

namespace metacomm {
namespace {

constexpr size_t kMaxTokenCount = 600000;
constexpr size_t kMinColumnLength = 32;
constexpr size_t kMinGroupSize = 4;
constexpr size_t kMaxTableColumnCount = 128;
constexpr size_t kMaxRememberedShapeCount = 64;

// Keys: a column is column_count << 16 | column_index; a grid has kGridColumn; the others have no column
// count.
constexpr uint64_t kGridColumn = 0xffff;
constexpr uint64_t kMixedKey = 0xffff;

using TokenIndices = std::vector<uint32_t>;

bool IsDigit(char character) { return character >= '0' && character <= '9'; }

// A colon after a digit is part of a time.
bool IsDelimiter(std::string_view text, size_t position) {
  static constexpr auto kTable = [] {
    std::array<bool, 256> table{};
    for (const uint8_t character : std::string_view(" \t\r\n,;=()[]{}<>|\"")) table[character] = true;
    return table;
  }();
  return position == text.size() || kTable[static_cast<uint8_t>(text[position])] ||
         (text[position] == ':' && (position == 0 || !IsDigit(text[position - 1])));
}

// Fixed-width fields may leave no room for a space before a minus sign.
bool IsWholeField(std::string_view text, size_t position, const ScannedNumber& number) {
  const size_t end = position + number.size;
  return IsDelimiter(text, end) || (text[end] == '-' && number.style.precision != 0);
}

float GetLogDistance(double left, double right) {
  return std::max(ApproximateLog2(left - right) - ApproximateLog2(std::abs(left) + std::abs(right)), -12.0F);
}

// In a grid, a value is about as near to the one on its left as to the one above.
bool IsGrid(const std::vector<NumberToken>& tokens, const TokenIndices& indices, size_t row_length) {
  float excess = 0;
  for (size_t index = row_length; index < indices.size(); index += indices.size() / 1024 | 1) {
    const double value = tokens[indices[index]].number.value;
    if (value == 0) continue;
    const float left_distance = GetLogDistance(value, tokens[indices[index - 1]].number.value);
    const float upper_distance = GetLogDistance(value, tokens[indices[index - row_length]].number.value);
    excess += std::max(left_distance - upper_distance, 0.0F) - 1.75F;
  }
  return row_length >= 4 && excess <= 0;
}

// Returns the number of tokens in the last line, since a first line is often a header.
size_t MeasureRow(const std::vector<NumberToken>& tokens, const TokenIndices& indices) {
  size_t start = indices.size() - 1;
  while (start > 0 && tokens[indices[start - 1]].column_index < tokens[indices[start]].column_index) --start;
  return indices.size() - start;
}

class StyleChooser {
 public:
  StyleChooser(std::string_view text, std::vector<NumberToken>& tokens) : text_(text), tokens_(tokens) {}

  // Sets the style. Returns the fraction of a sample that it prints.
  double ChooseStyle(NumberGroup& group) {
    const TokenIndices& indices = group.token_indices;
    NumberStyle majority, floating;
    size_t lead = 0;
    uint8_t digit_count = 0, decimal_count = 0;
    for (const uint32_t index : indices) {
      const ScannedNumber& number = tokens_[index].number;
      digit_count = std::max(digit_count, number.digit_count);
      if (number.style.notation > Notation::kTrimmed) {
        floating = number.style;
      } else {
        decimal_count = std::max(decimal_count, number.style.precision);
      }
      // Zero looks the same in the Fortran and the scientific notation.
      if (number.value == 0 && lead != 0) continue;
      if (lead == 0) majority = number.style;
      lead = number.style == majority ? lead + (number.value != 0) : lead - 1;
    }
    const auto make_style = [&](Notation notation, uint8_t precision) {
      return NumberStyle{notation, std::min(precision, NumberStyle::kMaxPrecision),
                         floating.exponent_character, floating.exponent_digit_count};
    };
    const size_t step = indices.size() / 32 | 1;
    const size_t sample_size = (indices.size() + step - 1) / step;
    size_t best_count = 0;
    for (const NumberStyle style :
         {majority, make_style(Notation::kGeneral, std::max<uint8_t>(digit_count, 6)),
          make_style(Notation::kGeneral, digit_count), make_style(Notation::kShortest, 0),
          make_style(Notation::kTrimmed, decimal_count)}) {
      size_t count = 0;
      for (size_t index = 0; index < indices.size(); index += step)
        count += IsPrinted(tokens_[indices[index]], tokens_[indices[index]].number.value, style);
      if (count > best_count) group.style = style;
      best_count = std::max(best_count, count);
      if (best_count == sample_size) break;
    }
    if (digit_count >= 8 && digit_count <= 16) TryRestoreFloats(group);
    return static_cast<double>(best_count) / static_cast<double>(sample_size);
  }

 private:
  bool IsPrinted(const NumberToken& token, double value, NumberStyle style) const {
    NumberBuffer buffer;
    return PrintNumber(value, style, buffer) == text_.substr(token.offset, token.number.size);
  }

  void TryRestoreFloats(NumberGroup& group) {
    NumberStyle style = group.style;
    if (style.notation == Notation::kShortest) style.notation = Notation::kShortestFloat;
    for (const uint32_t index : group.token_indices) {
      const NumberToken& token = tokens_[index];
      if (std::abs(token.number.value) > FLT_MAX) return;
      const auto value = static_cast<float>(token.number.value);
      if (value != token.number.value && !IsPrinted(token, value, style) &&
          !IsPrinted(token, value, token.number.style))
        return;
    }
    group.style = style;
    for (const uint32_t index : group.token_indices)
      tokens_[index].number.value = static_cast<float>(tokens_[index].number.value);
  }

  std::string_view text_;
  std::vector<NumberToken>& tokens_;
};

}  // namespace

std::vector<NumberToken> FindNumbers(std::string_view text) {
  std::vector<NumberToken> tokens;
  for (size_t position = 0; position < text.size() && tokens.size() < kMaxTokenCount; ++position) {
    const size_t first_index = tokens.size();
    size_t column_count = 0, space_count = 0;
    while (position < text.size() && text[position] != '\n') {
      if (IsDelimiter(text, position)) {
        space_count = text[position] == ' ' ? std::min<size_t>(space_count + 1, 64) : 0;
        column_count += text.substr(position++, 2) == ",,";
        continue;
      }
      if (const auto number = ScanNumber(text.substr(position));
          number && IsWholeField(text, position, *number) && tokens.size() < kMaxTokenCount) {
        tokens.push_back(
            {.number = *number,
             .offset = static_cast<uint32_t>(position),
             .column_index = static_cast<uint16_t>(std::min<size_t>(column_count, kGridColumn - 1)),
             .space_count = static_cast<uint8_t>(space_count)});
        position += number->size;
      } else {
        while (!IsDelimiter(text, position)) ++position;
      }
      ++column_count;
      space_count = 0;
    }
    for (size_t index = first_index; index < tokens.size(); ++index)
      tokens[index].column_count = static_cast<uint16_t>(std::min<size_t>(column_count, kGridColumn));
  }
  return tokens;
}

std::vector<NumberGroup> NumberGrouper::GroupNumbers(std::string_view text,
                                                     std::vector<NumberToken>& tokens) {
  std::map<uint16_t, TokenIndices> shapes;
  TokenIndices* shape = nullptr;
  for (uint32_t index = 0; index < tokens.size(); ++index) {
    if (index == 0 || tokens[index].column_count != tokens[index - 1].column_count)
      shape = &shapes[tokens[index].column_count];
    shape->push_back(index);
  }
  if (is_grid_.size() > kMaxRememberedShapeCount) is_grid_.clear();
  std::vector<NumberGroup> groups;
  NumberGroup others{.key = kMixedKey};
  const auto add_group = [&](uint64_t key, size_t row_length, TokenIndices& indices) {
    if (indices.size() >= kMinColumnLength && groups.size() < SplitContent::kMaxArrayCount - 32) {
      groups.push_back({.key = key, .row_length = row_length, .token_indices = std::move(indices)});
    } else {
      others.token_indices.insert(others.token_indices.end(), indices.begin(), indices.end());
    }
  };
  for (auto& [column_count, indices] : shapes) {
    const uint64_t key = uint64_t{column_count} << 16;
    const size_t row_length = MeasureRow(tokens, indices);
    if (!is_grid_.contains(column_count))
      is_grid_[column_count] = column_count > kMaxTableColumnCount || IsGrid(tokens, indices, row_length);
    if (is_grid_[column_count]) {
      // Short lines are probably wrapped rows.
      add_group(key | kGridColumn, row_length > 20 ? row_length : 0, indices);
      continue;
    }
    std::vector<TokenIndices> columns(column_count);
    for (const uint32_t index : indices) columns[tokens[index].column_index].push_back(index);
    for (size_t column = 0; column < columns.size(); ++column) add_group(key | column, 0, columns[column]);
  }
  StyleChooser chooser(text, tokens);
  for (NumberGroup& group : groups) chooser.ChooseStyle(group);
  if (others.token_indices.size() < kMinGroupSize) return groups;

  // The other numbers share one notation with a variable number of digits, or are grouped by their style.
  std::ranges::sort(others.token_indices);
  if (chooser.ChooseStyle(others) > 0.9 && others.style.notation >= Notation::kGeneral) {
    groups.push_back(std::move(others));
    return groups;
  }
  std::map<uint64_t, TokenIndices> styles;
  for (const uint32_t index : others.token_indices) {
    const NumberStyle style = tokens[index].number.style;
    styles[2 * style.precision + (style.notation > Notation::kTrimmed)].push_back(index);
  }
  for (auto& [key, indices] : styles) {
    if (indices.size() < kMinGroupSize || groups.size() == SplitContent::kMaxArrayCount) continue;
    chooser.ChooseStyle(groups.emplace_back(NumberGroup{.key = key, .token_indices = std::move(indices)}));
  }
  return groups;
}

}  // namespace metacomm

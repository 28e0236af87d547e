// Encoder only: finds the numbers in a text, and groups those that form a column or a grid.
#pragma once

#include <map>

#include "codec/transform/number_style.h"

namespace metacomm {

struct NumberToken {
  ScannedNumber number;
  uint32_t offset = 0;
  uint16_t column_index = 0;
  uint16_t column_count = 0;  // The fields of its line, whether numeric or not.
  uint8_t space_count = 0;    // Before it.
};

struct NumberGroup {
  uint64_t key = 0;  // Equal for the corresponding groups of similar texts.
  size_t row_length = 0;
  NumberStyle style;  // The most frequent one.
  std::vector<uint32_t> token_indices;
};

// Returns at most 600,000 tokens.
std::vector<NumberToken> FindNumbers(std::string_view text);

// One object serves a series of similar texts.
class NumberGrouper {
 public:
  // Returns at most SplitContent::kMaxArrayCount groups, which need not cover every token. If a group was
  // printed from binary32 values, restores those in `tokens`.
  std::vector<NumberGroup> GroupNumbers(std::string_view text, std::vector<NumberToken>& tokens);

 private:
  // By column count: whether such lines are the rows of a grid. A change would discard the arrays' history.
  std::map<uint16_t, bool> is_grid_;
};

}  // namespace metacomm

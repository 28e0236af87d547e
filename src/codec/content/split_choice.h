// Encoder only: decides whether a series of contents is split into arrays of numbers, or coded as bytes.
// Classes, and numbers at varying positions, are cheaper as bytes.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace metacomm {

class SplitChoice {
 public:
  bool is_split() const { return is_split_; }
  // `content` is not empty, and has just been coded in `bit_count` bits.
  void AddContent(ByteView content, size_t bit_count);

 private:
  void Decide(size_t content_size);

  bool is_split_ = true;
  uint64_t content_count_ = 0, decision_content_count_ = 3;
  double max_byte_cost_ = 0;  // From the last cost of the split.
  double excess_ = 0;         // The sum of the relative costs above that, since the split was left.
  // Samples lack the history of the real model, so their cost may be this many times as high.
  double estimate_tolerance_ = 1.2;
  // Of the last contents before the next decision.
  std::vector<Bytes> samples_;
  std::vector<double> costs_;
};

}  // namespace metacomm

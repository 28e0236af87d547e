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
  void Decide();

  bool is_split_ = true;
  uint64_t content_count_ = 0, decision_content_count_ = 3;
  double split_cost_ = 0;  // Bits per byte, when it was last measured.
  // The estimate that led to coding bytes, and the real cost over it. Samples lack the real model's history.
  double estimate_ = 0, estimate_factor_ = 0.8;
  // Of the last contents before the next decision.
  std::vector<Bytes> samples_;
  std::vector<double> costs_;
};

}  // namespace metacomm

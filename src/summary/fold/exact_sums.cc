#include "summary/fold/exact_sums.h"

#include <algorithm>

namespace metacomm {
namespace {

constexpr double kDigitBase = 0x1p40;
// Each adds at most kDigitBase to a digit, and Normalize needs two more of a double's 53 bits.
constexpr size_t kMaxAdditionCount = 1 << 10;
// Beyond those of the product of three doubles.
constexpr int kMaxDigitIndex = 128;

// For magnitudes below 2^51.
Lanes RoundLanes(Lanes values) { return (values + 0x1.8p52) - 0x1.8p52; }

bool IsZeroPlane(const Plane& plane) {
  return std::ranges::all_of(plane, [](double digit) { return digit == 0; });
}

}  // namespace

Plane& ExactSums::GetDigitPlane(int digit_index) {
  if (digits_.empty()) first_digit_index_ = digit_index;
  for (; first_digit_index_ > digit_index; --first_digit_index_) digits_.emplace_front(width_);
  while (first_digit_index_ + std::ssize(digits_) <= digit_index) digits_.emplace_back(width_);
  return digits_[digit_index - first_digit_index_];
}

void ExactSums::CountAdditions(size_t count) {
  addition_count_ += count;
  if (addition_count_ >= kMaxAdditionCount) Normalize();
}

std::vector<ExactSums::Level> ExactSums::PrepareLevels(TermRange range, int digit_offset) {
  const auto get_digit_index = [](int exponent) {
    return static_cast<int>(std::floor(1.0 * exponent / kDigitBits));
  };
  const int top_index = get_digit_index(range.top - 1);
  const int bottom_index = std::min(get_digit_index(range.lowest), top_index - 1);
  std::vector<Level> levels;
  for (int index = top_index; index >= bottom_index; --index) {
    levels.push_back({GetDigitPlane(index + digit_offset).data(), std::ldexp(0x1.8p52, kDigitBits * index),
                      std::ldexp(1, -kDigitBits * index)});
  }
  METACOMM_CHECK(levels.size() <= kMaxLevelCount);
  return levels;
}

void ExactSums::Merge(const ExactSums& other, CellMapping mapping) {
  int digit_index = other.first_digit_index_;
  for (const Plane& source : other.digits_) {
    Plane& digits = GetDigitPlane(digit_index++);
    for (size_t index = 0; index < width_; ++index) digits[index] += source[mapping.GetSourceIndex(index)];
  }
  CountAdditions(1);
}

void ExactSums::Normalize() {
  if (std::exchange(addition_count_, 0) == 0) return;
  Plane carries(width_);
  digits_.emplace_back(width_);
  for (Plane& digits : digits_) {
    for (size_t index = 0; index < width_; index += kLaneCount) {
      const Lanes sum = LoadLanes(&digits[index]) + LoadLanes(&carries[index]);
      const Lanes carry = RoundLanes((sum + 0.5) * (1 / kDigitBase));
      StoreLanes(&digits[index], sum - carry * kDigitBase);
      StoreLanes(&carries[index], carry);
    }
  }
  while (!digits_.empty() && IsZeroPlane(digits_.back())) digits_.pop_back();
  for (; !digits_.empty() && IsZeroPlane(digits_.front()); ++first_digit_index_) digits_.pop_front();
  if (digits_.empty()) first_digit_index_ = 0;
}

WideFloat ExactSums::GetSum(size_t index) const {
  constexpr size_t kReadDigitCount = 4;
  size_t end = digits_.size();
  while (end > 0 && digits_[end - 1][index] == 0) --end;
  WideFloat sum;
  for (size_t digit = end - std::min(end, kReadDigitCount); digit < end; ++digit)
    sum = WideFloat{sum.high / kDigitBase, sum.low / kDigitBase} + WideFloat{digits_[digit][index]};
  sum.exponent = end == 0 ? 0 : kDigitBits * (first_digit_index_ + static_cast<int>(end) - 1);
  return sum;
}

// The digits do not overlap, so only a tie in the first inexact addition depends on the later ones.
double ExactSums::GetRoundedSum(size_t index) const {
  size_t end = digits_.size();
  while (end > 0 && digits_[end - 1][index] == 0) --end;
  WideFloat sum;
  size_t digit = end;
  for (double unit = 1; digit > 0 && sum.low == 0; unit /= kDigitBase)
    sum = WideFloat::FromSum(sum.high, digits_[--digit][index] * unit, 0);
  while (digit > 0 && digits_[digit - 1][index] == 0) --digit;
  if (digit > 0 && (digits_[digit - 1][index] < 0) == (sum.low < 0)) {
    const double neighbor = sum.high + 2 * sum.low;
    if (neighbor - sum.high == 2 * sum.low) sum.high = neighbor;
  }
  return std::ldexp(sum.high, kDigitBits * (first_digit_index_ + static_cast<int>(end) - 1));
}

void ExactSums::Write(PlaneWriter& writer) const {
  writer.WriteVarint(first_digit_index_ + kMaxDigitIndex);
  writer.WriteVarint(digits_.size());
  for (const Plane& digits : digits_) writer.WritePlane(digits, PlaneContents::kCounts);
}

void ExactSums::Read(PlaneReader& reader) {
  constexpr uint64_t kMaxDigitCount = 2 * uint64_t{kMaxDigitIndex};
  first_digit_index_ = static_cast<int>(reader.ReadVarint(kMaxDigitCount)) - kMaxDigitIndex;
  digits_.assign(reader.ReadVarint(kMaxDigitCount), Plane(width_));
  for (Plane& digits : digits_) reader.ReadPlane(PlaneContents::kCounts, digits);
}

}  // namespace metacomm

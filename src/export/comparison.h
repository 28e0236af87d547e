// The syntax and the meaning of a condition such as "nse>=0.6" (docs/results.md).
#pragma once

#include <compare>
#include <optional>
#include <string>

#include "datatype/type.h"
#include "table/input/member_table.h"

namespace metacomm {

// One number of a result. A long double holds both 64-bit integers and doubles exactly.
struct FieldNumber {
  long double value = 0;    // A float has the value of its exported decimal.
  bool is_missing = false;  // `value` is the field's marker.
  bool is_single_precision = false;
};

std::optional<long double> ParseIntegerOrDouble(std::string_view text);

// `bytes` is one packed number of `format`.
long double ReadComparedValue(ScalarFormat format, const uint8_t* bytes);

class Comparison {
 public:
  Comparison() = default;
  // Throws kInvalidArgument.
  explicit Comparison(std::string_view text);

  const std::string& text() const { return text_; }
  const std::string& name() const { return name_; }

  // Both throw kInvalidArgument if the operand cannot be compared with that.
  void CheckColumn(const MemberTable& table, size_t column_index) const;
  void CheckNumber() const;

  bool AcceptsCell(const MemberTable& table, uint64_t row_index, size_t column_index) const;
  // A missing value has no order, but equals its marker. `precision` is that of a field of doubles, or 0.
  bool AcceptsNumber(const FieldNumber& number, double precision) const;

 private:
  bool IsEquality() const { return operator_.find_first_of("<>") != 0; }
  bool AcceptsOrder(std::partial_ordering order) const;

  std::string text_, name_, operator_, operand_;
  std::optional<long double> number_;
};

}  // namespace metacomm

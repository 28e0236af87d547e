#include "export/comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <ranges>

#include "datatype/precision.h"
#include "datatype/scalar.h"
#include "table/input/text.h"

namespace metacomm {

std::optional<long double> ParseIntegerOrDouble(std::string_view text) {
  if (const auto value = ParseNumber<int64_t>(text)) return *value;
  if (const auto value = ParseNumber<uint64_t>(text)) return *value;
  return ParseNumber<double>(text);
}

long double ReadComparedValue(ScalarFormat format, const uint8_t* bytes) {
  const bool is_single_precision = format.is_float() && format.size == sizeof(float);
  if (const auto value = ReadDouble(format, bytes); value && !is_single_precision) return *value;
  std::string text;
  AppendScalarText(format, bytes, text);
  // Widened, 0.7F would be less than an operand of 0.7.
  return is_single_precision ? ParseNumber<double>(text).value_or(NAN)
                             : ParseNumber<long double>(text).value_or(NAN);
}

Comparison::Comparison(std::string_view text) : text_(text) {
  const size_t begin = text.find_first_of("<>=!");
  const size_t end = text.find_first_not_of("<>=!", begin);
  if (end != std::string_view::npos) operator_ = text.substr(begin, end - begin);
  constexpr std::string_view kOperators[] = {"<", "<=", ">", ">=", "=", "==", "!="};
  if (begin == 0 || std::ranges::count(kOperators, operator_) == 0) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--where: '{}' is not a comparison such as 'nse>=0.6'", text));
  }
  name_ = TrimWhitespace(text.substr(0, begin));
  operand_ = TrimWhitespace(text.substr(end));
  number_ = ParseIntegerOrDouble(operand_);
}

void Comparison::CheckNumber() const {
  if (number_) return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("--where '{}': '{}' is not a number", text_, operand_));
}

void Comparison::CheckColumn(const MemberTable& table, size_t column_index) const {
  if (!IsEquality()) CheckNumber();
  const bool is_quoted = operand_.size() >= 2 && operand_.front() == operand_.back() &&
                         (operand_.front() == '\'' || operand_.front() == '"');
  const auto has_operand = [&](uint64_t row) { return table.GetCell(row, column_index) == operand_; };
  if (is_quoted && std::ranges::none_of(std::views::iota(uint64_t{0}, table.row_count()), has_operand)) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--where {}: quotes are part of the text, and no cell has them; write {}{}{}",
                            QuoteText(text_), name_, operator_, operand_.substr(1, operand_.size() - 2)));
  }
  if (table.IsTextColumn(column_index) && IsEquality()) return;
  for (uint64_t row = 0; row < table.row_count(); ++row) {
    if (ParseIntegerOrDouble(table.GetCell(row, column_index)).has_value() == number_.has_value()) return;
  }
  throw Error(ErrorCode::kInvalidArgument, fmt::format("--where '{}': the column has {}, such as '{}'", text_,
                                                       number_ ? "no numbers, only text" : "only numbers",
                                                       table.GetCell(0, column_index)));
}

bool Comparison::AcceptsCell(const MemberTable& table, uint64_t row_index, size_t column_index) const {
  const std::string_view cell = table.GetCell(row_index, column_index);
  const bool is_text = table.IsTextColumn(column_index) && IsEquality();
  if (const auto value = number_ && !is_text ? ParseIntegerOrDouble(cell) : std::nullopt)
    return AcceptsOrder(*value <=> *number_);
  return AcceptsOrder(cell == operand_ ? std::partial_ordering::equivalent
                                       : std::partial_ordering::unordered);
}

bool Comparison::AcceptsNumber(const FieldNumber& number, double precision) const {
  long double operand = number_.value();
  long double value = number.is_missing && !IsEquality() ? NAN : number.value;
  // A number that no double holds was not rounded to one, so neither is the operand.
  if (std::isfinite(number.value) && static_cast<double>(number.value) != number.value)
    operand = ParseNumber<long double>(operand_).value_or(operand);
  if (precision > 0) operand = MatchRoundedValue(static_cast<double>(operand), precision);
  if (number.is_single_precision && std::abs(operand) <= FLT_MAX) {
    operand = static_cast<float>(operand);
    value = static_cast<float>(value);
  }
  const bool is_nan_match = IsEquality() && std::isnan(value) && std::isnan(operand);
  return AcceptsOrder(is_nan_match ? std::partial_ordering::equivalent : value <=> operand);
}

bool Comparison::AcceptsOrder(std::partial_ordering order) const {
  if (operator_ == "!=") return !std::is_eq(order);
  if (std::is_eq(order)) return operator_.back() == '=';
  return operator_.front() == '<' ? std::is_lt(order) : operator_.front() == '>' && std::is_gt(order);
}

}  // namespace metacomm

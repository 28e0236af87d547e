#include "table/input/parser/summary_rows.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "table/input/number_text.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr size_t kStatisticCount = 10;

bool IsLetter(unsigned char byte) { return std::isalpha(byte) != 0 || byte >= 0x80; }

// The value of one unit in the last digit of `number`.
double GetPrintedUnit(std::string_view number) {
  const std::string_view mantissa = number.substr(0, number.find_first_of("eE"));
  const size_t point = mantissa.find('.');
  const double exponent =
      mantissa.size() < number.size() ? ParseNumber<int>(number.substr(mantissa.size() + 1)).value_or(0) : 0;
  return std::pow(10.0, exponent - (point == std::string_view::npos ? 0 : mantissa.size() - point - 1));
}

// Whether `number` has at most two significant digits, as the multiplier 1.0 has.
bool IsRoundNumber(std::string_view number) {
  const std::string_view mantissa = number.substr(0, number.find_first_of("eE"));
  const size_t first = mantissa.find_first_of("123456789");
  if (first == std::string_view::npos) return true;
  const std::string_view digits = mantissa.substr(first, mantissa.find_last_of("123456789") - first + 1);
  return digits.size() - std::ranges::count(digits, '.') <= 2;
}

// Whether `values` and then `next` increase by one, as row numbers do.
bool IsCounter(const std::vector<double>& values, double next) {
  return next == values.back() + 1 && std::ranges::adjacent_find(values, [](double left, double right) {
                                        return right != left + 1;
                                      }) == values.end();
}

class SummaryRowCheck {
 public:
  SummaryRowCheck(const ParsedTable& table, const std::vector<std::string>& text_columns)
      : table_(table), members_(table.members), is_text_column_(members_.column_names().size()) {
    const NameIndex names(members_.column_names());
    for (const std::string& name : text_columns) {
      if (const auto column = names.FindName(name)) is_text_column_[*column] = true;
    }
  }

  void CheckTotalsLabel() const {
    const uint64_t row = members_.row_count() - 1;
    if (row > 0 && is_text_column_.size() > 1 && !is_text_column_[0] &&
        IsTotalsLabel(members_.GetCell(row, 0)))
      RefuseRow(row, 0, "marks a row of totals");
  }

  // Final rows that start with words, below rows that all start with numbers, are a summary of those,
  // unless they have numbers of their own, as the realization "base" of pyEMU has.
  void CheckWordsBelowNumbers() const {
    if (is_text_column_[0]) return;
    const auto get_kind = [&](uint64_t row) { return ClassifyLabel(members_.GetCell(row, 0)); };
    uint64_t summary_row = members_.row_count();
    while (summary_row > 0 && get_kind(summary_row - 1) == LabelKind::kWord) --summary_row;
    if (summary_row < 2 || summary_row == members_.row_count()) return;
    for (uint64_t row = 0; row < summary_row; ++row) {
      if (get_kind(row) != LabelKind::kNumber) return;
    }
    const std::vector<std::vector<double>> columns = ReadNumericColumns(summary_row);
    for (uint64_t row = summary_row; row < std::min(members_.row_count(), summary_row + kMaxSummaryRowCount);
         ++row) {
      if (IsStatisticLabel(members_.GetCell(row, 0)) || HasStatistic(row, 0, columns).value_or(true))
        RefuseRow(row, 0, "is a word below numbers, as in a row of totals");
    }
  }

  // Among named rows, "Average" may be a scenario. Its numbers tell. Consecutive labelled rows are compared
  // with the rows above the first of them, whatever follows.
  void CheckStatistics() const {
    const uint64_t row_count = members_.row_count();
    std::optional<std::vector<std::vector<double>>> columns;
    for (uint64_t row = row_count - std::min(row_count, kMaxSummaryRowCount); row < row_count; ++row) {
      const std::optional<size_t> label_column = FindLabelColumn(row);
      if (!label_column) {
        columns.reset();
        continue;
      }
      if (!columns) columns = ReadNumericColumns(row);
      if (HasStatistic(row, *label_column, *columns).value_or(false))
        RefuseRow(row, *label_column, "labels a row whose numbers are a statistic of the rows above");
    }
  }

 private:
  [[noreturn]] void RefuseRow(uint64_t row, size_t column, const std::string& problem) const {
    table_.RefuseCell(row, column,
                      QuoteText(members_.GetCell(row, column)) + " " + problem +
                          "; remove the row, or keep it with --text-column " +
                          QuoteText(members_.column_names()[column]));
  }

  // The column in which `row` has the name of a statistic, or, like the last row, lacks the label that the
  // first row has. A name that another row has too is the level of a factor.
  std::optional<size_t> FindLabelColumn(uint64_t row) const {
    std::vector<std::string_view> cells;
    SplitPackedRow(members_.GetPackedRow(row), cells);
    if (cells[0].empty() && !is_text_column_[0] && !members_.GetCell(0, 0).empty() &&
        members_.GetCell(members_.row_count() - 1, 0).empty())
      return 0;
    for (size_t column = 0; column < cells.size(); ++column) {
      if (is_text_column_[column] || !IsStatisticLabel(cells[column])) continue;
      for (uint64_t other_row = members_.row_count(); other_row-- > 0;) {
        if (other_row != row && members_.GetCell(other_row, column) == cells[column]) return std::nullopt;
      }
      return column;
    }
    return std::nullopt;
  }

  std::vector<std::vector<double>> ReadNumericColumns(uint64_t row_count) const {
    std::vector<std::vector<double>> columns(is_text_column_.size());
    std::vector<std::string_view> cells;
    for (uint64_t row = 0; row < row_count; ++row) {
      SplitPackedRow(members_.GetPackedRow(row), cells);
      for (size_t column = 0; column < cells.size(); ++column) {
        const std::optional<double> value = ParseNumber<double>(cells[column]);
        if (value && std::isfinite(*value)) columns[column].push_back(*value);
      }
    }
    return columns;
  }

  // Whether most numbers after the label, or else those before it, are the same statistic of their columns. A
  // constant column shows nothing, nor do row numbers. Returns nullopt if the row has no number to compare.
  std::optional<bool> HasStatistic(uint64_t row, size_t label_column,
                                   const std::vector<std::vector<double>>& columns) const {
    std::vector<std::string_view> cells;
    SplitPackedRow(members_.GetPackedRow(row), cells);
    std::array<size_t, kStatisticCount> match_counts{};
    size_t number_count = 0;
    // A row of nominal values is near the mean of an ensemble around it, so rounding needs a label as
    // evidence.
    const bool has_label = cells[label_column].empty() || IsStatisticLabel(cells[label_column]);
    for (size_t column = cells.size(); column-- > 0;) {
      if (column == label_column && number_count > 0) break;
      const std::vector<double>& values = columns[column];
      const std::optional<double> value = ParseNumber<double>(cells[column]);
      if (!value || std::ranges::adjacent_find(values, std::not_equal_to()) == values.end() ||
          (column < label_column && IsCounter(values, *value)))
        continue;
      ++number_count;
      const uint32_t matches =
          MatchStatistics(values, cells[column], has_label || !IsRoundNumber(cells[column]));
      for (size_t index = 0; index < kStatisticCount; ++index) match_counts[index] += matches >> index & 1;
    }
    if (number_count == 0) return std::nullopt;
    return 2 * std::ranges::max(match_counts) > number_count;
  }

  const ParsedTable& table_;
  const MemberTable& members_;
  std::vector<bool> is_text_column_;
};

}  // namespace

LabelKind ClassifyLabel(std::string_view text) {
  const size_t start = text.find_first_not_of(" +-.,\u2212");
  if (start == std::string_view::npos) return LabelKind::kOther;
  if (text[start] >= '0' && text[start] <= '9') return LabelKind::kNumber;
  return std::ranges::any_of(text, IsLetter) && !IsMissingValueMarker(text) ? LabelKind::kWord
                                                                            : LabelKind::kOther;
}

bool IsTotalsLabel(std::string_view text) {
  if (text.empty() || text[0] <= '9') return false;
  const std::string label = ToLowerCase(text.substr(0, text.size() - (text.ends_with(':') ? 1 : 0)));
  return label == "total" || label == "totals" || label == "grand total";
}

bool IsStatisticLabel(std::string_view text) {
  // English, German, French, Spanish, Portuguese, Italian and Dutch.
  static const std::vector<std::string_view> kWords = SplitText(
      "average averages avg mean means median sum sums total totals subtotal min minimum max maximum count "
      "sd "
      "std stdev stddev deviation var variance overall summe gesamt gesamtergebnis ergebnis mittel "
      "mittelwert "
      "durchschnitt anzahl stabw standardabweichung somme moyenne m\u00e9diane \u00e9cart suma promedio "
      "media "
      "mediana soma m\u00e9dia somma totale som totaal gemiddelde",
      ' ');
  for (auto end = text.begin(); end != text.end();) {
    const auto begin = std::find_if(end, text.end(), IsLetter);
    end = std::find_if_not(begin, text.end(), IsLetter);
    if (std::ranges::count(kWords, ToLowerCase({begin, end})) > 0) return true;
  }
  return false;
}

uint32_t MatchStatistics(std::vector<double> values, std::string_view number, bool may_be_rounded) {
  const std::optional<double> value = ParseNumber<double>(number);
  if (!value) return 0;
  std::ranges::sort(values);
  const auto count = static_cast<double>(values.size());
  const double sum = std::reduce(values.begin(), values.end());
  const double mean = sum / count;
  double squares = 0;
  for (const double element : values) squares += (element - mean) * (element - mean);
  const double median = std::midpoint(values[(values.size() - 1) / 2], values[values.size() / 2]);
  // A spreadsheet saves rounded cells, but computes the statistic from the exact ones.
  const double unit = may_be_rounded ? GetPrintedUnit(number) : 0;
  const double mean_tolerance = unit * (1 + 1 / std::sqrt(count)) / 2;
  const std::array<std::pair<double, double>, kStatisticCount> statistics = {{
      {sum, unit * (1 + std::sqrt(count)) / 2},
      {mean, mean_tolerance},
      {median, unit / 2},
      {values.front(), 0},
      {values.back(), 0},
      {count, 0},
      {std::sqrt(squares / (count - 1)), unit / 2},
      {std::sqrt(squares / count), unit / 2},
      {squares / (count - 1), unit / 2},
      {squares / count, unit / 2},
  }};
  uint32_t matches = 0;
  for (size_t index = 0; index < kStatisticCount; ++index) {
    const auto [expected, tolerance] = statistics[index];
    if (std::abs(*value - expected) <= tolerance + 1e-12 * std::abs(expected)) matches |= 1U << index;
  }
  return matches;
}

void CheckSummaryRows(const ParsedTable& table, const std::vector<std::string>& text_columns) {
  if (table.members.column_names().empty()) return;
  const SummaryRowCheck check(table, text_columns);
  check.CheckTotalsLabel();
  check.CheckWordsBelowNumbers();
  check.CheckStatistics();
}

}  // namespace metacomm

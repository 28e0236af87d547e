// Recognizes the rows of totals and other statistics that spreadsheets and reports put below their data.
#pragma once

#include <string>
#include <vector>

#include "table/input/parser/table_parser.h"

namespace metacomm {

// Only this many final rows may be a summary.
constexpr uint64_t kMaxSummaryRowCount = 32;

// What the first cell of a row is. A date or a time counts as a number, and a missing value as neither.
enum class LabelKind : uint8_t { kNumber, kWord, kOther };
LabelKind ClassifyLabel(std::string_view text);

// True for "Total" and the like, which names no member.
bool IsTotalsLabel(std::string_view text);
// True if `text` has a word such as "Mean" or "Summe". It may also name a scenario.
bool IsStatisticLabel(std::string_view text);

// Returns a bit for each statistic of `values`, such as their sum or mean, that `number` equals within its
// printed precision, or exactly unless `may_be_rounded`. `values` is not empty, and `number` has the form
// that NormalizeNumber gives.
uint32_t MatchStatistics(std::vector<double> values, std::string_view number, bool may_be_rounded = true);

// Throws kInvalidArgument if the final rows of `table`, whose numbers are normalized, summarize the others.
// A cell in one of `text_columns` is never the label of such a row.
void CheckSummaryRows(const ParsedTable& table, const std::vector<std::string>& text_columns);

}  // namespace metacomm

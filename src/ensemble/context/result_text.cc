#include "ensemble/context/result_text.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>

#include "base/text.h"

namespace metacomm {
namespace {

// Space-separated parts of labels. The last part that is no unit or particle decides.
constexpr std::string_view kTimeParts = "time times clock s sec secs second seconds ms mins minutes";
constexpr std::string_view kTimeUnits = "s sec secs second seconds ms min mins minutes";
constexpr std::string_view kParticles = "in is was of on at by with id name used total";
constexpr std::string_view kMetadataParts =
    "elapsed walltime wallclock cpu cputime runtime took timing timestamp version build revision compiler "
    "gcc gnu gfortran fortran clang llvm intel icc icx ifort ifx xlc xlf pgi nvhpc nag cray python linux "
    "glibc mpi memory jobid hostname";
// These are metadata only as the label of an integer or a word, and not after "per".
constexpr std::string_view kIdentifierParts = "pid process thread threads processors cores job host worker";
// These are metadata only before a part of kTimeParts.
constexpr std::string_view kTimedParts =
    "wall run running real user sys system computation computing compute execution solver finished "
    "completed done";
// These are metadata only as the label of a word.
constexpr std::string_view kNameParts =
    "node site cluster machine platform system os arch architecture arm ppc power endian endianness "
    "byteorder precision user date";
constexpr std::string_view kMonths = "jan feb mar apr may jun jul aug sep oct nov dec";
constexpr size_t kMaxLabelSize = 64;

bool ContainsWord(std::string_view words, std::string_view word) {
  for (size_t begin = words.find(word); begin != std::string_view::npos;
       begin = words.find(word, begin + 1)) {
    const size_t end = begin + word.size();
    if ((begin == 0 || words[begin - 1] == ' ') && (end == words.size() || words[end] == ' ')) return true;
  }
  return false;
}

bool IsLetter(char character) { return std::isalpha(character & 0xff) != 0; }

struct Word {
  std::string_view text;
  std::optional<double> number;
};

std::vector<Word> SplitWords(std::string_view line) {
  constexpr std::string_view kSeparators = " \t\r,;=|()[]{}<>\"'%";
  std::vector<Word> words;
  for (size_t begin = 0, end = 0; begin < line.size(); begin = end + 1) {
    end = std::min(line.find_first_of(kSeparators, begin), line.size());
    if (end == begin) continue;
    // A label, as in "depth:1.5".
    if (const size_t colon = line.substr(begin, end - begin).find(':');
        colon != std::string_view::npos && (colon == 0 || IsLetter(line[begin])))
      end = begin + colon;
    if (end == begin) continue;
    std::string number(line.substr(begin, end - begin));
    std::ranges::replace(number, 'D', 'E');  // Fortran's exponent.
    words.push_back({line.substr(begin, end - begin), ParseNumber<double>(number)});
  }
  return words;
}

// As in "Sat Jan  9 06:09:31 2027".
bool HasDate(std::string_view line, std::span<const Word> words) {
  return std::ranges::any_of(words,
                             [](const Word& word) { return word.text.find(':') != std::string::npos; }) &&
         HasLabelPart(line, kMonths);
}

// Returns the word without its final punctuation, or nothing if it has a digit or is a path.
std::string_view GetPlainWord(std::string_view word) {
  word = word.substr(0, word.find_last_not_of(".!?") + 1);
  return word.find_first_of("0123456789./@") == std::string_view::npos ? word : "";
}

}  // namespace

std::vector<std::string> SplitLabel(std::string_view label) {
  std::vector<std::string> parts;
  char previous = ' ';
  for (const char character : label) {
    if (IsLetter(character)) {
      if (!IsLetter(previous) || (std::islower(previous & 0xff) != 0 && std::isupper(character & 0xff) != 0))
        parts.emplace_back();
      parts.back() += static_cast<char>(std::tolower(character & 0xff));
    }
    previous = character;
  }
  return parts;
}

bool HasLabelPart(std::string_view label, std::string_view words) {
  return std::ranges::any_of(SplitLabel(label), std::bind_front(ContainsWord, words));
}

bool IsMetadataLabel(std::string_view label, bool is_number, bool has_fraction) {
  if (HasLabelPart(label, "built compiled")) return true;
  const std::vector<std::string> parts = SplitLabel(label);
  bool is_time = false;
  for (const std::string& part : parts | std::views::reverse) {
    if (ContainsWord(kTimeParts, part)) {
      is_time = true;
    } else if (!ContainsWord(kParticles, part)) {
      if (ContainsWord(kIdentifierParts, part)) return !has_fraction && !HasLabelPart(label, "per");
      return ContainsWord(kMetadataParts, part) || (is_time && ContainsWord(kTimedParts, part)) ||
             (!is_number && ContainsWord(kNameParts, part));
    }
  }
  return HasLabelPart(label, "time seconds");
}

void VisitText(std::string_view text, const std::function<void(double, bool)>& visit_number,
               const std::function<void(std::string_view)>& visit_word) {
  std::vector<Word> header;  // The labels of a table's columns.
  for (const std::string_view line : SplitText(text, '\n')) {
    std::vector<Word> words = SplitWords(line);
    const bool has_date = HasDate(line, words),
               has_columns = line.find_first_of(",;\t") != std::string_view::npos;
    const bool is_row = has_columns && words.size() == header.size();
    const char* label_begin = line.data();
    bool follows_metadata = false, has_number = false;
    for (size_t index = 0; index < words.size(); ++index) {
      const auto& [word, number] = words[index];
      const auto get_label = [&](const char* end) {
        return std::string_view(end - std::min<size_t>(end - label_begin, kMaxLabelSize), end);
      };
      const std::string_view label = get_label(word.data());
      const bool has_label = std::ranges::any_of(label, IsLetter);
      const bool has_fraction = number && *number != std::trunc(*number);
      // As in "completed in 1.00 seconds".
      const bool is_run_time = number && has_label && index + 1 < words.size() &&
                               ContainsWord(kTimeUnits, GetPlainWord(words[index + 1].text)) &&
                               IsMetadataLabel(std::string(label) + " s", true);
      const bool is_metadata =
          is_run_time || (is_row && IsMetadataLabel(header[index].text, number.has_value(), has_fraction)) ||
          (has_label ? IsMetadataLabel(label, number.has_value(), has_fraction)
                     : follows_metadata && !is_row);
      if (!number) {
        const bool is_name = is_metadata || has_date || IsMetadataLabel(get_label(word.end()), false);
        visit_word(is_name ? "" : GetPlainWord(word));
        continue;
      }
      visit_number(*number, is_metadata || (has_date && *number == std::trunc(*number)));
      label_begin = word.end();
      follows_metadata = is_metadata;
      has_number = true;
    }
    if (!has_number && has_columns) header = std::move(words);
  }
}

}  // namespace metacomm

#include "table/input/text_template.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr size_t kMaxNameSize = 256;
constexpr size_t kNotFound = std::string_view::npos;
// The number of digits of the largest seed or unit id.
constexpr size_t kGeneratedValueWidth = 10;

// A stretch of a template that may be a placeholder.
struct Candidate {
  size_t begin = 0;
  size_t end = 0;
  std::string_view name;
  size_t width = 0;
  bool is_escaped = false;   // "{{name}}"
  bool is_required = false;  // It is an error if `name` is unknown.
};

struct ScannedTemplate {
  size_t body_offset = 0;
  std::vector<Candidate> candidates;
  std::optional<size_t> unpaired_marker_offset;
};

bool IsIdentifier(std::string_view name) {
  return std::isdigit(static_cast<unsigned char>(name[0])) == 0 &&
         std::ranges::all_of(name, [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '_'; });
}

ScannedTemplate ScanBraces(std::string_view text) {
  ScannedTemplate scanned;
  for (size_t begin = 0; (begin = text.find('{', begin)) != kNotFound; ++begin) {
    const size_t size = text.substr(begin + 1, kMaxNameSize).find_first_of("{}\n");
    if (size == kNotFound || size == 0 || text[begin + 1 + size] != '}') continue;
    const char previous_byte = begin > 0 ? text[begin - 1] : '\0';
    if (previous_byte == '$') continue;  // A shell variable.
    Candidate candidate{begin, begin + size + 2, text.substr(begin + 1, size)};
    candidate.is_escaped = previous_byte == '{' && text.substr(candidate.end).starts_with('}');
    if (const size_t colon = candidate.name.rfind(':'); colon != kNotFound && colon > 0) {
      candidate.width = ParseNumber<uint8_t>(candidate.name.substr(colon + 1)).value_or(0);
      if (candidate.width > 0) candidate.name = candidate.name.substr(0, colon);
    }
    candidate.is_required = IsIdentifier(candidate.name);
    scanned.candidates.push_back(candidate);
  }
  return scanned;
}

// A PEST field includes its two markers, and lies within one line.
ScannedTemplate ScanPestFields(std::string_view text, size_t body_offset, char marker) {
  ScannedTemplate scanned{body_offset};
  const std::string terminators = {marker, '\n'};
  for (size_t begin = body_offset; (begin = text.find(marker, begin)) != kNotFound;) {
    const size_t last = text.find_first_of(terminators, begin + 1);
    if (last == kNotFound || text[last] != marker) {
      scanned.unpaired_marker_offset = begin;
      break;
    }
    const std::string_view name = TrimWhitespace(text.substr(begin + 1, last - begin - 1));
    scanned.candidates.push_back({begin, last + 1, name, last + 1 - begin, false, true});
    begin = last + 1;
  }
  return scanned;
}

ScannedTemplate ScanTemplate(std::string_view text, TextTemplate::Syntax syntax) {
  const size_t line_size = std::min(text.find('\n'), text.size());
  std::string_view line = text.substr(0, line_size);
  if (line.starts_with("\ufeff")) line.remove_prefix(3);
  line = TrimWhitespace(line);
  const std::string keyword = ToLowerCase(line.substr(0, 3));
  if (syntax != TextTemplate::Syntax::kFile || (keyword != "ptf" && keyword != "jtf") ||
      TrimWhitespace(line.substr(3)).size() != 1) {
    return ScanBraces(text);
  }
  return ScanPestFields(text, std::min(line_size + 1, text.size()), line.back());
}

// Returns the shortest text with a decimal point that denotes the same double, or `cell` if it is no number.
// Without the point, a Fortran F edit descriptor would scale the value.
std::string ShortenNumber(std::string_view cell) {
  const std::optional<double> value = ParseNumber<double>(cell);
  if (!value || cell.find_first_of(".eE") == kNotFound) return std::string(cell);
  std::string shortest(cell);
  for (const auto format : {std::chars_format::fixed, std::chars_format::scientific}) {
    char buffer[400];
    const std::string_view text(buffer,
                                std::to_chars(std::begin(buffer), std::end(buffer), *value, format).ptr);
    const std::vector<std::string_view> parts = SplitText(text, 'e');
    std::string candidate(parts[0]);
    if (candidate.find('.') == kNotFound) candidate += '.';
    if (const size_t zero = candidate.starts_with('-') ? 1 : 0; candidate[zero] == '0' && *value != 0) {
      candidate.erase(zero, 1);
    }
    if (parts.size() > 1) candidate += fmt::format("E{}", *ParseNumber<int>(parts[1]));
    if (candidate.size() < shortest.size()) shortest = candidate;
  }
  return shortest;
}

bool IsShellMetacharacter(unsigned char byte) {
  return byte < 0x80 && std::isalnum(byte) == 0 && std::string_view("_.,:+-=@%/").find(byte) == kNotFound;
}

bool IsShell(std::string_view argument) {
  constexpr std::string_view kShells[] = {"ash", "bash", "csh", "dash", "fish", "ksh", "sh", "tcsh", "zsh"};
  return std::ranges::count(kShells, SplitText(argument, '/').back()) > 0;
}

// Returns the index of the script if command[shell_index] is a shell with the option -c.
std::optional<size_t> FindShellScript(const std::vector<std::string>& command, size_t shell_index) {
  if (!IsShell(command[shell_index])) return std::nullopt;
  bool has_script = false;
  for (size_t index = shell_index + 1; index < command.size(); ++index) {
    const std::string& argument = command[index];
    if (argument.find_first_of("-+") != 0) return has_script ? std::optional(index) : std::nullopt;
    if (argument.starts_with("--")) continue;
    has_script |= argument.find('c') != kNotFound;
    if (argument.find_first_of("oO") != kNotFound) ++index;  // These take a value.
  }
  return std::nullopt;
}

}  // namespace

TextTemplate::TextTemplate(std::string_view text, Syntax syntax, std::string source_name,
                           const std::vector<std::string>& column_names)
    : syntax_(syntax), source_name_(std::move(source_name)) {
  const auto refuse = [&](size_t offset, const std::string& problem) {
    const auto line_number = 1 + std::ranges::count(text.substr(0, offset), '\n');
    throw Error(ErrorCode::kInvalidArgument,
                syntax == Syntax::kFile ? fmt::format("{}:{}: {}", source_name_, line_number, problem)
                                        : fmt::format("{}: {}", source_name_, problem));
  };
  const ScannedTemplate scanned = ScanTemplate(text, syntax);
  if (scanned.unpaired_marker_offset)
    refuse(*scanned.unpaired_marker_offset, "a field has no closing marker");
  size_t offset = scanned.body_offset;
  for (const Candidate& candidate : scanned.candidates) {
    const std::optional<size_t> column = FindName(column_names, candidate.name);
    if (!column && !candidate.is_required) continue;
    const std::string_view source = text.substr(candidate.begin, candidate.end - candidate.begin);
    if (candidate.is_escaped) {
      suffix_.append(text.substr(offset, candidate.begin - 1 - offset)).append(source);
      offset = candidate.end + 1;
      continue;
    }
    if (!column && candidate.name != "unit_id" && candidate.name != "seed") {
      const auto shown_names = std::span(column_names).first(std::min<size_t>(column_names.size(), 50));
      refuse(candidate.begin,
             fmt::format(
                 "the table has no column '{}'; its columns are {}{}", candidate.name,
                 fmt::join(shown_names, ", "),
                 scanned.body_offset == 0 ? fmt::format(". For literal braces, write {{{}}}", source) : ""));
    }
    suffix_ += text.substr(offset, candidate.begin - offset);
    using Kind = Placeholder::Kind;
    const Kind kind = column ? Kind::kColumn : candidate.name == "seed" ? Kind::kSeed : Kind::kUnitId;
    if (kind != Kind::kColumn && candidate.width > 0 && candidate.width < kGeneratedValueWidth) {
      refuse(candidate.begin,
             fmt::format("the field for {} needs a width of {}", candidate.name, kGeneratedValueWidth));
    }
    placeholders_.push_back({std::exchange(suffix_, {}), kind, column.value_or(0), candidate.width});
    offset = candidate.end;
  }
  suffix_ += text.substr(offset);
}

std::vector<std::string> TextTemplate::ListNames(std::string_view text, Syntax syntax) {
  std::vector<std::string> names;
  for (const Candidate& candidate : ScanTemplate(text, syntax).candidates) {
    if (!candidate.is_escaped) names.emplace_back(candidate.name);
  }
  return names;
}

std::optional<CellProblem> TextTemplate::CheckCells(std::span<const std::string_view> cells) const {
  for (const Placeholder& placeholder : placeholders_) {
    if (placeholder.kind != Placeholder::Kind::kColumn) continue;
    const std::string_view cell = cells[placeholder.column_index];
    if (placeholder.width > 0 && cell.size() > placeholder.width &&
        ShortenNumber(cell).size() > placeholder.width) {
      return CellProblem{placeholder.column_index,
                         fmt::format("'{}' does not fit the field of {} characters in {}; widen the field or "
                                     "round the value",
                                     EscapeUnprintable(cell), placeholder.width, source_name_)};
    }
    if (syntax_ == Syntax::kShellScript && std::ranges::any_of(cell, IsShellMetacharacter)) {
      return CellProblem{
          placeholder.column_index,
          fmt::format("the shell would interpret '{}' in {}; pass the cell as an argument, as in: "
                      "sh -c 'model \"$1\"' sh {{column}}",
                      EscapeUnprintable(cell), source_name_)};
    }
  }
  return std::nullopt;
}

std::string TextTemplate::Render(uint64_t unit_id, std::span<const std::string_view> cells) const {
  std::string text;
  for (const Placeholder& placeholder : placeholders_) {
    std::string value;
    if (placeholder.kind == Placeholder::Kind::kColumn) {
      value = cells[placeholder.column_index];
    } else {
      value = std::to_string(placeholder.kind == Placeholder::Kind::kSeed ? DeriveSeed(unit_id) : unit_id);
    }
    text += placeholder.prefix;
    if (placeholder.width > 0) {
      if (value.size() > placeholder.width) value = ShortenNumber(value);
      METACOMM_CHECK(value.size() <= placeholder.width);
      text.append(placeholder.width - value.size(), ' ');
    }
    text += value;
  }
  return text + suffix_;
}

uint32_t DeriveSeed(uint64_t unit_id) {
  // Raising to a power that is coprime with kPrime - 1 permutes the nonzero residues.
  constexpr uint64_t kPrime = (uint64_t{1} << 31) - 1;
  const uint64_t base = (unit_id % (kPrime - 1) + 1) * 1'327'217'885 % kPrime;
  const uint64_t square = base * base % kPrime;
  return square * square % kPrime * base % kPrime;
}

std::vector<TextTemplate> ParseCommandTemplate(const std::vector<std::string>& command,
                                               const std::vector<std::string>& column_names) {
  std::vector<TextTemplate::Syntax> syntaxes(command.size(), TextTemplate::Syntax::kBraces);
  std::vector<TextTemplate> arguments;
  for (size_t index = 0; index < command.size(); ++index) {
    if (const auto script = FindShellScript(command, index))
      syntaxes[*script] = TextTemplate::Syntax::kShellScript;
    arguments.emplace_back(command[index], syntaxes[index], fmt::format("argument {} of the command", index),
                           column_names);
  }
  return arguments;
}

}  // namespace metacomm

#include "table/input/text_template.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <sstream>
#include <utility>

#include "base/error.h"
#include "table/input/number_text.h"

namespace metacomm {
namespace {

constexpr size_t kNotFound = std::string_view::npos;
// The number of digits of the largest seed or unit id.
constexpr size_t kGeneratedValueWidth = 10;
// Longer text in braces is a placeholder only if it is exactly a column's name.
constexpr size_t kMaxMisspelledSize = 512;
constexpr std::string_view kIntegerSuffix = ":integer";

// A stretch of a template that may be a placeholder. Those in braces may nest.
struct Candidate {
  size_t begin = 0;
  size_t end = 0;
  std::string_view content;  // Without the delimiters.
};

struct ScannedTemplate {
  size_t body_offset = 0;
  bool is_pest = false;
  std::vector<Candidate> candidates;  // By ascending `begin`.
  std::optional<size_t> unpaired_marker_offset;
};

bool IsNameByte(unsigned char byte) { return std::isalnum(byte) != 0 || byte == '_' || byte >= 0x80; }

// A name may have one level of braces itself, as "K_{sat}" has.
size_t FindClosingBrace(std::string_view text, size_t begin) {
  int depth = 1;
  for (size_t offset = begin + 1; offset < text.size() && depth <= 2; ++offset) {
    depth += text[offset] == '{' ? 1 : text[offset] == '}' ? -1 : 0;
    if (depth == 0) return offset;
  }
  return kNotFound;
}

ScannedTemplate ScanBraces(std::string_view text) {
  ScannedTemplate scanned;
  for (size_t begin = 0; (begin = text.find('{', begin)) != kNotFound; ++begin) {
    const size_t last = FindClosingBrace(text, begin);
    const bool is_shell_variable = begin > 0 && text[begin - 1] == '$';
    if (last == kNotFound || last == begin + 1 || is_shell_variable) continue;
    scanned.candidates.push_back({begin, last + 1, text.substr(begin + 1, last - begin - 1)});
  }
  return scanned;
}

// A PEST field includes its two markers, and lies within one line.
ScannedTemplate ScanPestFields(std::string_view text, size_t body_offset, char marker) {
  ScannedTemplate scanned{body_offset, true};
  for (size_t begin = body_offset; (begin = text.find(marker, begin)) != kNotFound;) {
    const size_t last = text.find(marker, begin + 1);
    const std::string_view content = text.substr(begin + 1, last - begin - 1);
    if (last == kNotFound || content.find('\n') != kNotFound) {
      scanned.unpaired_marker_offset = begin;
      break;
    }
    scanned.candidates.push_back({begin, last + 1, content});
    begin = last + 1;
  }
  return scanned;
}

bool IsFileSyntax(TextTemplate::Syntax syntax) {
  return syntax == TextTemplate::Syntax::kFile || syntax == TextTemplate::Syntax::kShellFile;
}

ScannedTemplate ScanTemplate(std::string_view text, TextTemplate::Syntax syntax) {
  const size_t line_size = std::min(text.find('\n'), text.size());
  const std::string_view line = TrimWhitespace(RemoveFileMarks(text.substr(0, line_size)));
  const std::string keyword = ToLowerCase(line.substr(0, 3));
  if (!IsFileSyntax(syntax) || (keyword != "ptf" && keyword != "jtf") ||
      TrimWhitespace(line.substr(3)).size() != 1) {
    return ScanBraces(text);
  }
  return ScanPestFields(text, std::min(line_size + 1, text.size()), line.back());
}

// Splits "name:12". The width is zero if `content` has another form.
std::pair<std::string_view, size_t> SplitWidth(std::string_view content) {
  const size_t colon = content.rfind(':');
  // In Python's "{name:05}" and "{name:+5}", the first character is a format.
  if (colon == kNotFound || content.find_first_of("0+", colon) == colon + 1) return {content, 0};
  const size_t width = ParseNumber<uint8_t>(content.substr(colon + 1)).value_or(0);
  return {width > 0 ? content.substr(0, colon) : content, width};
}

std::string_view RemoveIntegerSuffix(std::string_view name) {
  return name.substr(0, name.size() - (name.ends_with(kIntegerSuffix) ? kIntegerSuffix.size() : 0));
}

// True if `content` has only the bytes of ordinary names, such as "r__CN2.mgt", and of the table's own.
bool LooksLikeName(std::string_view content, const NameIndex& columns) {
  const auto first_byte = static_cast<unsigned char>(content[0]);
  if ((!IsNameByte(first_byte) || std::isdigit(first_byte) != 0) && !columns.HasFirstByte(first_byte))
    return false;
  return content.find("..") == kNotFound && std::ranges::all_of(content, [&](unsigned char byte) {
           return IsNameByte(byte) || byte == '.' || byte == ':' || byte == '-' || columns.HasByte(byte);
         });
}

// True for what follows the name in "{k:10.4f}", "{k,%5.3f}", "{k | round}" and "{k*2}"; false for code.
bool LooksLikeFormat(std::string_view suffix) {
  suffix = TrimWhitespace(suffix);
  if (suffix.empty()) return true;
  return !IsNameByte(suffix[0]) && suffix != "++" && suffix != "--" &&
         TrimWhitespace(suffix.substr(1)).find_first_of(" \t$;\"'") == kNotFound;
}

std::string DescribeUnknownName(std::string_view name, const NameIndex& columns) {
  constexpr size_t kMaxShownCount = 50;
  const std::vector<std::string>& names = columns.names();
  if (columns.ListMatches(name).size() > 1)
    return fmt::format("several columns differ from '{}' only in letter case", EscapeUnprintable(name));
  return EscapeUnprintable(
      fmt::format("the table has no column '{}'; its columns are {}{}", name,
                  fmt::join(std::span(names).first(std::min(names.size(), kMaxShownCount)), ", "),
                  names.size() > kMaxShownCount ? ", ..." : ""));
}

bool IsShellName(std::string_view path) {
  constexpr std::string_view kShells[] = {"ash",  "bash",  "csh", "dash", "fish", "ksh",
                                          "mksh", "rbash", "sh",  "tcsh", "zsh"};
  return std::ranges::count(kShells, SplitText(path, '/').back()) > 0;
}

// Returns the index of the script if command[shell_index] is a shell, or flock, with the option -c.
std::optional<size_t> FindShellScript(const std::vector<std::string>& command, size_t shell_index) {
  const std::string_view name = SplitText(command[shell_index], '/').back();
  if (name == "flock") {
    // Its usage is: flock [OPTIONS] FILE -c SCRIPT. The values of its options are numbers.
    size_t index = shell_index + 1;
    while (index < command.size() && (command[index].starts_with('-') || ParseNumber<double>(command[index])))
      ++index;
    const bool has_script =
        index + 2 < command.size() && (command[index + 1] == "-c" || command[index + 1] == "--command");
    return has_script ? std::optional(index + 2) : std::nullopt;
  }
  if (!IsShellName(name)) return std::nullopt;
  bool has_script = false;
  for (size_t index = shell_index + 1; index < command.size(); ++index) {
    const std::string& argument = command[index];
    if (argument.find_first_of("-+") != 0) return has_script ? std::optional(index) : std::nullopt;
    // The options that take a value are -o and -O, and bash's two long ones, which may have one hyphen.
    if (argument.ends_with("-rcfile") || argument.ends_with("-init-file")) {
      ++index;
    } else if (argument.starts_with("--")) {
      has_script |= argument == "--command";
    } else {
      has_script |= argument.find('c') != kNotFound;
      index += std::ranges::count(argument, 'o') + std::ranges::count(argument, 'O');
    }
  }
  return std::nullopt;
}

// Whether a shell among the words of `command`, or of the scripts in them, reads its commands from `path`.
bool RunsScriptFile(const std::vector<std::string>& command, const std::filesystem::path& path) {
  std::string text = fmt::to_string(fmt::join(command, " "));
  std::ranges::replace_if(
      text, [](char character) { return std::string_view(";&|()<\"'").find(character) != kNotFound; }, ' ');
  std::istringstream words(text);
  bool expects_script = false, expects_value = false;
  for (std::string word; words >> word;) {
    if (std::exchange(expects_value, false)) continue;
    if (expects_script && word.find_first_of("-+") == 0) {
      expects_value = !word.starts_with("--") && word.find_first_of("oO") != kNotFound;
    } else if (expects_script && std::filesystem::path(word).lexically_normal() == path) {
      return true;
    } else {
      expects_script = IsShellName(word) || word == "." || word == "source";
    }
  }
  return false;
}

}  // namespace

std::optional<std::string> FixedField::FormatCell(std::string_view cell) const {
  const CellKind kind = ClassifyCell(cell);
  if (kind == CellKind::kReal && is_integer) {
    const std::optional<std::string> integer = FormatAsInteger(cell);
    return integer ? FormatCell(*integer) : std::nullopt;
  }
  if (kind == CellKind::kReal || (kind == CellKind::kInteger && is_real)) return FormatRealField(cell, width);
  return cell.size() <= width ? std::optional<std::string>(cell) : std::nullopt;
}

std::optional<std::string> FixedField::RoundCell(std::string_view cell) const {
  if (is_integer || (ClassifyCell(cell) == CellKind::kInteger && !is_real)) return std::nullopt;
  return RoundToField(cell, width);
}

std::optional<TextTemplate::Placeholder> TextTemplate::FindPlaceholder(std::string_view name,
                                                                       const NameIndex& columns) {
  if (const std::optional<size_t> column = columns.FindName(name)) return Placeholder{.field = {*column}};
  if (name == "unit_id") return Placeholder{Placeholder::Kind::kUnitId};
  if (name == "seed") return Placeholder{Placeholder::Kind::kSeed};
  return std::nullopt;
}

std::optional<TextTemplate::Placeholder> TextTemplate::ParseBraces(std::string_view content,
                                                                   const NameIndex& columns) {
  if (auto placeholder = FindPlaceholder(content, columns)) return placeholder;
  const auto [name, width] = SplitWidth(content);
  auto placeholder = FindPlaceholder(name, columns);
  if (placeholder) placeholder->field.width = width;
  return placeholder;
}

std::optional<TextTemplate::Placeholder> TextTemplate::ParsePestField(std::string_view content,
                                                                      const NameIndex& columns) {
  auto placeholder = FindPlaceholder(TrimWhitespace(content), columns);
  const bool is_real = placeholder.has_value();
  if (!placeholder) placeholder = FindPlaceholder(RemoveIntegerSuffix(TrimWhitespace(content)), columns);
  if (placeholder)
    placeholder->field = {placeholder->field.column_index, content.size() + 2, is_real, !is_real};
  return placeholder;
}

std::optional<std::string> TextTemplate::FindBraceProblem(std::string_view content,
                                                          const NameIndex& columns) {
  if (content.size() > kMaxMisspelledSize || content.find_first_of("{\n") != kNotFound) return std::nullopt;
  const std::string_view trimmed = TrimWhitespace(content);
  for (size_t size = trimmed.size(); size > 0; --size) {
    if (size < trimmed.size() && IsNameByte(trimmed[size])) continue;
    const std::string_view name = trimmed.substr(0, size);
    // A column named "1" does not make the C initializer "{1,2}" a placeholder.
    if (ClassifyCell(name) != CellKind::kText || !FindPlaceholder(name, columns) ||
        !LooksLikeFormat(trimmed.substr(size)))
      continue;
    return EscapeUnprintable(fmt::format(
        "the placeholder {{{0}}} is not supported; write {{{1}}} or {{{1}:WIDTH}}", content, name));
  }
  if (!LooksLikeName(content, columns)) return std::nullopt;
  return DescribeUnknownName(content, columns);
}

TextTemplate::TextTemplate(std::string_view text, Syntax syntax, std::string source_name,
                           const NameIndex& columns)
    : syntax_(syntax), source_name_(std::move(source_name)) {
  const auto refuse = [&](size_t offset, const std::string& problem) {
    const auto line_number = 1 + std::ranges::count(text.substr(0, offset), '\n');
    throw Error(ErrorCode::kInvalidArgument,
                IsFileSyntax(syntax) ? fmt::format("{}:{}: {}", source_name_, line_number, problem)
                                     : fmt::format("{}: {}", source_name_, problem));
  };
  const ScannedTemplate scanned = ScanTemplate(text, syntax);
  if (scanned.unpaired_marker_offset)
    refuse(*scanned.unpaired_marker_offset, "a field has no closing marker");
  size_t offset = scanned.body_offset;
  for (const auto& [begin, end, content] : scanned.candidates) {
    if (begin < offset) continue;
    auto placeholder = scanned.is_pest ? ParsePestField(content, columns) : ParseBraces(content, columns);
    if (scanned.is_pest && !placeholder) refuse(begin, DescribeUnknownName(TrimWhitespace(content), columns));
    const auto problem = placeholder ? std::nullopt : FindBraceProblem(content, columns);
    if (!placeholder && !problem) continue;
    const std::string_view source = text.substr(begin, end - begin);
    const bool is_doubled =
        !scanned.is_pest && begin > offset && text[begin - 1] == '{' && text.substr(end).starts_with('}');
    // "{{ name }}" is a placeholder of Jinja, not an escape.
    if (is_doubled && TrimWhitespace(content) == content) {
      suffix_.append(text.substr(offset, begin - 1 - offset)).append(source);
      offset = end + 1;
      continue;
    }
    if (!placeholder) {
      refuse(begin, is_doubled ? *problem
                               : fmt::format("{}. For literal braces, write {{{}}}", *problem,
                                             EscapeUnprintable(source)));
    }
    const size_t width = placeholder->field.width;
    if (placeholder->kind != Placeholder::Kind::kColumn && width > 0 && width < kGeneratedValueWidth)
      refuse(begin, fmt::format("the field {} needs a width of {}", source, kGeneratedValueWidth));
    placeholder->prefix = std::exchange(suffix_, {}).append(text.substr(offset, begin - offset));
    placeholders_.push_back(std::move(*placeholder));
    offset = end;
  }
  suffix_ += text.substr(offset);
  if (syntax != Syntax::kShellFile) return;
  // One letter stands for each cell.
  std::string script;
  for (const Placeholder& placeholder : placeholders_) script.append(placeholder.prefix).push_back('x');
  const std::vector<ShellQuoting> quotings = FindShellQuoting(script);
  size_t size = 0;
  for (Placeholder& placeholder : placeholders_) {
    size += placeholder.prefix.size();
    placeholder.quoting = quotings[size++];
  }
}

std::vector<std::string> TextTemplate::ListNames(std::string_view text, Syntax syntax) {
  const ScannedTemplate scanned = ScanTemplate(text, syntax);
  std::vector<std::string> names;
  for (const auto& [begin, end, content] : scanned.candidates) {
    if (!scanned.is_pest && begin > 0 && text[begin - 1] == '{' && text.substr(end).starts_with('}'))
      continue;
    const std::string_view name = scanned.is_pest ? TrimWhitespace(content) : content;
    const std::string_view stem = scanned.is_pest ? RemoveIntegerSuffix(name) : SplitWidth(name).first;
    names.emplace_back(name);
    if (stem != name) names.emplace_back(stem);
  }
  return names;
}

std::vector<FixedField> TextTemplate::ListFixedFields() const {
  std::vector<FixedField> fields;
  for (const Placeholder& placeholder : placeholders_) {
    if (placeholder.kind == Placeholder::Kind::kColumn && placeholder.field.width > 0)
      fields.push_back(placeholder.field);
  }
  return fields;
}

std::optional<size_t> TextTemplate::FindSoleColumn() const {
  if (placeholders_.size() != 1 || !suffix_.empty()) return std::nullopt;
  const auto& [kind, field, prefix, quoting] = placeholders_[0];
  if (kind != Placeholder::Kind::kColumn || field.width > 0 || !prefix.empty()) return std::nullopt;
  return field.column_index;
}

std::optional<CellProblem> TextTemplate::CheckCells(std::span<const std::string_view> cells) const {
  for (const Placeholder& placeholder : placeholders_) {
    if (placeholder.kind != Placeholder::Kind::kColumn) continue;
    const FixedField& field = placeholder.field;
    const std::string_view cell = cells[field.column_index];
    if (field.is_integer && ClassifyCell(cell) == CellKind::kReal && !FormatAsInteger(cell)) {
      return CellProblem{field.column_index,
                         fmt::format("{} is no integer, but its field in {} is declared as one",
                                     QuoteText(cell), source_name_)};
    }
    if (field.width > 0 && (field.is_integer || cell.size() >= field.width) && !field.FormatCell(cell)) {
      return CellProblem{
          field.column_index,
          fmt::format("{} does not fit the field of {} characters in {}; widen the field{}", QuoteText(cell),
                      field.width, source_name_,
                      field.RoundCell(cell) ? ", or round the value with --round-to-field" : "")};
    }
    if (field.width > 0 && cell.find('\n') != kNotFound) {
      return CellProblem{field.column_index,
                         fmt::format("{} has a line break, but its field in {} has a fixed width",
                                     QuoteText(cell), source_name_)};
    }
    if (syntax_ == Syntax::kShellScript && HasShellMetacharacter(cell, ShellQuoting::kNone)) {
      return CellProblem{
          field.column_index,
          fmt::format("the shell would interpret {} in {}; pass the cell as an argument, as in: "
                      "sh -c 'model \"$1\"' sh {{column}}",
                      QuoteText(cell), source_name_)};
    }
    if (syntax_ == Syntax::kShellFile && HasShellMetacharacter(cell, placeholder.quoting)) {
      return CellProblem{field.column_index,
                         fmt::format("the shell would interpret {} in the script {}; pass the cell as an "
                                     "argument, as in: sh SCRIPT {{column}}, and write \"$1\" in the script",
                                     QuoteText(cell), source_name_)};
    }
  }
  return std::nullopt;
}

bool TextTemplate::RestrictsCells() const {
  return std::ranges::any_of(placeholders_, [&](const Placeholder& placeholder) {
    return syntax_ == Syntax::kShellScript || syntax_ == Syntax::kShellFile || placeholder.field.is_integer ||
           placeholder.field.width > 0;
  });
}

std::string TextTemplate::Render(uint64_t unit_id, std::span<const std::string_view> cells) const {
  std::string text;
  for (const auto& [kind, field, prefix, quoting] : placeholders_) {
    std::string value;
    if (kind != Placeholder::Kind::kColumn) {
      value = std::to_string(kind == Placeholder::Kind::kSeed ? DeriveSeed(unit_id) : unit_id);
    } else if (field.width == 0) {
      value = cells[field.column_index];
    } else {
      value = field.FormatCell(cells[field.column_index]).value();
    }
    text.append(prefix).append(field.width - std::min(field.width, value.size()), ' ').append(value);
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

TextTemplate::Syntax SelectFileSyntax(const std::string& target, std::string_view text,
                                      const std::vector<std::string>& command) {
  const std::filesystem::path path = target;
  const auto select_syntax = [](bool is_script) {
    return is_script ? TextTemplate::Syntax::kShellFile : TextTemplate::Syntax::kFile;
  };
  if (text.starts_with("#!")) {
    const std::string_view line = TrimWhitespace(text.substr(2, text.find('\n') - 2));
    if (std::ranges::any_of(SplitText(line, ' '), IsShellName)) return select_syntax(true);
  }
  // A wrapper may source it.
  const std::string extension = path.has_extension() ? path.extension().native().substr(1) : "";
  return select_syntax(IsShellName(extension) || extension == "env" || RunsScriptFile(command, path));
}

std::vector<TextTemplate> ParseCommandTemplate(const std::vector<std::string>& command,
                                               const NameIndex& columns) {
  std::vector<TextTemplate::Syntax> syntaxes(command.size(), TextTemplate::Syntax::kBraces);
  std::vector<TextTemplate> arguments;
  for (size_t index = 0; index < command.size(); ++index) {
    if (const auto script = FindShellScript(command, index))
      syntaxes[*script] = TextTemplate::Syntax::kShellScript;
    arguments.emplace_back(command[index], syntaxes[index], fmt::format("argument {} of the command", index),
                           columns);
  }
  return arguments;
}

}  // namespace metacomm

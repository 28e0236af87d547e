// Command arguments and input files with placeholders for the cells of a row (docs/table-inputs.md).
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "table/input/shell_quoting.h"
#include "table/input/text.h"

namespace metacomm {

// A cell that cannot be put into a template.
struct CellProblem {
  size_t column_index = 0;
  std::string description;
};

// A placeholder for a column whose value is right-justified in `width` bytes.
struct FixedField {
  size_t column_index = 0;
  size_t width = 0;
  bool is_real = false;     // An integer cell is written as a real number.
  bool is_integer = false;  // A real cell is written as an integer, and must be one.

  // Returns nullopt if `cell` is too wide, or a fraction where an integer is required.
  std::optional<std::string> FormatCell(std::string_view cell) const;
  // Returns the nearest number that is not too wide, or nullopt if there is none or `cell` is no real number.
  std::optional<std::string> RoundCell(std::string_view cell) const;
};

class TextTemplate {
 public:
  // kBraces has "{name}" and "{name:width}". kFile is a PEST template if it starts with "ptf" or "jtf" and a
  // marker, and otherwise kBraces. kShellScript is kBraces for cells without shell metacharacters. kShellFile
  // is kFile for cells that stay text where a shell finds them, inside or outside quotes.
  enum class Syntax : uint8_t { kBraces, kFile, kShellScript, kShellFile };

  // `source_name` names the text in messages. Throws kInvalidArgument for what looks like a placeholder, but
  // is not one for `columns`, "unit_id" or "seed".
  TextTemplate(std::string_view text, Syntax syntax, std::string source_name, const NameIndex& columns);

  // Returns everything in `text` that could be the name in a placeholder.
  static std::vector<std::string> ListNames(std::string_view text, Syntax syntax);

  // Returns the first cell that is too wide for its field, or unsafe in a shell script.
  std::optional<CellProblem> CheckCells(std::span<const std::string_view> cells) const;
  // Whether CheckCells can find a problem.
  bool RestrictsCells() const;
  // The cells must have passed CheckCells.
  std::string Render(uint64_t unit_id, std::span<const std::string_view> cells) const;

  std::vector<FixedField> ListFixedFields() const;
  bool has_placeholders() const { return !placeholders_.empty(); }
  // Returns the column if the text is only its placeholder, without a width.
  std::optional<size_t> FindSoleColumn() const;
  // The text before the first placeholder.
  const std::string& prefix() const { return has_placeholders() ? placeholders_[0].prefix : suffix_; }

 private:
  struct Placeholder {
    enum class Kind : uint8_t { kColumn, kUnitId, kSeed };
    Kind kind = Kind::kColumn;
    FixedField field;  // A width of zero is unlimited.
    std::string prefix;
    ShellQuoting quoting = ShellQuoting::kNone;  // In a kShellFile.
  };

  static std::optional<Placeholder> FindPlaceholder(std::string_view name, const NameIndex& columns);
  // Both take the text between the delimiters.
  static std::optional<Placeholder> ParseBraces(std::string_view content, const NameIndex& columns);
  static std::optional<Placeholder> ParsePestField(std::string_view content, const NameIndex& columns);
  // Returns why `content`, which is no placeholder, cannot be taken for ordinary text.
  static std::optional<std::string> FindBraceProblem(std::string_view content, const NameIndex& columns);

  Syntax syntax_;
  std::string source_name_;
  std::vector<Placeholder> placeholders_;
  std::string suffix_;
};

// A seed in 1 .. 2^31 - 2, different for each unit id below that bound.
uint32_t DeriveSeed(uint64_t unit_id);

// Returns kShellFile if the template with this `target` and `text` is a shell's script, and otherwise kFile.
TextTemplate::Syntax SelectFileSyntax(const std::string& target, std::string_view text,
                                      const std::vector<std::string>& command);

// Returns a template for each argument. The argument of a shell's -c option gets Syntax::kShellScript.
std::vector<TextTemplate> ParseCommandTemplate(const std::vector<std::string>& command,
                                               const NameIndex& columns);

}  // namespace metacomm

// Command arguments and input files with placeholders for the cells of a row (docs/tables.md).
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace metacomm {

// A cell that cannot be put into a template.
struct CellProblem {
  size_t column_index = 0;
  std::string description;
};

class TextTemplate {
 public:
  // kBraces has "{name}" and "{name:width}". kFile is a PEST template if it starts with "ptf" or "jtf" and a
  // marker, and otherwise kBraces. kShellScript is kBraces for cells without shell metacharacters.
  enum class Syntax : uint8_t { kBraces, kFile, kShellScript };

  // `source_name` names the text in messages. Throws kInvalidArgument for a placeholder that is not one of
  // `column_names`, "unit_id" or "seed".
  TextTemplate(std::string_view text, Syntax syntax, std::string source_name,
               const std::vector<std::string>& column_names);

  // Returns everything in `text` that could be the name in a placeholder.
  static std::vector<std::string> ListNames(std::string_view text, Syntax syntax);

  // Returns the first cell that is too wide for its field, or unsafe in a shell script.
  std::optional<CellProblem> CheckCells(std::span<const std::string_view> cells) const;
  // The cells must have passed CheckCells.
  std::string Render(uint64_t unit_id, std::span<const std::string_view> cells) const;

  bool has_placeholders() const { return !placeholders_.empty(); }
  // The text before the first placeholder.
  const std::string& prefix() const { return has_placeholders() ? placeholders_[0].prefix : suffix_; }

 private:
  struct Placeholder {
    enum class Kind : uint8_t { kColumn, kUnitId, kSeed };
    std::string prefix;
    Kind kind = Kind::kColumn;
    size_t column_index = 0;
    size_t width = 0;  // If not zero, the value is right-justified in this many bytes.
  };

  Syntax syntax_;
  std::string source_name_;
  std::vector<Placeholder> placeholders_;
  std::string suffix_;
};

// A seed in 1 .. 2^31 - 2, different for each unit id below that bound.
uint32_t DeriveSeed(uint64_t unit_id);

// Returns a template for each argument. The argument of a shell's -c option gets Syntax::kShellScript.
std::vector<TextTemplate> ParseCommandTemplate(const std::vector<std::string>& command,
                                               const std::vector<std::string>& column_names);

}  // namespace metacomm

#include "table/input/resource_options.h"

#include <fmt/format.h>

#include "ensemble/protocol/resource_values.h"

namespace metacomm {
namespace {

void SetOptionValue(UnitClass& unit_class, const std::string& name, std::string_view text) {
  try {
    SetResourceValue(unit_class, name, text);
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("--{}: {}", name, EscapeUnprintable(error.what())));
  }
}

}  // namespace

ResourceOptions::ResourceOptions(const ResourceTexts& texts, const std::vector<std::string>& column_names) {
  const NameIndex columns(column_names);
  for (const auto& [name, text] : texts) {
    if (text.empty()) continue;
    Option option{name, TextTemplate(text, TextTemplate::Syntax::kBraces, "--" + name, columns)};
    if (!option.text.has_placeholders()) {
      SetOptionValue(constant_class_, name, text);
      continue;
    }
    for (const std::string& column_name : TextTemplate::ListNames(text, TextTemplate::Syntax::kBraces)) {
      if (const std::optional<size_t> index = columns.FindName(column_name))
        option.column_indices.push_back(*index);
    }
    options_.push_back(std::move(option));
  }
}

UnitClass ResourceOptions::ResolveClass(uint64_t unit_id, std::span<const std::string_view> cells) const {
  UnitClass unit_class = constant_class_;
  for (const Option& option : options_)
    SetOptionValue(unit_class, option.name, option.text.Render(unit_id, cells));
  return unit_class;
}

UnitClasses ResourceOptions::ListClasses(const MemberTable& table, uint64_t begin, uint64_t end) const {
  if (options_.empty()) return {{constant_class_, {begin, end}}};
  UnitClasses classes;
  std::vector<std::string_view> cells;
  for (uint64_t row = begin; row < end; ++row) {
    SplitPackedRow(table.GetPackedRow(row), cells);
    classes[ResolveClass(row, cells)].Insert(row);
  }
  return classes;
}

void ResourceOptions::CheckRows(const ParsedTable& table) const {
  std::vector<std::string_view> cells;
  UnitClass unit_class;
  for (uint64_t row = 0; row < table.members.row_count() && !options_.empty(); ++row) {
    SplitPackedRow(table.members.GetPackedRow(row), cells);
    for (const Option& option : options_) {
      if (std::ranges::any_of(option.column_indices, [&](size_t index) { return index >= cells.size(); }))
        continue;
      try {
        SetOptionValue(unit_class, option.name, option.text.Render(row, cells));
      } catch (const Error& error) {
        if (option.column_indices.empty()) throw;
        table.RefuseCell(row, option.column_indices.front(), error.what());
      }
    }
  }
}

std::string DescribeThreadSetting(const ResourceTexts& texts) {
  const auto get_text = [&](const char* name) { return texts.contains(name) ? texts.at(name) : ""; };
  return get_text("cores") + (get_text("nodes").empty() ? "" : " on each of " + get_text("nodes"));
}

}  // namespace metacomm

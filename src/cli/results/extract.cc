#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "cli/results/unit_filter_options.h"
#include "table/output/file_set.h"
#include "table/output/output_collector.h"

namespace metacomm {
namespace {

struct ExtractOptions {
  std::string output_directory;
  std::string target_directory;
  UnitFilter filter{.status = "saved"};
  std::vector<std::string> field_names;
};

// Maps the names of the selected result fields that hold files to the paths of those files, which may
// have placeholders.
std::map<std::string, std::string> ListFiles(const RunResults& results,
                                             const std::vector<std::string>& field_names) {
  const MemberDefinition& definition = results.RequireTableJob("extract").definition;
  std::map<std::string, std::string> files;
  if (!definition.discards_standard_output) files.emplace(kStandardOutputField, kStandardOutputField);
  for (const OutputDeclaration& output : ParseOutputDeclarations(definition.outputs)) {
    const bool is_standard_output = output.file == OutputDeclaration::kStandardOutputFile;
    if (output.kind == OutputKind::kFile) files[output.name] = is_standard_output ? output.name : output.file;
  }
  for (const std::string& name : field_names) {
    if (files.contains(name)) continue;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--fields: {} is neither stdout nor the name of an --output-file", name));
  }
  std::erase_if(files, [&](const auto& file) {
    return !field_names.empty() && std::ranges::count(field_names, file.first) == 0;
  });
  if (files.empty())
    throw Error(ErrorCode::kInvalidArgument, "the run saved no files; `metacomm export` gives its numbers");
  return files;
}

int ExtractFiles(const ExtractOptions& options) {
  RunResults results(options.output_directory);
  const auto files = ListFiles(results, options.field_names);
  const RangeSet units = SelectUnits(results, options.filter);
  const MemberTable& members = results.table_job()->members;
  const NameIndex columns(members.column_names());
  std::map<std::string, TextTemplate> path_templates;
  for (const auto& [field_name, file] : files)
    path_templates.try_emplace(field_name, file, TextTemplate::Syntax::kBraces, "output " + field_name,
                               columns);
  std::vector<std::string_view> cells;
  results.reader().ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
    const auto write_file = [&](std::string_view file, ByteView contents) {
      const auto path = std::filesystem::path(options.target_directory) / std::to_string(unit_id) /
                        NormalizeScratchPath(file, "extract");
      std::filesystem::create_directories(path.parent_path());
      ReplaceFile(path, AsText(contents), {.is_durable = false});
    };
    SplitPackedRow(members.GetPackedRow(unit_id), cells);
    for (const auto& [field_name, path_template] : path_templates) {
      const PackedValue field =
          LocateField(results.GetLayout(result.type_id).type(), result.bytes, field_name);
      if (field.type->kind() != Type::Kind::kRecord) {
        write_file(path_template.Render(unit_id, cells), field.bytes.subspan(kArrayLengthSize));
        continue;
      }
      for (const auto& [file, contents] : UnpackFileSet(field.bytes)) write_file(file, contents);
    }
  });
  fmt::print(stderr, "Extracted the files of {} units into {}.\n", units.size(), options.target_directory);
  return 0;
}

CommandAction DefineExtract(CLI::App& command) {
  const auto options = std::make_shared<ExtractOptions>();
  command.add_option("DIR", options->output_directory, "The output directory of the run")->required();
  command.add_option("--output", options->target_directory, "Gets a subdirectory for each unit id")
      ->type_name("DIR")
      ->required();
  AddFieldOption(command, options->field_names);
  AddUnitFilterOptions(command, options->filter);
  return [options] { return ExtractFiles(*options); };
}

const CommandRegistration kExtract("extract", "Write the saved files of a table run's members",
                                   DefineExtract);

}  // namespace
}  // namespace metacomm

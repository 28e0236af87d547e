#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "cli/results/unit_filter_options.h"
#include "table/input/text.h"
#include "table/output/file_set.h"
#include "table/output/output_collector.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Has the relative path of each extracted file, followed by a zero byte.
constexpr const char* kManifestFile = ".metacomm-extracted";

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

// Removes the files that the manifest of an earlier extraction lists, and the directories that are then
// empty.
void RemoveEarlierExtraction(const fs::path& directory) {
  std::ifstream manifest(directory / kManifestFile);
  for (std::string file; std::getline(manifest, file, '\0');) {
    std::error_code is_not_empty;
    fs::path path = NormalizeScratchPath(file, kManifestFile);
    fs::remove(directory / path);
    while (!(path = path.parent_path()).empty()) fs::remove(directory / path, is_not_empty);
  }
  if (manifest.is_open()) return;
  for (const auto& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (std::to_string(ParseNumber<uint64_t>(name).value_or(0)) != name) continue;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--output: {} would be taken for the files of a unit; remove it, or use another "
                            "directory",
                            entry.path().string()));
  }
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
  const fs::path directory = options.target_directory;
  fs::create_directories(directory);
  RemoveEarlierExtraction(directory);
  std::ofstream manifest(directory / kManifestFile);
  std::vector<std::string_view> cells;
  results.reader().ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
    const auto write_file = [&](std::string_view file, ByteView contents) {
      const fs::path path = fs::path(std::to_string(unit_id)) / NormalizeScratchPath(file, "extract");
      if (!(manifest << path.native() << '\0' << std::flush))
        ThrowSystemError("write " + (directory / kManifestFile).string());
      fs::create_directories((directory / path).parent_path());
      ReplaceFile(directory / path, AsText(contents), {.is_durable = false});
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
  PrintWarnings(AssessSelection(results, options.filter).ListWarnings());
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

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "cli/results/unit_filter_options.h"
#include "export/saved_files.h"
#include "table/input/text.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Has the relative path of each extracted file, followed by a zero byte.
constexpr const char* kManifestFile = ".metacomm-extracted";

struct ExtractOptions {
  std::string output_directory, stage_name;
  std::string target_directory;
  UnitFilter filter{.status = "saved"};
  std::vector<std::string> field_names;
};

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
  RunResults results(options.output_directory, LoadStageView(options.output_directory, options.stage_name));
  const SavedFiles files(results.RequireTableJob("extract"), options.field_names);
  if (files.empty())
    throw Error(ErrorCode::kInvalidArgument, "the run saved no files; `metacomm export` gives its numbers");
  const RangeSet units = SelectUnits(results, options.filter);
  std::vector<std::string> field_names = options.field_names;
  for (const OutputDeclaration& output : ParseOutputDeclarations(results.table_job()->definition.outputs)) {
    if (options.field_names.empty() && output.kind == OutputKind::kFile && output.store == StorePolicy::kSite)
      field_names.push_back(output.name);
  }
  results.ExcludeStoredFields();
  results.IncludeStoredFields(field_names);
  results.FetchStoredFields(units);
  const fs::path directory = options.target_directory;
  fs::create_directories(directory);
  RemoveEarlierExtraction(directory);
  std::ofstream manifest(directory / kManifestFile);
  results.reader().ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
    std::map<std::string, ByteView> written_files;
    const auto write_file = [&](const std::string& file, ByteView contents) {
      if (!std::ranges::equal(written_files.try_emplace(file, contents).first->second, contents)) {
        throw Error(
            ErrorCode::kInvalidArgument,
            fmt::format(
                "two fields of unit {} have different files named {}; extract them separately with --fields",
                unit_id, file));
      }
      const fs::path path = fs::path(std::to_string(unit_id)) / file;
      if (!(manifest << path.native() << '\0' << std::flush))
        ThrowSystemError("write " + (directory / kManifestFile).string());
      fs::create_directories((directory / path).parent_path());
      ReplaceFile(directory / path, AsText(contents), {.is_durable = false});
    };
    files.VisitFiles(unit_id, results.GetLayout(result.type_id).type(), result.bytes, write_file);
  });
  fmt::print(stderr, "Extracted the files of {} units into {}.\n", units.size(), options.target_directory);
  PrintWarnings(AssessSelection(results, options.filter).ListWarnings());
  return 0;
}

CommandAction DefineExtract(CLI::App& command) {
  const auto options = std::make_shared<ExtractOptions>();
  command.add_option("DIR", options->output_directory, "The output directory of the run")->required();
  AddStageOption(command, options->stage_name);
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

#include "table/member/table_setup.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/quantity.h"
#include "result_log/reader/result_reader.h"
#include "table/input/parameter_table.h"
#include "table/member/member_runner.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Every worker holds the templates and shared inputs in memory.
constexpr uint64_t kMaxInputSize = uint64_t{256} << 20;
constexpr size_t kMaxFailureFileCount = 16;

[[noreturn]] void RefuseRequest(const std::string& message) {
  throw Error(ErrorCode::kInvalidArgument, message);
}

// Also reads pipes.
std::string ReadUserFile(const std::string& path, std::string_view option) {
  if (fs::is_directory(path))
    RefuseRequest(fmt::format("{} {}: expected a file, found a directory", option, path));
  std::ifstream file(path, std::ios::binary);
  if (!file) RefuseRequest(fmt::format("{} {}: {}", option, path, std::strerror(errno)));
  std::string contents;
  std::vector<char> buffer(1 << 20);
  while (file.read(buffer.data(), buffer.size()).gcount() > 0) contents.append(buffer.data(), file.gcount());
  if (file.bad()) ThrowSystemError("read " + path);
  return contents;
}

class InputFileReader {
 public:
  void ReadTemplate(const std::string& text, std::vector<InputFile>& files) {
    auto [source, target] = SplitOption(text);
    if (source == text && target.extension() == ".tpl") target.replace_extension();
    files.push_back(ReadInputFile(source, target, "--template"));
  }

  void ReadSharedInput(const std::string& text, std::vector<InputFile>& files) {
    const auto [source, target] = SplitOption(text);
    if (!fs::is_directory(source)) return files.push_back(ReadInputFile(source, target, "--shared-input"));
    std::set<fs::path> paths;
    for (const auto& entry :
         fs::recursive_directory_iterator(source, fs::directory_options::follow_directory_symlink)) {
      if (entry.is_regular_file()) paths.insert(entry.path());
    }
    if (paths.empty()) RefuseRequest("--shared-input " + text + ": the directory has no files");
    for (const fs::path& path : paths) {
      files.push_back(ReadInputFile(path, target / path.lexically_relative(source), "--shared-input"));
    }
  }

 private:
  // The default target is the source's path if that lies below the working directory, and otherwise its name.
  static std::pair<fs::path, fs::path> SplitOption(const std::string& text) {
    if (const size_t colon = text.rfind(':'); colon != std::string::npos && !fs::exists(text)) {
      return {text.substr(0, colon), text.substr(colon + 1)};
    }
    fs::path path = fs::path(text).lexically_normal();
    if (!path.has_filename()) path = path.parent_path();
    return {text, path.empty() || path.is_absolute() || *path.begin() == ".." ? path.filename() : path};
  }

  InputFile ReadInputFile(const fs::path& source, const fs::path& target, const char* option) {
    std::error_code error;
    const uint64_t size = fs::file_size(source, error);
    if (!error) total_size_ += size;
    if (total_size_ > kMaxInputSize) {
      RefuseRequest(
          fmt::format("{} {}: templates and shared inputs exceed {} MiB; copy large files to each site "
                      "and give the command their absolute path",
                      option, source.string(), kMaxInputSize >> 20));
    }
    const std::string contents = ReadUserFile(source, option);
    InputFile file{NormalizeScratchPath(target.string(), option), access(source.c_str(), X_OK) == 0,
                   ComputeSha256(AsBytes(contents)), SharedBytes::Copy(AsBytes(contents))};
    if (!targets_.insert(file.target).second) {
      RefuseRequest(
          fmt::format("{} {}: another input also has the target {}", option, source.string(), file.target));
    }
    return file;
  }

  uint64_t total_size_ = 0;
  std::set<std::string> targets_;
};

void CheckOutputs(MemberDefinition& definition) {
  for (const auto& [site_name, abi] : definition.output_abis) ParseAbi(abi);
  if (const uint64_t size = MakeResultType(definition, "")->size(); size > kMaxResultSize) {
    RefuseRequest(fmt::format("the declared outputs have {}; the limit is {}", FormatSize(size),
                              FormatSize(kMaxResultSize)));
  }
  for (const OutputDeclaration& output : ParseOutputDeclarations(definition.outputs)) {
    const auto& inputs = definition.shared_inputs;
    if (std::ranges::count(inputs, output.file, &InputFile::target) == 0) continue;
    RefuseRequest(
        fmt::format("the output {} is also a shared input, which would hide a member that does not "
                    "write it; remove the old file",
                    output.file));
  }
  if (definition.failure_files.size() > kMaxFailureFileCount) {
    RefuseRequest(fmt::format("--failure-file: at most {} files", kMaxFailureFileCount));
  }
  for (std::string& file : definition.failure_files) file = NormalizeScratchPath(file, "--failure-file");
}

// A log that cannot be read is left to the master, which may repair it from a replica and checks the job too.
std::optional<std::string> ReadStoredAttributes(const std::string& output_directory) {
  try {
    const ResultReader reader(output_directory);
    if (reader.state().job) return reader.state().job->attributes;
  } catch (const Error&) {
    return std::nullopt;
  }
  return std::nullopt;
}

}  // namespace

TableJob BuildTableJob(const TableRequest& request) {
  TableJob job{.table_path = request.table_path,
               .working_directory = fs::current_path(),
               .definition = request.definition};
  MemberDefinition& definition = job.definition;
  InputFileReader reader;
  for (const std::string& text : request.templates) reader.ReadTemplate(text, definition.templates);
  for (const std::string& text : request.shared_inputs)
    reader.ReadSharedInput(text, definition.shared_inputs);
  CheckOutputs(definition);

  const std::string contents = ReadUserFile(request.table_path, "--table");
  job.table_sha256 = ComputeSha256(AsBytes(contents));
  ParameterUses uses{definition.command};
  for (size_t index = 0; index < request.templates.size(); ++index)
    uses.templates.push_back({request.templates[index], AsText(definition.templates[index].contents)});
  const std::vector<OutputDeclaration> outputs = ParseOutputDeclarations(definition.outputs);
  for (const OutputDeclaration& output : outputs)
    uses.paths.push_back({"output " + output.name, output.file});
  ParsedTable table = ReadParameterTable(contents, request.table_path, request.format, uses);
  definition.column_names = table.members.column_names();
  for (const std::string& warning : table.warnings) fmt::print(stderr, "metacomm: warning: {}\n", warning);
  job.members = std::move(table.members);
  return job;
}

void InstallTableJob(const TableJob& job, const std::string& output_directory, bool may_append) {
  if (const auto attributes = ReadStoredAttributes(output_directory)) {
    const uint64_t row_count = CheckJobAttributes(job, *attributes);
    if (row_count < job.members.row_count() && !may_append) {
      RefuseRequest(
          fmt::format("{} has {} rows, but the run in {} has {}; add --append to run the new rows too",
                      job.table_path, job.members.row_count(), output_directory, row_count));
    }
  }
  StoreTableJob(job, output_directory);
}

}  // namespace metacomm

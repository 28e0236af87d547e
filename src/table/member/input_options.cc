#include "table/member/input_options.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstring>

#include "table/input/sha256_digest.h"
#include "table/member/staging/file_cache.h"
#include "table/member/staging/member_inputs.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Every worker holds the templates in memory.
constexpr uint64_t kMaxTemplateSize = uint64_t{240} << 20;
constexpr size_t kMaxSharedEntryCount = 100'000;

[[noreturn]] void RefuseOption(std::string_view option, const std::string& value, std::string_view problem) {
  throw Error(ErrorCode::kInvalidArgument, fmt::format("{} {}: {}", option, value, problem));
}

void CheckReadable(const std::string& path, std::string_view option) {
  if (access(path.c_str(), R_OK) != 0) RefuseOption(option, path, std::strerror(errno));
}

std::pair<fs::path, fs::path> SplitOption(const std::string& text) {
  if (const size_t colon = text.rfind(':'); colon != std::string::npos && !fs::exists(text))
    return {text.substr(0, colon), text.substr(colon + 1)};
  return {text, GetDefaultTarget(text)};
}

class InputOptionReader {
 public:
  explicit InputOptionReader(MemberDefinition& definition) : definition_(definition) {
    for (const OutputDeclaration& output : ParseOutputDeclarations(definition.outputs))
      outputs_.insert(output.file);
  }

  void ReadTemplate(const std::string& text) {
    auto [source, target] = SplitOption(text);
    if (source == text && target.extension() == ".tpl") target.replace_extension();
    std::error_code error;
    if (const uint64_t size = fs::file_size(source, error); !error) template_size_ += size;
    if (template_size_ > kMaxTemplateSize)
      RefuseOption("--template", source, fmt::format("the templates exceed {} MiB", kMaxTemplateSize >> 20));
    const std::string contents = ReadUserFile(source, "--template");
    definition_.templates.push_back({NormalizeScratchPath(target.string(), "--template"),
                                     access(source.c_str(), X_OK) == 0,
                                     Sha256Digest(AsBytes(contents)).FormatDigest(),
                                     SharedBytes::Copy(AsBytes(contents)), contents.size()});
    definition_.templates.back().metadata = ReadFileMetadata(source);
    ClaimTarget("--template", source, definition_.templates.back().target);
    template_targets_.insert(definition_.templates.back().target);
  }

  void ReadSharedInput(const std::string& text) {
    const auto [source, target] = SplitOption(text);
    FileSelection tree;
    const bool is_directory = fs::is_directory(source);
    if (!is_directory) AddSharedFile(source, target);
    NormalizeScratchPath((target / "*").string(), "--shared-input");
    if (!SelectTree(source, target, kMaxSharedEntryCount, tree))
      RefuseOption("--shared-input", text, fmt::format("it has more than {} entries", kMaxSharedEntryCount));
    definition_.shared_links.merge(tree.links);
    if (!is_directory) return;
    if (tree.source_paths.empty()) RefuseOption("--shared-input", text, "the directory has no files");
    definition_.shared_directories.merge(tree.directories);
    std::vector<std::string> withheld_paths;
    // A model's directory that has been used has old versions of the filled templates and the outputs.
    for (const auto& [file_target, source_path] : tree.source_paths) {
      if (template_targets_.contains(file_target)) continue;
      if (!outputs_.contains(file_target)) AddSharedFile(source_path, file_target);
      if (IsOutput(file_target)) withheld_paths.push_back(source_path);
    }
    if (withheld_paths.empty()) return;
    fmt::print(stderr,
               "metacomm: warning: members do not get {}{}, as part of a declared output; use --input for a "
               "file that the model also reads\n",
               withheld_paths[0],
               withheld_paths.size() > 1 ? fmt::format(" and {} more", withheld_paths.size() - 1) : "");
  }

 private:
  bool IsOutput(fs::path target) const {
    while (!target.empty() && !outputs_.contains(target)) target = target.parent_path();
    return !target.empty();
  }

  void ClaimTarget(std::string_view option, const std::string& source, const std::string& target) {
    if (!targets_.insert(target).second)
      RefuseOption(option, source, "another input also has the target " + target);
  }

  void AddSharedFile(const std::string& source, const std::string& target) {
    CheckReadable(source, "--shared-input");
    const InputFile& file = definition_.shared_inputs.emplace_back(
        describer_.DescribeFile(source, NormalizeScratchPath(target, "--shared-input")));
    ClaimTarget("--shared-input", source, file.target);
    if (outputs_.contains(file.target))
      RefuseOption("--shared-input", source,
                   "it is also an output, which would hide a member that does not write it");
  }

  MemberDefinition& definition_;
  InputFileDescriber describer_;
  uint64_t template_size_ = 0;
  std::set<std::string> targets_, template_targets_, outputs_;
};

}  // namespace

std::string ReadUserFile(const std::string& path, std::string_view option) {
  if (fs::is_directory(path)) RefuseOption(option, path, "expected a file, found a directory");
  CheckReadable(path, option);
  std::string contents;
  if (std::error_code error; fs::is_regular_file(path, error)) contents.reserve(fs::file_size(path));
  ReadBlocks(path, 0, [&](ByteView block) { contents += AsText(block); });
  return contents;
}

void ReadInputOptions(const std::vector<std::string>& templates,
                      const std::vector<std::string>& shared_inputs, MemberDefinition& definition) {
  InputOptionReader reader(definition);
  for (const std::string& text : templates) reader.ReadTemplate(text);
  for (const std::string& text : shared_inputs) reader.ReadSharedInput(text);
}

}  // namespace metacomm

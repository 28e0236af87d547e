#include "table/output/output_collector.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/file_system.h"
#include "base/quantity.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

Abi GetOutputAbi(const MemberDefinition& definition, const std::string& site_name) {
  const auto abi = definition.output_abis.find(site_name);
  return abi != definition.output_abis.end() ? ParseAbi(abi->second) : GetNativeAbi();
}

ExecutionOutcome MakeFailure(std::string message) {
  return {ExecutionOutcome::Kind::kFailure, std::move(message)};
}

}  // namespace

TypePtr MakeResultType(const MemberDefinition& definition, const std::string& site_name) {
  const Abi abi = GetOutputAbi(definition, site_name);
  const TypePtr character = Type::MakeScalar(CType::kChar, abi);
  std::vector<Field> fields;
  if (!definition.discards_standard_output) {
    fields.push_back({std::string(kStandardOutputField), Type::MakeVariableArray(character)});
  }
  for (const OutputDeclaration& output : ParseOutputDeclarations(definition.outputs)) {
    fields.push_back({output.name, output.MakeType(abi), output.units});
  }
  fields.push_back(
      {std::string(kExecutableDigestField), Type::MakeArray(character, {kExecutableDigestSize})});
  return Type::MakeRecord(std::move(fields));
}

OutputCollector::OutputCollector(const MemberDefinition& definition, const std::string& site_name)
    : declarations_(ParseOutputDeclarations(definition.outputs)),
      abi_(GetOutputAbi(definition, site_name)),
      requires_finite_values_(definition.requires_finite_values),
      saves_standard_output_(!definition.discards_standard_output) {}

bool OutputCollector::NeedsStandardOutput() const {
  return saves_standard_output_ || std::ranges::count(declarations_, OutputDeclaration::kStandardOutputFile,
                                                      &OutputDeclaration::file) > 0;
}

std::vector<std::string> OutputCollector::ListPaths(uint64_t, std::span<const std::string_view>) const {
  std::vector<std::string> paths;
  for (const OutputDeclaration& declaration : declarations_) {
    if (declaration.file != OutputDeclaration::kStandardOutputFile) paths.push_back(declaration.file);
  }
  return paths;
}

bool OutputCollector::IsOutputPath(uint64_t unit_id, std::span<const std::string_view> cells,
                                   const std::string& path) const {
  return std::ranges::count(ListPaths(unit_id, cells), path) > 0;
}

ExecutionOutcome OutputCollector::CollectOutputs(const FinishedAttempt& attempt, Bytes& output) {
  const size_t initial_size = output.size();
  const ExecutionOutcome size_failure =
      MakeFailure(fmt::format("the outputs exceed the limit of {}", FormatSize(kMaxResultSize)));
  if (saves_standard_output_) {
    PackVariableArray(attempt.standard_output.size(), AsBytes(attempt.standard_output), output);
  }
  for (const OutputDeclaration& declaration : declarations_) {
    const bool is_standard_output = declaration.file == OutputDeclaration::kStandardOutputFile;
    std::string file_contents;
    if (!is_standard_output) {
      const std::filesystem::path path = attempt.scratch_path / declaration.file;
      std::error_code error;
      const uint64_t size = std::filesystem::file_size(path, error);
      if (error) return MakeFailure(fmt::format("output {} is missing", declaration.file));
      if (size + output.size() - initial_size > kMaxResultSize) return size_failure;
      file_contents = ReadFile(path);
    }
    const std::string problem =
        PackOutput(declaration, abi_, requires_finite_values_,
                   is_standard_output ? attempt.standard_output : file_contents, output);
    if (problem.empty()) continue;
    return MakeFailure(fmt::format(
        "{} {}", is_standard_output ? "the standard output" : "output " + declaration.file, problem));
  }
  output.insert(output.end(), attempt.executable_digest.begin(), attempt.executable_digest.end());
  return output.size() - initial_size > kMaxResultSize ? size_failure : ExecutionOutcome{};
}

}  // namespace metacomm

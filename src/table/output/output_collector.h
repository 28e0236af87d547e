// Turns what a member wrote into its packed result (docs/table-outputs.md).
#pragma once

#include <filesystem>
#include <set>
#include <span>
#include <utility>

#include "datatype/field_attributes.h"
#include "ensemble/ensemble.h"
#include "table/input/text_template.h"
#include "table/output/file_set.h"
#include "table/output/output_declaration.h"

namespace metacomm {

// The number of hexadecimal digits of the executable's SHA-256 that a result records.
constexpr size_t kExecutableDigestSize = 16;

// The job's result type: the standard output, the declared outputs and the digest of the executable. Each
// result has its own type, in which the member's files may refine those of the outputs, and add coordinates.
TypePtr MakeResultType(const MemberDefinition& definition);

// An attempt whose command has exited with status 0.
struct FinishedAttempt {
  uint64_t unit_id = 0;
  std::span<const std::string_view> cells;
  std::filesystem::path scratch_path;
  std::string_view standard_output;
  std::string_view executable;  // Absolute, or relative to scratch_path.
  std::span<const std::string> arguments;
  std::string_view executable_digest;      // Of kExecutableDigestSize bytes.
  std::set<std::string> unchanged_inputs;  // They match the glob of an output, but are not part of it.
};

class OutputCollector {
 public:
  // Throws kInvalidArgument for an invalid declaration.
  OutputCollector(const MemberDefinition& definition, const std::string& site_name);

  // Whether the standard output is saved or parsed.
  bool NeedsStandardOutput() const;
  // The paths or globs of a member's outputs, relative to its scratch directory. Throws kInvalidArgument if a
  // cell leads out of that directory.
  std::vector<std::string> ListPaths(uint64_t unit_id, std::span<const std::string_view> cells) const;
  // Those that are parsed for values, each with its declaration.
  std::vector<std::pair<std::string, const OutputDeclaration*>> ListValuePaths(
      uint64_t unit_id, std::span<const std::string_view> cells) const;

  // On success, appends the packed result to `output`, and returns its type. Otherwise the outcome has a
  // message of one line, and the appended bytes are unspecified. Throws if the file system fails.
  ExecutionOutcome CollectOutputs(const FinishedAttempt& attempt, Bytes& output);
  // Returns why the run must end, if CollectOutputs has found that since the previous call.
  std::optional<std::string> TakeConflict() { return std::exchange(conflict_, std::nullopt); }

 private:
  std::string RenderPath(size_t index, uint64_t unit_id, std::span<const std::string_view> cells) const;
  void CollectOutput(const OutputDeclaration& declaration, const std::string& path,
                     const FinishedAttempt& attempt, std::vector<Field>& fields, TimeRanks& time_ranks,
                     Bytes& output);

  std::vector<OutputDeclaration> declarations_;
  std::vector<TextTemplate> path_templates_;
  std::optional<Abi> producer_abi_;  // Declared, or found at its first use.
  bool requires_finite_values_;
  bool saves_standard_output_;
  bool has_check_;
  bool saves_directory_details_, saves_time_ranks_;
  std::optional<std::string> conflict_;
};

}  // namespace metacomm

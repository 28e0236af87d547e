// Turns what a member wrote into its packed result (docs/table-outputs.md).
#pragma once

#include <filesystem>
#include <span>

#include "ensemble/ensemble.h"
#include "table/output/output_declaration.h"

namespace metacomm {

// The number of hexadecimal digits of the executable's SHA-256 that a result records.
constexpr size_t kExecutableDigestSize = 16;

// The type in which the workers of `site_name` pack their results: the standard output, the declared outputs
// and the digest of the executable.
TypePtr MakeResultType(const MemberDefinition& definition, const std::string& site_name);

// An attempt whose command has exited with status 0.
struct FinishedAttempt {
  uint64_t unit_id = 0;
  std::span<const std::string_view> cells;
  std::filesystem::path scratch_path;
  std::string_view standard_output;
  std::string_view executable;  // Absolute, or relative to scratch_path.
  std::span<const std::string> arguments;
  std::string_view executable_digest;  // Of kExecutableDigestSize bytes.
};

class OutputCollector {
 public:
  // Throws kInvalidArgument for an invalid declaration.
  OutputCollector(const MemberDefinition& definition, const std::string& site_name);

  // Whether the standard output is saved or parsed.
  bool NeedsStandardOutput() const;
  // The paths of a member's outputs, relative to its scratch directory.
  std::vector<std::string> ListPaths(uint64_t unit_id, std::span<const std::string_view> cells) const;
  // Whether the file at `path`, in normal form, would be collected.
  bool IsOutputPath(uint64_t unit_id, std::span<const std::string_view> cells, const std::string& path) const;

  // Appends the packed result to `output`. Otherwise the outcome has a message of one line, and the appended
  // bytes are unspecified. The caller must pass on the whole outcome, also that of a success.
  ExecutionOutcome CollectOutputs(const FinishedAttempt& attempt, Bytes& output);

 private:
  std::vector<OutputDeclaration> declarations_;
  Abi abi_;
  bool requires_finite_values_;
  bool saves_standard_output_;
};

}  // namespace metacomm

// Lets a resumed worker execute a unit with the variables of an earlier launch (docs/internals/contexts.md).
#pragma once

#include <optional>
#include <vector>

#include "ensemble/identity/fingerprint.h"

namespace metacomm {

// The value of each variable by its name, or nullopt to unset it.
using VariableOverrides = std::map<std::string, std::optional<std::string>>;

// Precedes a variable's name in the key of its short value. The key of its digest has '$' instead.
constexpr char kShortValuePrefix = '=';

// Returns the values of those variables of `environment` that are so short that their digests determine them.
// `environment` is this process's, from DescribeEnvironment.
std::map<std::string, std::string> SelectShortValues(const Fingerprint& environment);

// Returns the overrides that undo all changes from `former` to `current`, which have digests and short
// values. It returns none if a long value has changed: in a mix of both, "$WORK/$RUN" could name other files.
VariableOverrides ListFormerValues(const Fingerprint& former, const Fingerprint& current);

// Overrides variables of this process during its lifetime. Only the thread that computes units may use it.
class ScopedVariables {
 public:
  explicit ScopedVariables(const VariableOverrides& overrides);
  ScopedVariables(const ScopedVariables&) = delete;
  ScopedVariables& operator=(const ScopedVariables&) = delete;
  ~ScopedVariables();

  // Applies the overrides of the existing instance, if any, to the "NAME=VALUE" `entries` of a child process.
  static void OverrideEntries(std::vector<std::string>& entries);

 private:
  VariableOverrides previous_values_;
};

}  // namespace metacomm

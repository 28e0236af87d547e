#include "ensemble/context/former_variables.h"

#include <cstdlib>

#include "base/text.h"
#include "ensemble/context/environment.h"
#include "ensemble/context/result_text.h"

namespace metacomm {
namespace {

// There are few enough such values to try each against its digest, so storing them reveals nothing more.
constexpr size_t kMaxWordSize = 6, kMaxNumberSize = 10;
constexpr std::string_view kCredentialParts = "pass passwd password pgpassword pwd pin secret token key";

const VariableOverrides* active_overrides = nullptr;

std::optional<std::string> ReadVariable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value != nullptr ? std::optional<std::string>(value) : std::nullopt;
}

void SetVariables(const VariableOverrides& variables) {
  for (const auto& [name, value] : variables) {
    if (value) {
      setenv(name.c_str(), value->c_str(), 1);
    } else {
      unsetenv(name.c_str());
    }
  }
}

}  // namespace

std::map<std::string, std::string> SelectShortValues(const Fingerprint& environment) {
  std::map<std::string, std::string> values;
  for (const auto& [key, digest] : environment) {
    const std::string name = key.substr(1);
    const std::optional<std::string> value = ReadVariable(name);
    // The program may have changed the variable since its start.
    if (value && value->size() <= (ParseNumber<double>(*value) ? kMaxNumberSize : kMaxWordSize) &&
        !HasLabelPart(name, kCredentialParts) && ComputeVariableDigest(name, *value) == digest)
      values[kShortValuePrefix + name] = *value;
  }
  return values;
}

VariableOverrides ListFormerValues(const Fingerprint& former, const Fingerprint& current) {
  VariableOverrides overrides;
  for (const auto& [key, digest] : former) {
    if (!key.starts_with('$') || (current.contains(key) && current.at(key) == digest)) continue;
    const auto value = former.find(kShortValuePrefix + key.substr(1));
    if (value == former.end()) return {};
    overrides[key.substr(1)] = value->second;
  }
  for (const auto& [key, digest] : current) {
    if (!key.starts_with('$') || former.contains(key)) continue;
    // `former` also lacks a variable whose value was the directory of an allocation.
    const auto value = current.find(kShortValuePrefix + key.substr(1));
    if (value == current.end() || value->second.find('/') != std::string::npos) return {};
    overrides[key.substr(1)] = std::nullopt;
  }
  return overrides;
}

ScopedVariables::ScopedVariables(const VariableOverrides& overrides) {
  for (const auto& [name, value] : overrides) previous_values_[name] = ReadVariable(name);
  SetVariables(overrides);
  active_overrides = &overrides;
}

ScopedVariables::~ScopedVariables() {
  active_overrides = nullptr;
  SetVariables(previous_values_);
}

void ScopedVariables::OverrideEntries(std::vector<std::string>& entries) {
  if (active_overrides == nullptr) return;
  for (const auto& [name, value] : *active_overrides) {
    const std::string prefix = name + '=';
    std::erase_if(entries, [&](const std::string& entry) { return entry.starts_with(prefix); });
    if (value) entries.push_back(prefix + *value);
  }
}

}  // namespace metacomm

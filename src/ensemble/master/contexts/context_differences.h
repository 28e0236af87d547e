// In which code, files and variables two contexts differ.
#pragma once

#include "ensemble/master/contexts/context_registry.h"

namespace metacomm {

// Returns names such as "executable" or "$RAIN_SCALE".
std::vector<std::string> ListContextDifferences(const ContextRegistry& registry, const ContextRecord& trusted,
                                                const ContextRecord& record);
// Returns the differences from the most similar trusted context. They are complete once it has a result.
std::vector<std::string> CompareWithTrusted(const ContextRegistry& registry, const ContextRecord& record);
bool IsVariableDifference(const std::string& difference);
// Whether there are `differences`, and each is in live_variables, or is the variable of a tool.
bool AreLiveVariables(const JobDescription& job, std::span<const std::string> differences);
// Returns "site NAME (host NAME) PREDICATE. It differs in ...".
std::string DescribeContext(const ContextRecord& record, const std::string& predicate,
                            std::span<const std::string> differences);

}  // namespace metacomm

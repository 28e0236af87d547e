// Separates the results in a text from the metadata of its execution: run times, dates, hosts and builds.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace metacomm {

// Returns the runs of letters in lower case: "CPU_time" and "cpuTime" give "cpu" and "time".
std::vector<std::string> SplitLabel(std::string_view label);
// Whether one of the parts of `label` is among the space-separated `words`.
bool HasLabelPart(std::string_view label, std::string_view words);
// `label` is the path of a field, or the text that precedes a value.
bool IsMetadataLabel(std::string_view label, bool is_number, bool has_fraction = false);

// Visits the numbers and the other words of `text` in order. It passes an empty word for metadata, and for a
// word with a digit or a path. A number is a whole word.
void VisitText(std::string_view text, const std::function<void(double, bool is_metadata)>& visit_number,
               const std::function<void(std::string_view)>& visit_word);

}  // namespace metacomm

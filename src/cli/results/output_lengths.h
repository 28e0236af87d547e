// Finds series that a model has cut short at the end of a line or a value, which no reader can tell from
// complete ones.
#pragma once

#include <string>

namespace metacomm {

// After a table run or a study: reports each text or raw output without a `shape` whose length differs
// between the saved members, and returns false if there is one. It reads no stored field.
bool CheckOutputLengths(const std::string& output_directory);

}  // namespace metacomm

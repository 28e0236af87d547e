#pragma once

#include <string>

namespace metacomm {

// Whether JobRecord::attributes are those of a study. The unit ids of its log are not the rows of a stage.
bool AreStudyAttributes(const std::string& attributes);

}  // namespace metacomm

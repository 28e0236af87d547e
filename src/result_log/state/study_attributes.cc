#include "result_log/state/study_attributes.h"

namespace metacomm {

bool AreStudyAttributes(const std::string& attributes) {
  return attributes.starts_with(R"({"study_version":1,)");
}

}  // namespace metacomm

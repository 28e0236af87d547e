#include "status/job_status.h"

#include <chrono>

namespace metacomm {

double GetUnixTime() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

Json FormatStatusDocument(const JobStatus& status) {
  Json document = status;
  for (Json& process : document["processes"]) {
    std::erase_if(process.get_ref<Json::object_t&>(),
                  [](const auto& entry) { return entry.second.is_null(); });
  }
  return document;
}

}  // namespace metacomm

// Projects the time, the link bytes and the space of a whole study from one member of each stage.
#pragma once

#include "study/definition/study_definition.h"

namespace metacomm {

// What one member has needed at one site.
struct MemberMeasurement {
  double seconds = 0;
  double worker_count = 1;  // That it occupies.
  double logged_size = 0;
  std::map<std::string, double> stored_sizes;  // By the name of the result field.
};

struct MeasuredSite {
  std::string name;
  bool is_remote = false;  // It is not the master's.
  double worker_count = 0;
  double bandwidth = 0;  // In bytes per second towards the master, or 0 if unknown.
  std::optional<uint64_t> store_capacity;
  std::map<uint32_t, MemberMeasurement> stages;  // By index; those that have run there.
};

// Returns an empty string if nothing was measured.
std::string FormatStudyProjection(const StudyDefinition& study, const std::vector<MeasuredSite>& sites);

}  // namespace metacomm

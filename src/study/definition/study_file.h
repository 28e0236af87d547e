// Reads and validates a study file (docs/studies.md).
#pragma once

#include <functional>

#include "study/definition/study_definition.h"

namespace metacomm {

struct StudyFileOptions {
  std::vector<std::string> site_names;
  // That of the previous start, or null. Members keep getting what its members have got.
  const StudyDefinition* earlier_study = nullptr;
  bool recomputes = false;
  // Optional. Called for each stage in the study's directory. A kInvalidArgument gets the stage's line.
  std::function<void(const TableJob& job)> check_job;
};

// Reads the file, its tables and its input files, and checks every row. Meanwhile the working directory of
// this process is that of the file. Prints warnings. Throws kInvalidArgument with the line of the mistake.
StudyDefinition ReadStudyFile(const std::string& path, const StudyFileOptions& options);

}  // namespace metacomm

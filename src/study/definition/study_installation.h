// Compares a study with the one that its output directory holds (docs/studies.md).
#pragma once

#include "ensemble/identity/fingerprint.h"
#include "result_log/state/log_lineage.h"
#include "study/definition/study_definition.h"

namespace metacomm {

struct StudyResumeOptions {
  bool may_append = false;
  bool accepts_changes = false;
  std::vector<std::string> site_names;
  bool recomputes = false;
  std::optional<LogLineage>
      adopted_lineage;  // Of the log that the master adopts in place of the directory's.
};

// Stores `study` for the master, and destroys nothing. `fingerprint` is that of its master. Throws
// kInvalidArgument if the log in `output_directory` differs in a way that `options` do not allow.
void InstallStudy(StudyDefinition study, const Fingerprint& fingerprint, const std::string& output_directory,
                  const StudyResumeOptions& options);

// Throws kInvalidArgument if a table of `study` has more rows than `stored_attributes` describe.
void RefuseAppendedStageRows(const StudyDefinition& study, const std::string& stored_attributes,
                             const std::string& output_directory);

// Returns nullopt if the directory has no study, or a damaged one, which a start repairs.
std::optional<StudyDefinition> LoadIntactStudy(const std::string& output_directory);

}  // namespace metacomm

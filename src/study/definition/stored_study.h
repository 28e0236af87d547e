// A study in its output directory. It is stored as table.bin, so the launcher mirrors it, and appends to it,
// as it does for a table run.
#pragma once

#include "study/definition/study_definition.h"

namespace metacomm {

// Replaces `output_directory`/table.bin durably.
void StoreStudy(const StudyDefinition& study, const std::string& output_directory);
// Returns nullopt if the directory has no study. Throws kCorruption. The result is indexed.
std::optional<StudyDefinition> LoadStudy(const std::string& output_directory);
// For readers: returns the stored study that the log's `attributes` describe, which is the previous one while
// no master has accepted a new table.bin. Throws kNotFound.
StudyDefinition LoadLoggedStudy(const std::string& output_directory, const std::string& attributes);

// The job attributes for the result log: JSON with each stage's name, checksums and number of units.
std::string FormatStudyAttributes(const StudyDefinition& study);
// Lists the differences that need --accept-changes; appended rows are none. Throws kInvalidArgument for those
// that need another output directory: other stages or another order of them, and fewer units.
std::vector<std::string> CompareStudyAttributes(const StudyDefinition& study,
                                                const std::string& stored_attributes);

// Sets MemberDefinition::reader_version of every stage.
void SetReaderVersion(StudyDefinition& study, uint32_t version);

// Returns each stage's StageDefinition::checksum, or none if the attributes are not a study's.
std::vector<uint64_t> ListStageChecksums(const std::string& attributes);

// Returns the first stage that has more rows than `stored_attributes` describe.
std::optional<uint32_t> FindExtendedStage(const StudyDefinition& study, const std::string& stored_attributes);

// Whether `study` is `stored`, apart from rows at the end of its tables.
bool IsExtendedStudy(const StudyDefinition& study, const StudyDefinition& stored);

}  // namespace metacomm

// What a worker knows of a stage. The shared input of a study is a serialized vector of these.
#pragma once

#include "ensemble/identity/fingerprint.h"
#include "study/definition/study_definition.h"

namespace metacomm {

struct StageDescription {
  struct Reference {
    StageReference reference;
    std::optional<OutputOption> array_output;  // The declaration of the field, if it is an output_array.
    bool is_file_list = false;                 // The field is an output_file, and may have several files.
    METACOMM_FIELDS(reference, array_output, is_file_list)
  };

  std::string name;
  SharedBytes member_definition;  // From SerializeForWorkers.
  CheckpointOptions checkpoint;
  bool rounds_to_field = false;
  std::vector<Reference> references;
  METACOMM_FIELDS(name, member_definition, checkpoint, rounds_to_field, references)
};

StageDescription DescribeStageForWorkers(const StudyDefinition& study, const StageDefinition& stage);

// Adds the components of one stage to the fingerprint of a study. Those for files keep their names, since all
// stages have the same working directory.
void AddStageComponents(const std::string& stage_name, const Fingerprint& components,
                        Fingerprint& fingerprint);

// Two stages may have different shared inputs with one target. Returns the name of a staged ObservedFile in a
// study.
std::string QualifyStagedName(const std::string& stage_name, const std::string& name);
// The inverse, or nullopt if `name` is that of another stage's shared input.
std::optional<std::string> UnqualifyStagedName(const std::string& stage_name, const std::string& name);

}  // namespace metacomm

#include "study/worker/stage_description.h"

#include <fmt/format.h>

#include "table/member/member_worker.h"
#include "table/member/table_resume.h"

namespace metacomm {
namespace {

std::string FormatSharedInputPrefix(const std::string& stage_name) {
  return fmt::format("{}of the stage {}, ", kSharedInputPrefix, stage_name);
}

}  // namespace

StageDescription DescribeStageForWorkers(const StudyDefinition& study, const StageDefinition& stage) {
  StageDescription description{stage.name, SerializeForWorkers(stage.job.definition), stage.checkpoint,
                               stage.rounds_to_field};
  for (const StageReference& reference : stage.references) {
    StageDescription::Reference& described = description.references.emplace_back(reference);
    if (!reference.field) continue;
    const OutputKind kind = study.GetField(*reference.field).kind;
    described.is_file_list = kind == OutputKind::kFile;
    if (kind != OutputKind::kArray) continue;
    described.array_output =
        study.stages[reference.field->stage_index].job.definition.outputs[reference.field->field_index];
  }
  return description;
}

void AddStageComponents(const std::string& stage_name, const Fingerprint& components,
                        Fingerprint& fingerprint) {
  for (const auto& [name, value] : components) {
    const bool is_file = name.starts_with(kModulePrefix) || name.starts_with(kStagedPrefix);
    fingerprint[is_file ? name : name + FormatStageSuffix(stage_name)] = value;
  }
}

std::string QualifyStagedName(const std::string& stage_name, const std::string& name) {
  if (!name.starts_with(kSharedInputPrefix)) return name;
  return FormatSharedInputPrefix(stage_name) + name.substr(kSharedInputPrefix.size());
}

std::optional<std::string> UnqualifyStagedName(const std::string& stage_name, const std::string& name) {
  if (!name.starts_with(kSharedInputPrefix)) return name;
  const std::string prefix = FormatSharedInputPrefix(stage_name);
  if (!name.starts_with(prefix)) return std::nullopt;
  return std::string(kSharedInputPrefix) + name.substr(prefix.size());
}

}  // namespace metacomm

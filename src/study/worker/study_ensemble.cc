#include "study/worker/study_ensemble.h"

#include "study/definition/stored_study.h"
#include "study/worker/stage_description.h"
#include "study/worker/stage_input.h"
#include "table/member/code_variables.h"
#include "table/member/member_worker.h"
#include "table/member/staging/stored_inputs.h"
#include "table/member/table_resume.h"
#include "table/member/table_update.h"

namespace metacomm {
namespace {

void DefineStagedFiles(const StudyDefinition& study, EnsembleDefinition& ensemble) {
  std::map<std::string, decltype(ensemble.find_staged_digest)> finders;  // By stage name.
  for (const StageDefinition& stage : study.stages) {
    finders[stage.name] = MakeStagedDigestFinder(stage.job, false);
    for (const std::string& name : ListStagedCode(stage.job))
      ensemble.staged_code.insert(QualifyStagedName(stage.name, name));
  }
  ensemble.find_staged_digest = [finders](const std::string& name, bool is_origin_site) {
    std::optional<uint64_t> digest;
    for (const auto& [stage_name, find_digest] : finders) {
      if (const auto own_name = UnqualifyStagedName(stage_name, name); own_name && !digest)
        digest = find_digest(*own_name, is_origin_site);
    }
    return digest;
  };
}

void ScanStagedFile(const StageDefinition& stage, const std::string& path, VariableScan& scan) {
  const MemberDefinition& definition = stage.job.definition;
  for (const auto* files : {&definition.shared_inputs, &definition.command_files.staged}) {
    for (const InputFile& file : *files) {
      if (!path.ends_with(file.target) ||
          QualifyStagedName(stage.name, DescribeStagedFile(file, files == &definition.shared_inputs).path) !=
              path)
        continue;
      if (file.is_inline()) {
        scan.ScanCode(AsText(file.contents));
      } else {
        scan.ScanFile(file.source_path);
      }
    }
  }
}

}  // namespace

MemberDefinition MergeStageFiles(const StudyDefinition& study) {
  MemberDefinition files;
  for (const StageDefinition& stage : study.stages) AddStoredFiles(stage.job.definition, files);
  return files;
}

Fingerprint DescribeStudyCode(const StudyDefinition& study) {
  Fingerprint fingerprint;
  for (const StageDefinition& stage : study.stages)
    AddStageComponents(stage.name, DescribeTableCode(stage.job), fingerprint);
  return fingerprint;
}

EnsembleDefinition DefineStudyEnsemble(const StudyDefinition& study, std::mutex& mutex,
                                       const std::string& output_directory) {
  EnsembleDefinition ensemble = DefineByteInputs();
  ensemble.attributes = FormatStudyAttributes(study);
  ensemble.compare_attributes = [&](const std::string& stored_attributes) {
    const std::scoped_lock lock(mutex);
    return CompareStudyAttributes(study, stored_attributes);
  };
  ensemble.handle_job_commit = std::bind_front(FinishTableUpdate, MergeStageFiles(study), output_directory);
  DefineStagedFiles(study, ensemble);
  ensemble.describe_code = [fingerprint = DescribeStudyCode(study)] { return fingerprint; };
  ensemble.scan_code = [&](VariableScan& scan) {
    const std::scoped_lock lock(mutex);
    for (const StageDefinition& stage : study.stages) ScanMemberCode(stage.job.definition, scan);
  };
  for (const StageDefinition& stage : study.stages) {
    const auto scan_code = [&](VariableScan& scan) {
      const std::scoped_lock lock(mutex);
      ScanMemberCode(stage.job.definition, scan);
    };
    const auto scan_staged_file = [&](const std::string& path, VariableScan& scan) {
      const std::scoped_lock lock(mutex);
      ScanStagedFile(stage, path, scan);
    };
    const auto has_other_definition = [index = ensemble.stages.size(),
                                       checksum = stage.checksum](const std::string& attributes) {
      const std::vector<uint64_t> checksums = ListStageChecksums(attributes);
      return index >= checksums.size() || checksums[index] != checksum;
    };
    ensemble.stages.push_back({stage.name, scan_code, scan_staged_file, has_other_definition,
                               stage.unit_count(), stage.job.working_directory});
  }
  ensemble.make_shared_input = [&](Bytes& output) {
    const std::scoped_lock lock(mutex);
    std::vector<StageDescription> stages;
    stages.reserve(study.stages.size());
    for (const StageDefinition& stage : study.stages) stages.push_back(DescribeStageForWorkers(study, stage));
    const Bytes bytes = Serialize(stages);
    PackVariableArray(bytes.size(), bytes, output);
  };
  ensemble.shared_files = ListStudySharedFiles(study, output_directory);
  ensemble.select_hashed_input = [](ByteView packed) {
    std::optional<StageInput> input = UnpackStageInput(packed);
    if (!input) return Bytes(packed.begin(), packed.end());
    input->member_input = RemoveTimeRanks(input->member_input);
    Bytes output;
    PackStageInput(*input, output);
    return output;
  };
  return ensemble;
}

std::map<std::string, SharedFile> ListStudySharedFiles(const StudyDefinition& study,
                                                       const std::string& output_directory) {
  return ListSharedFiles(MergeStageFiles(study), output_directory);
}

}  // namespace metacomm

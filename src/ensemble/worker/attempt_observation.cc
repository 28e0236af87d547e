#include "ensemble/worker/attempt_observation.h"

#include <algorithm>

#include "ensemble/identity/code_pin.h"

namespace metacomm {

using Kind = ObservedFile::Kind;

void AttemptObservation::EndPreparation(CheckpointInputs& checkpoint_inputs) {
  report_ = {};
  process_files_ = observer_.TakeReport().files;
  retained_inputs_.AddFiles(process_files_);
  // Neither a table's worker nor Python's has run any of the user's code.
  if (!ensemble_.isolates_units && !ensemble_.runs_python_calls)
    std::ranges::move(observer_.TakeNewDeclaredInputs(), std::back_inserter(process_files_));
  checkpoint_inputs.AddSetupFiles(process_files_);
  observer_.PrepareForLog(process_files_);
  preparation_files_ = process_files_;
  if (!observer_.inactive_reason().empty())
    process_files_.push_back({Kind::kUnobserved, observer_.inactive_reason()});
  if (observer_.has_declared_side_effects()) process_files_.push_back({Kind::kSideEffect});
}

void AttemptObservation::TakeReport(ExecutionOutcome& outcome) {
  const bool is_own_process = !outcome.observation;
  retained_inputs_.ReopenEditedFiles();
  report_ = is_own_process ? observer_.TakeReport() : *std::move(outcome.observation);
  if (is_own_process) retained_inputs_.AddFiles(report_.files);
  observer_.PrepareForLog(report_.files);
  if (is_own_process) {
    if (const int number = observer_.GetOutsideSignal()) report_.interruption = DescribeOutsideSignal(number);
    std::ranges::copy_if(report_.files, std::back_inserter(process_files_),
                         [](const ObservedFile& file) { return file.kind == Kind::kModule; });
  }
  if (report_.has_side_effects) process_files_.push_back({Kind::kSideEffect});
  if (is_own_process && outcome.kind == ExecutionOutcome::Kind::kSuccess && !report_.storage_fault.empty())
    outcome = {ExecutionOutcome::Kind::kHostFault, report_.storage_fault};
  for (const std::string* reason : {&report_.interruption, &report_.conflict, &report_.unobservable_reason}) {
    if (!reason->empty()) outcome = {ExecutionOutcome::Kind::kInterruption, *reason};
  }
}

void AttemptObservation::AddNodeReport(AttemptReport report, ExecutionOutcome& outcome) {
  if (!std::exchange(has_report_, true)) report_ = {};
  observer_.PrepareForLog(report.files);
  for (ObservedFile& file : report.files) {
    if (stage_index_ && file.IsStageInput()) report_.files.push_back(file.MakeStageUse(*stage_index_));
    report_.files.push_back(std::move(file));
  }
  if (report.has_side_effects) {
    report_.has_side_effects = true;
    process_files_.push_back({Kind::kSideEffect});
  }
  if (outcome.kind == ExecutionOutcome::Kind::kSuccess && report.interruption.empty())
    report.interruption = report.storage_fault;
  for (const auto reason :
       {&AttemptReport::interruption, &AttemptReport::conflict, &AttemptReport::unobservable_reason}) {
    if ((report.*reason).empty()) continue;
    report_.*reason = report.*reason;
    if (outcome.kind == ExecutionOutcome::Kind::kSuccess || outcome.kind == ExecutionOutcome::Kind::kFailure)
      outcome = {ExecutionOutcome::Kind::kInterruption, report.*reason};
  }
}

void AttemptObservation::KeepAttemptFiles() {
  if (!has_report_ || ensemble_.isolates_units) return;
  std::ranges::copy(report_.files, std::back_inserter(process_files_));
}

std::vector<ObservedFile> AttemptObservation::ListCheckedFiles() const {
  std::vector<ObservedFile> files = preparation_files_;
  if (has_report_) std::ranges::copy(report_.files, std::back_inserter(files));
  std::set<std::string> own_paths;
  for (const ObservedFile& file : files) {
    if (file.IsOwnPath()) own_paths.insert(file.GetFilePath());
  }
  std::erase_if(files, [&](const ObservedFile& file) {
    if (file.kind == Kind::kOutput) return !ensemble_.isolates_units;
    return (file.kind != Kind::kData && file.kind != Kind::kProgram && file.kind != Kind::kStaged &&
            file.kind != Kind::kTestedPath && !file.IsFullDigest()) ||
           own_paths.contains(file.GetFilePath());
  });
  for (ObservedFile& file : files) {
    const std::filesystem::path path = std::filesystem::path(observer_.working_directory()) / file.path;
    if (file.kind == Kind::kData && (IsElfFile(path) || IsScript(path))) file.kind = Kind::kProgram;
  }
  return files;
}

void AttemptObservation::ReportToNode(WorkerNode& node) {
  if (observer_.is_active()) node.input_reporter().TrackCommonInputs(start_time_);
  for (const auto* files : {&process_files_, &report_.files}) {
    if (observer_.has_declared_side_effects() &&
        std::ranges::count(*files, Kind::kUnobserved, &ObservedFile::kind) > 0)
      node.RecordUnobserved();
  }
  if (stage_index_ && (report_.has_side_effects || observer_.has_declared_side_effects()))
    process_files_.push_back({Kind::kStageUse, kSideEffectUsePath, *stage_index_});
  node.input_reporter().AddProcessFiles(process_files_);
  process_files_.clear();
  if (report_.has_side_effects || observer_.has_declared_side_effects()) node.RecordSideEffects();
  if (!ensemble_.isolates_units) node.input_reporter().RepeatUnsavedFiles();
  node.input_reporter().SetRound(observer_.GetCodeRound());
  node.input_reporter().SetAttemptFiles(std::move(report_.files));
}

}  // namespace metacomm

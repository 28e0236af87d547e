#include "study/worker/study_worker.h"

#include <algorithm>

#include "datatype/packed_value.h"
#include "study/folds/fold_runner.h"
#include "study/worker/stage_runner.h"
#include "table/member/member_worker.h"

namespace metacomm {
namespace {

// The master expects one list of staged files at a site.
void MergeStagedListings(const std::deque<StageRunner>& stages, AttemptReport& report) {
  const auto listing = std::ranges::find(report.files, kStagedListingPath, &ObservedFile::path);
  if (listing == report.files.end()) report.files.push_back(stages[0].runner().DescribeStagedListing());
  ObservedFile& merged = *std::ranges::find(report.files, kStagedListingPath, &ObservedFile::path);
  merged.digest = 0;
  for (const StageRunner& stage : stages) merged.digest += stage.runner().DescribeStagedListing().digest;
}

// The result begins at `result_offset` of `output`.
void ReplaceStandardOutput(const TypePtr& type, ByteView packed_field, size_t result_offset, Bytes& output) {
  const ByteView field =
      LocateField(type, ByteView(output).subspan(result_offset), kStandardOutputField).bytes;
  const auto begin = output.begin() + (field.data() - output.data());
  output.insert(output.erase(begin, begin + std::ssize(field)), packed_field.begin(), packed_field.end());
}

// Varies the numbers of a member's input, for the check of a site.
void ScaleStageInput(Bytes& packed, double factor) {
  std::optional<StageInput> input = UnpackStageInput(packed);
  if (!input) return;
  LinkedMemberInput member = DeserializeMemberInput(input->member_input);
  member.packed_row = SharedBytes::Copy(AsBytes(ScalePackedRow(AsText(member.packed_row), factor)));
  input->member_input = SerializeMemberInput(member);
  for (std::vector<UpstreamValue>& values : input->values) {
    for (UpstreamValue& value : values) {
      if (value.type_description.empty()) value.text = ScaleCell(value.text, factor);
    }
  }
  Bytes scaled;
  PackStageInput(*input, scaled);
  packed = std::move(scaled);
}

}  // namespace

int RunStudyWorker(const ProcessContext& context, const std::string& thread_setting) {
  static MemberWorker worker(context);
  std::deque<StageRunner> stages;
  BlobReader* blobs = nullptr;
  BlobWriter write_blob;
  EnsembleDefinition ensemble = worker.DefineEnsemble();
  ensemble.thread_setting = thread_setting;
  ensemble.accept_blob_reader = [&](BlobReader& reader) { blobs = &reader; };
  ensemble.accept_blob_writer = [&](BlobWriter writer) { write_blob = std::move(writer); };
  ensemble.accept_shared_input = [&](const TypePtr&, ByteView packed) {
    for (StageDescription& stage :
         Deserialize<std::vector<StageDescription>>(SharedBytes::Copy(packed.subspan(kArrayLengthSize)))) {
      MemberRunner& runner = worker.AddRunner(stage.member_definition, stage.checkpoint);
      stages.emplace_back(std::move(stage), runner);
    }
  };
  ensemble.describe_code = [&] {
    Fingerprint fingerprint;
    for (const StageRunner& stage : stages) {
      Fingerprint components = worker.DescribeCode(stage.runner());
      // The executable of a site's program has another name than the command's.
      components["key `program`"] =
          stage.runner().definition().site_programs.contains(context.job.sites.at(context.site).name)
              ? "set"
              : "unset";
      AddStageComponents(stage.name(), components, fingerprint);
    }
    return fingerprint;
  };
  ensemble.scale_input = [](const Type&, Bytes& input, double factor) { ScaleStageInput(input, factor); };
  ensemble.find_stage_row = [](ByteView packed) {
    const std::optional<StageInput> input = UnpackStageInput(packed);
    return input ? std::optional(StageRow{input->stage_index, input->unit_index}) : std::nullopt;
  };
  ensemble.compute_result = [&](uint64_t unit_id, const TypePtr&, ByteView packed, Bytes& output) {
    const std::optional<StageInput> input = UnpackStageInput(packed);
    const size_t result_offset = output.size();
    ExecutionOutcome outcome =
        input ? stages.at(input->stage_index).RunMember(unit_id, *input, *blobs, output)
              : RunFold(packed.subspan(kArrayLengthSize + 1), {*blobs, write_blob}, output);
    if (!input) outcome.observation.emplace();
    if (input && !input->saved_standard_output.empty() && outcome.kind == ExecutionOutcome::Kind::kSuccess)
      ReplaceStandardOutput(outcome.result_type, input->saved_standard_output, result_offset, output);
    if (outcome.kind == ExecutionOutcome::Kind::kSuccess) MergeStagedListings(stages, *outcome.observation);
    worker.LogSiteProblem(outcome);
    return outcome;
  };
  return static_cast<int>(RunEnsemble(ensemble));
}

}  // namespace metacomm

#include "table/member/member_worker.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

#include "base/checksum.h"
#include "base/files/pinned_directory.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/observer.h"
#include "table/member/table_resume.h"
#include "table/output/output_file_decoder.h"

namespace metacomm {

EnsembleDefinition DefineByteInputs() {
  const TypePtr bytes = Type::MakeVariableArray(Type::MakeScalar(CType::kByte, GetNativeAbi()));
  return {.input_type = bytes,
          .shared_input_type = bytes,
          .decode_file = DecodeOutputFile,
          .has_custom_fingerprint = true};
}

Bytes SerializeForWorkers(const MemberDefinition& definition) {
  // The originals may change, so workers get the shared inputs from the master's copies.
  MemberDefinition worker_definition = definition;
  for (InputFile& file : worker_definition.shared_inputs) file.source_path.clear();
  worker_definition.repeated_inputs.clear();
  return SerializeWithMetadata(worker_definition);
}

MemberWorker::MemberWorker(ProcessContext context)
    : context_(std::move(context)), data_directory_(std::filesystem::absolute(context_.data_directory)) {
  if (const auto agent_directory = data_directory_.parent_path().parent_path(); exists(agent_directory))
    PinDirectory(agent_directory);
  // Staging needs no observation, so only the reaper installs the filter.
  Observer::GetInstance().Start(Observer::Scope::kMembers);
}

EnsembleDefinition MemberWorker::DefineEnsemble() {
  EnsembleDefinition ensemble = DefineByteInputs();
  ensemble.isolates_units = true;
  ensemble.accept_shared_file_reader = [this](SharedFileReader& reader) {
    read_from_master_ = [&reader](const InputFile& file, uint64_t offset, const BlockConsumer& consume) {
      reader.ReadFile(file.sha256, file.size, offset, consume);
    };
    announce_files_ = [&reader](const std::vector<const InputFile*>& files) {
      std::vector<std::pair<std::string, uint64_t>> sizes;
      sizes.reserve(files.size());
      for (const InputFile* file : files) sizes.emplace_back(file->sha256, file->size);
      reader.ExpectFiles(std::move(sizes));
    };
  };
  return ensemble;
}

MemberRunner& MemberWorker::AddRunner(ByteView serialized_definition, const CheckpointOptions& checkpoint) {
  auto definition = DeserializeWithMetadata<MemberDefinition>(SharedBytes::Copy(serialized_definition));
  // A restarted worker uses the pinned files, and a resumed run the current ones.
  const uint64_t launch_key = ComputeChecksum(AsBytes(GetCodeDirectory().native()));
  MemberRunner::Options options{
      .site_name = site_name(),
      .working_directory = std::filesystem::current_path(),
      .scratch_root = definition.scratch_directory.empty()
                          ? data_directory_
                          : std::filesystem::absolute(definition.scratch_directory),
      .cache = FileCache(data_directory_.parent_path() / "shared-inputs" / site_name(), read_from_master_,
                         announce_files_),
      .table_directory = GetFileTableDirectory(data_directory_, false),
      .revision_key = ComputeChecksum(serialized_definition, launch_key),
      .checkpoint = checkpoint};
  MemberRunner& runner = runners_.emplace_back(std::move(definition), std::move(options));
  runner.PrepareHost();
  return runner;
}

Fingerprint MemberWorker::DescribeCode(const MemberRunner& runner) const {
  const MemberDefinition& definition = runner.definition();
  std::span<const std::string> site_program;
  if (const auto program = definition.site_programs.find(site_name());
      program != definition.site_programs.end())
    site_program = program->second;
  Fingerprint fingerprint =
      DescribeCommandCode(runner.command_files(), definition.command, !site_program.empty());
  // The first word is a path, whose contents count instead.
  fingerprint["arguments of the site's program"] =
      fmt::to_string(site_program.subspan(site_program.empty() ? 0 : 1));
  // An added worker may have another working directory, with other versions of the files.
  if (context_.rank < context_.job.GetWorldSize()) return fingerprint;
  for (const InputFile& file : runner.command_files().staged) {
    const ObservedFile staged = DescribeStagedFile(file, false);
    fingerprint[kStagedPrefix + staged.path] = fmt::format("{:016x}", staged.digest);
  }
  return fingerprint;
}

void MemberWorker::LogSiteProblem(const ExecutionOutcome& outcome) {
  const bool is_site_problem =
      outcome.kind == ExecutionOutcome::Kind::kRefusal || outcome.kind == ExecutionOutcome::Kind::kHostFault;
  if (is_site_problem && std::exchange(reported_problem_, outcome.message) != outcome.message)
    LogMessage(fmt::format("site {}, host {}: {}", site_name(), context_.host, outcome.message));
}

}  // namespace metacomm

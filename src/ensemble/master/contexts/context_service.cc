#include "ensemble/master/contexts/context_service.h"

#include <algorithm>

#include "ensemble/context/environment.h"
#include "ensemble/context/logged_sample.h"
#include "ensemble/master/run_stopped.h"
#include "ensemble/observer/fence_status.h"
#include "store/stored_field.h"

namespace metacomm {
namespace {

// A search for sought fields reads this many bytes of stored fields, and as many of the log for each
// ContextHistory::kReferenceUnitCount candidates.
constexpr uint64_t kMaxSearchedSize = 16 << 20;

bool HasOmittedSoughtField(const ValueSample& sample, const std::set<std::string>& sought_fields) {
  return std::ranges::any_of(sought_fields, [&](const std::string& path) {
    return !sample.contains(path) || sample.at(path).is_omitted;
  });
}

}  // namespace

std::optional<CheckedUnit> ReadReference(ResultReader& reader, const RangeSet& units,
                                         const ResultFileDecoder& decode_file, BlobReader* blob_reader,
                                         const std::set<std::string>& sought_fields) {
  std::optional<CheckedUnit> reference;
  bool is_informative = false;
  const uint64_t max_size =
      kMaxSearchedSize * std::max<uint64_t>(1, units.size() / ContextHistory::kReferenceUnitCount);
  uint64_t searched_size = 0, stored_size = 0;
  std::set<BlobDigest> digests;  // Of the stored fields that were read.
  units.ForEach([&](uint64_t unit_id) {
    if (is_informative || searched_size > max_size) return;
    const StoredResult result = reader.ReadResult(unit_id);
    // A model's restart file may not have its whole state.
    if (result.cost.restart_count > 0) return;
    const TypePtr type = ParseType(reader.state().types.at(result.type_id));
    if (!sought_fields.empty()) searched_size += result.bytes.size();
    if (!sought_fields.empty() && HasStoredFields(*type)) {
      const ValueSample sample = SampleLoggedResult(type, result.bytes, decode_file, nullptr);
      if (!MeasureCoverage(sample).Covers(sought_fields)) {
        if (!HasOmittedSoughtField(sample, sought_fields) || stored_size > kMaxSearchedSize) return;
        uint64_t size = 0;
        const size_t digest_count = digests.size();
        for (const StoredField& field : ListStoredFields(*type, result.bytes)) {
          digests.insert(field.reference.id.digest);
          size += field.reference.id.size;
        }
        if (digests.size() == digest_count) return;
        stored_size += size;
      }
    }
    ValueSample sample = SampleLoggedResult(type, result.bytes, decode_file, blob_reader);
    is_informative = MeasureCoverage(sample).Covers(sought_fields);
    if (is_informative || (!reference && sought_fields.empty()))
      reference = {unit_id, {}, std::move(sample), result.site};
  });
  return reference;
}

ContextService::ContextService(const ProcessContext& context, uint32_t environment_id, ResultLog& log,
                               MasterNode& node, MasterEnvironment& environment, EventScheduler& loop,
                               const InputFileMonitor& files, const SiteFileComparator& site_files,
                               DurableRunner run_when_durable, GenerationStarter begin_generation,
                               const ResultFileDecoder& decode_file)
    : context_(context),
      log_(log),
      node_(node),
      environment_(environment),
      loop_(loop),
      files_(files),
      run_when_durable_(std::move(run_when_durable)),
      begin_generation_(std::move(begin_generation)),
      decode_file_(decode_file),
      checker_(context.job, log, *this, site_files, environment_id, decode_file) {}

CheckEnvironment::SiteView ContextService::GetSiteView(SiteIndex site) const {
  const SiteRecord& record = node_.scheduler().sites().at(site);
  // A task must follow the directive that names the excluded hosts.
  const bool has_directive = record.IsActive() && record.directive_time != TimePoint();
  return {has_directive ? record.session : std::nullopt, record.load.worker_count,
          node_.scheduler().GetUnitTime(site), files_.has_side_effects(), record.contact_time};
}

RangeSet ContextService::SelectFittingUnits(const std::string& site, RangeSet units) const {
  const auto description = std::ranges::find(context_.job.sites, site, &SiteDescription::name);
  const auto index = static_cast<SiteIndex>(description - context_.job.sites.begin());
  if (description == context_.job.sites.end() || node_.scheduler().sites().at(index).known_hosts.empty())
    return units;
  const ClassRegistry& classes = node_.scheduler().classes();
  for (const auto& [unit_class, class_units] : classes.SplitUnits(units)) {
    ResourceNeeds needs = unit_class.needs;
    needs.node_count = 0;
    if (!classes.FitsSite({needs}, index)) units.Erase(class_units);
  }
  return units;
}

void ContextService::LoadReference(const RangeSet& candidates, const std::set<std::string>& sought_fields) {
  // Any site may have to compute it.
  RangeSet units = candidates;
  for (const SiteDescription& site : context_.job.sites) {
    if (RangeSet fitting_units = SelectFittingUnits(site.name, units); !fitting_units.empty())
      units = std::move(fitting_units);
  }
  if (!reader_thread_) reader_thread_.emplace();
  const auto read_reference = [this, units, sought_fields] {
    try {
      ResultReader reader(GetPosixFileSystem(), context_.data_directory, UnitScope::kAll);
      loop_.Post(
          [this, reference = ReadReference(reader, units, decode_file_, blob_reader_.get(), sought_fields)] {
            if (!reference) return checker_.HandleReference(std::nullopt);
            MakeInput(*reference);
          });
    } catch (const Error& error) {
      LogMessage(error.what());
      loop_.Post([this] { checker_.HandleReference(std::nullopt); });
    }
  };
  run_when_durable_([this, read_reference] { reader_thread_->Submit(read_reference); });
}

void ContextService::MakeInput(CheckedUnit reference) {
  reference_ = std::move(reference);
  environment_.MakeInputs({.units = RangeSet::Of(reference_.unit_id), .size_limit = UINT64_MAX});
}

bool ContextService::HandleInputs(const InputRequest& request, const std::vector<InputBlock>& inputs) {
  if (request.session != SessionId() || request.is_preview) return false;
  for (const auto& [unit_class, units] : request.classes) node_.scheduler().SetUnitClass(units, unit_class);
  const bool has_input = GetUnits(inputs).Contains(reference_.unit_id);
  if (has_input) reference_.input = inputs.front().payload;
  checker_.HandleReference(has_input ? std::optional(std::move(reference_)) : std::nullopt);
  return true;
}

std::optional<SharedBytes> ContextService::SpillBatch(ByteView encoded) {
  try {
    return spill_buffer_.CopyBytes(encoded);
  } catch (const Error& error) {
    LogMessage(std::string("discarding results that await a check: ") + error.what());
    return std::nullopt;
  }
}

void ContextService::SendTask(SiteIndex site, const ContextTask& task) {
  const SiteRecord& record = node_.scheduler().sites().at(site);
  SessionId session = record.session.value();
  session.index = kAdmissionSessionIndex;
  if (task.id != 0) task_units_.Insert(task.unit_id);
  ContextTask sent_task = task;
  sent_task.launch_epoch = MakeFenceLaunch(log_.state().takeover_count, log_.state().launch_epoch);
  const ClassRegistry& classes = node_.scheduler().classes();
  // Only saved units may have a class.
  ResourceNeeds needs = classes.GetClass(task.unit_id).needs;
  if (task.needs) needs.memory_size = std::max(needs.memory_size, task.needs->memory_size);
  if (classes.is_used() || needs != ResourceNeeds()) sent_task.needs = needs;
  // The next master must know of a repeated unit.
  run_when_durable_([this, index = record.gateway_index, session, task = std::move(sent_task)] {
    environment_.Send(index, SiteEnvelope{session, false, true, EncodeMessage(task).Join()});
  });
}

void ContextService::RevokeAdmissions() {
  node_.BeginGeneration({.revision = log_.state().generations.GetRevision()});
}

void ContextService::DiscardExecutions(uint64_t unit_id) {
  // The repetition of an earlier master has needed an epoch to change the files of the held result.
  if (!task_units_.Contains(unit_id) && !log_.state().fence_epochs.contains(unit_id) &&
      files_.unobserved_sites().empty())
    return;
  begin_generation_(
      {.revision = log_.state().generations.GetRevision(), .discarded_units = RangeSet::Of(unit_id)});
}

void ContextService::EndMaster(bool is_restart, const std::string& message) {
  run_when_durable_([is_restart, message] {
    if (is_restart) throw RestartRequired(message);
    RefuseRun(message);
  });
}

}  // namespace metacomm

#include "job_model.h"

#include "site_model.h"

namespace metacomm::scheduling {
namespace {

// Inputs are views of these bytes, which nothing reads.
SharedBytes GetZeroBytes(uint64_t size) {
  static const std::shared_ptr<void> buffer(std::calloc(kMaxInputSize, 1), std::free);
  return {nullptr, ByteView(static_cast<const uint8_t*>(buffer.get()), size)};
}

SchedulerTimings ScaleTimings(double scale) {
  SchedulerTimings timings;
  for (Duration* duration : {&timings.report_interval, &timings.heartbeat_interval, &timings.jitter_allowance,
                             &timings.restart_time, &timings.silence_timeout}) {
    *duration = FromSeconds(ToSeconds(*duration) * scale);
  }
  return timings;
}

}  // namespace

void Alarm::RequestAt(TimePoint time) {
  if (time >= time_) return;
  time_ = time;
  events_.ScheduleAt(time, [this, time] {
    if (time != time_) return;
    time_ = TimePoint::max();
    action_();
  });
}

JobModel::JobModel(JobShape job_shape, ModelOptions model_options)
    : shape(std::move(job_shape)),
      options(std::move(model_options)),
      timings(ScaleTimings(options.timing_scale)),
      job(options.job),
      execution_counts(shape.units.size()),
      open_unit_count_(shape.GetRoundSize()),
      outcome_count_(options.saved_units.size()) {
  log.saved_units = options.saved_units;
  job.reissue_timeout = FromSeconds(ToSeconds(job.reissue_timeout) * options.timing_scale);
  Rank first_rank = 1;
  for (const SiteShape& site : shape.sites) {
    job.sites.push_back({"site" + std::to_string(job.sites.size()), first_rank, site.worker_count});
    job.sites.back().gateways.resize(1);
    first_rank += site.worker_count;
  }
  for (size_t index = 0; index < shape.sites.size(); ++index)
    sites_.push_back(std::make_unique<SiteModel>(*this, index));
  RestartMaster();
}

JobModel::~JobModel() = default;

void JobModel::RestartMaster(Duration replay_time) {
  log.epochs.emplace_back();
  scheduler_.emplace(job, log, EnsembleDescription{.hash = 1, .tail = GetZeroBytes(shape.shared_input_size)},
                     static_cast<LeaseScheduler::Environment&>(*this), events.now(), timings);
  for (uint64_t unit_id = 0; unit_id < shape.classes.size(); ++unit_id)
    scheduler_->SetUnitClass(RangeSet::Of(unit_id), shape.classes[unit_id]);
  scheduler_->OpenUnits(shape.GetRoundSize());
  events.Schedule(replay_time, [this, end = open_unit_count_] {
    for (uint64_t count = 2 * shape.GetRoundSize(); end > 0 && count <= end; count += shape.GetRoundSize())
      scheduler_->OpenUnits(count);
  });
  for (const auto& site : sites_) site->ResetSession();
  alarm_.RequestAt(events.now());
}

bool JobModel::RunUntil(double time) {
  bool has_timed_out = false;
  const auto is_waiting = std::make_shared<bool*>(&has_timed_out);
  events.ScheduleAt(ToTimePoint(time), [flag = std::weak_ptr(is_waiting)] {
    if (const auto locked = flag.lock()) **locked = true;
  });
  while (outcome_count_ < shape.units.size() && !has_timed_out) events.RunNext();
  return outcome_count_ == shape.units.size();
}

void JobModel::RetryUnits(const RangeSet& units) {
  log.saved_units.Erase(units);
  outcome_count_ -= units.size();
  scheduler_->HandleGeneration(units);
  ScheduleUnits();
}

void JobModel::AddUnit(const UnitShape& unit) {
  shape.units.push_back(unit);
  execution_counts.push_back(0);
}

void JobModel::ScheduleUnits() { alarm_.RequestAt(scheduler_->ScheduleUnits(events.now())); }

void JobModel::HandleSiteMessage(const SessionId& session, const Message& message) {
  scheduler_->HandleSiteMessage(0, session, message, events.now());
  ScheduleUnits();
}

void JobModel::SendToSite(uint16_t, const SessionId& session, const Message& message) {
  sites_[session.gateway.site]->SendFromMaster(session, message);
}

void JobModel::MakeInputs(InputRequest request) {
  std::vector<InputBlock> blocks;
  uint64_t total_size = 0, block_size = 0, unit_count = 0;
  request.units.ForEach([&](uint64_t unit_id) {
    if (total_size > request.size_limit) return;
    if (request.needs_features)
      request.features.emplace_back(unit_id, shape.features.empty() ? Features() : shape.features[unit_id]);
    ++input_count;
    if (request.is_preview) return;
    if (options.is_input_withheld && options.is_input_withheld(unit_id, GetTime())) {
      request.withholding_reasons[unit_id] = "withheld";
      return;
    }
    if (blocks.empty() || blocks.back().GetEndUnit() != unit_id || block_size >= kMaxBatchPayloadSize) {
      blocks.push_back({unit_id});
      block_size = 0;
    }
    ++unit_count;
    total_size += shape.units[unit_id].input_size;
    block_size += shape.units[unit_id].input_size;
    ++blocks.back().unit_count;
    blocks.back().end_offsets.push_back(block_size);
    blocks.back().payload = GetZeroBytes(block_size);
  });
  for (InputBlock& block : blocks) {
    const auto units = std::span(shape.units).subspan(block.first_unit, block.unit_count);
    if (std::ranges::adjacent_find(units, std::not_equal_to(), &UnitShape::input_size) == units.end())
      block.end_offsets.clear();
  }
  const Duration production_time = options.input_production_time * unit_count;
  production_end_ = std::max(production_end_, events.now()) + (options.delays_inputs ? production_time : 0s);
  events.ScheduleAt(production_end_ + 50us, [this, request = std::move(request), blocks = std::move(blocks),
                                             production_time, epoch = log.epochs.size()] {
    if (epoch != log.epochs.size()) return;
    scheduler_->HandleInputs(request, blocks, production_time, events.now());
    ScheduleUnits();
  });
}

void JobModel::SaveResults(SiteIndex site, const RangeSet& units) {
  const RangeSet new_units = SelectWithoutOutcome(log, units);
  log.saved_units.Insert(new_units);
  CommitOutcomes(new_units, site);
}

void JobModel::AppendFailure(const UnitFailure& failure) {
  log.failed_units.Insert(failure.unit_id);
  failures.push_back(failure);
  CommitOutcomes(RangeSet::Of(failure.unit_id), std::nullopt);
}

void JobModel::CommitOutcomes(const RangeSet& units, std::optional<SiteIndex> site) {
  if (units.empty()) return;
  if (!log.attempts.empty()) units.ForEach([&](uint64_t unit_id) { log.attempts.erase(unit_id); });
  events.Schedule(FromSeconds(kCommitSeconds), [this, units, site] {
    scheduler_->HandleOutcomes(units, site);
    outcome_count_ += units.size();
    if (options.handle_outcomes) options.handle_outcomes(units, site);
    if (outcome_count_ == open_unit_count_ && outcome_count_ < shape.units.size())
      scheduler_->OpenUnits(open_unit_count_ += shape.GetRoundSize());
    ScheduleUnits();
  });
}

double JobModel::ComputeWorkRatio() const {
  double seconds = 0;
  for (const Execution& execution : executions)
    seconds += execution.end_time.value_or(GetTime()) - execution.time;
  return seconds / saved_seconds;
}

std::vector<double> JobModel::ListReissueDelays() const {
  std::vector<double> delays;
  std::map<uint64_t, double> loss_times;
  for (const Execution& execution : executions) {
    if (const auto loss = loss_times.extract(execution.unit_id); loss && loss.mapped() <= execution.time)
      delays.push_back(execution.time - loss.mapped());
    if (execution.end_time && !execution.has_succeeded) loss_times[execution.unit_id] = *execution.end_time;
  }
  std::ranges::sort(delays);
  return delays;
}

Behaviour JobModel::StartExecution(Execution execution) {
  execution.attempt_index = execution_counts[execution.unit_id]++;
  execution.time = GetTime();
  executions.push_back(execution);
  Behaviour behaviour = options.get_behaviour(execution);
  const double seconds = shape.units[execution.unit_id].seconds * shape.sites[execution.site].slowdown;
  behaviour.seconds = behaviour.seconds.value_or(behaviour.ending == Ending::kSuccess ? seconds : 1e-3);
  return behaviour;
}

}  // namespace metacomm::scheduling

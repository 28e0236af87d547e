#include "ensemble/site/master_session.h"

#include <ranges>

namespace metacomm {

MasterSession::MasterSession(const ProcessContext& context, uint64_t term, SiteState& state, WorkerPool& pool,
                             DispatcherEnvironment& environment, const SchedulerTimings& timings,
                             SendFunction send)
    : context_(context),
      term_(term),
      state_(state),
      pool_(pool),
      environment_(environment),
      timings_(timings),
      send_(std::move(send)),
      id_{{context.site, static_cast<uint16_t>(context.rank)}, context.incarnation, term << 32} {}

void MasterSession::EndSession(std::optional<TimePoint> start_time) {
  is_open_ = false;
  start_time_ = start_time;
}

bool MasterSession::AcceptMessage(const SessionId& session, TimePoint now) {
  if (!is_open_ || session != id_) return false;
  if (!IsMasterResponsive(now)) report_time_ = {};
  contact_time_ = now;
  is_first_after_restart_ = false;
  return true;
}

bool MasterSession::IsMasterResponsive(TimePoint now) const {
  return is_open_ && now - contact_time_ < 2 * timings_.heartbeat_interval + round_trip_time_;
}

void MasterSession::DescribeChanges(Duration min_age, TimePoint now) {
  report_.refused_units = state_.leases()[UnitState::kRefused];
  report_.returned_units = state_.leases()[UnitState::kReturning];
  report_.returned_units.Insert(report_.refused_units);
  if (!report_.returned_units.empty()) {
    // The lease of a unit that another worker still runs is kept.
    state_.SetState(report_.returned_units, UnitState::kStarted);
    report_.returned_units.Erase(pool_.GetAssignedUnits());
    state_.RemoveLease(report_.returned_units);
  }
  RangeSet queue = state_.GetWaitingUnits();
  report_.dequeued_units = reported_queue_.Subtract(queue);
  report_.queued_units.Insert(queue.Subtract(reported_queue_));
  report_.queued_units = report_.queued_units.Intersect(queue);
  reported_queue_ = std::move(queue);

  std::vector<bool> is_running(reported_executions_.size());
  std::vector<uint64_t> executions;
  for (const auto& [id, worker] : pool_.workers()) {
    if (worker.IsIdle() || (worker.units.empty() && !pool_.IsAvailable(worker))) continue;
    const auto entry = std::ranges::lower_bound(reported_executions_, worker.execution_id);
    if (entry != reported_executions_.end() && *entry == worker.execution_id) {
      is_running[entry - reported_executions_.begin()] = true;
    } else if (worker.checkpoint_progress + (now - worker.start_time) >= min_age) {
      report_.executions[worker.execution_id] = {worker.units, worker.host, now - worker.start_time,
                                                 worker.checkpoint_progress};
    }
  }
  for (size_t index = 0; index < is_running.size(); ++index) {
    if (is_running[index]) {
      executions.push_back(reported_executions_[index]);
    } else {
      report_.ended_executions.Insert(reported_executions_[index]);
    }
  }
  reported_executions_.clear();
  std::ranges::merge(executions, report_.executions | std::views::keys,
                     std::back_inserter(reported_executions_));

  if (auto workers = pool_.ListQuarantinedWorkers(); workers != reported_quarantine_)
    report_.quarantined_workers = reported_quarantine_ = std::move(workers);
  // Each site describes its link to every other, so a job with many sites does that less often.
  if (now - link_report_time_ < timings_.heartbeat_interval * (1 + context_.job.sites.size() / 8)) return;
  link_report_time_ = now;
  report_.links = environment_.GetLinkReports();
  for (const LinkReport& link : *report_.links) {
    if (link.peer == context_.job.master_site)
      round_trip_time_ = std::clamp(link.round_trip_time, Duration::zero(), timings_.silence_timeout);
  }
}

void MasterSession::SendReport(SiteLoad load, Duration min_age, TimePoint now) {
  const bool is_first = !is_open_;
  if (is_first) {
    if (!start_time_ || now < *start_time_) return;
    is_open_ = true;
    ++id_.index;
    contact_time_ = now;
    link_report_time_ = {};
    received_size_ = 0;
    reported_queue_ = {};
    reported_executions_.clear();
    reported_quarantine_.reset();
    state_.Prune();
    report_.claimed_units = state_.leases().units();
    report_.attempts = state_.attempts();
  }
  if (!IsMasterResponsive(now)) {
    // Reports would only queue up. A master that has dropped this session answers with a rejection.
    if (now - report_time_ < std::max(timings_.heartbeat_interval, report_time_ - contact_time_)) return;
    report_time_ = now;
    return send_(id_, DirectiveRequest{});
  }
  const bool is_heartbeat_due = now - report_time_ >= timings_.heartbeat_interval;
  DescribeChanges(min_age, now);
  load.leased_count = state_.leases().units().size();
  load.received_size = received_size_;
  load.round_trip_time = round_trip_time_;
  report_.load = load;
  if (!is_first && !is_heartbeat_due && Serialize(report_) == Serialize(SiteReport{reported_load_})) return;
  if (load.received_size > reported_load_.received_size) report_.confirmation_delay = now - transfer_time_;
  reported_load_ = load;
  report_time_ = now;
  report_.generation = state_.ensemble().generation;
  report_.totals = totals_;
  SiteReport report = std::exchange(report_, {});
  send_(id_, is_first ? Message(SiteHello{term_, state_.ensemble().hash, std::move(report),
                                          is_first_after_restart_})
                      : std::move(report));
}

}  // namespace metacomm

#include "ensemble/master/lease_scheduler.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace metacomm {
namespace {

constexpr Duration kGuidanceInterval = 100ms;
// A dispatcher with a lower term replaces the known one only after that has been silent for this long.
constexpr Duration kDispatcherSilenceTimeout = 1s;
// How long a restarted master waits for every site to report its leases.
constexpr Duration kRestartWait = 3s;
// Independent of reissue_timeout: several failovers and redials in a row must not pass for a cut.
constexpr Duration kSiteSilenceTimeout = 10s;
// A shorter site_autonomy shortens that timeout, down to this.
constexpr Duration kMinSiteSilenceTimeout = 3s;
// Leases in transit to a site: enough for 50 Mb/s at a 160 ms round trip, and more on a faster link.
constexpr double kMinLeaseWindow = 1 << 20;
constexpr double kLeaseWindowSeconds = 0.4;
// The inputs that a site's gateways keep in memory.
constexpr double kMaxSiteInputSize = 96 << 20;
// One request for inputs takes about this long, so that no site waits for another's.
constexpr Duration kInputRequestTime = 10ms;
constexpr uint64_t kMaxInputRequestCount = 65536;
constexpr uint32_t kMaxPendingRequestCount = 2;
// Leases reach this many times the master's uptime ahead, so that the first site heard does not get them all.
constexpr int kAdvanceRampFactor = 30;

uint64_t SubtractOrZero(uint64_t left, uint64_t right) { return left - std::min(left, right); }

template <typename Map, typename Function>
void ForEachEntryIn(Map& map, const RangeSet& keys, Function&& function) {
  if (map.empty()) return;
  for (const auto& [begin, end] : keys.ranges()) {
    for (auto entry = map.lower_bound(begin); entry != map.end() && entry->first < end; ++entry) {
      function(entry->first, entry->second);
    }
  }
}

}  // namespace

LeaseScheduler::LeaseScheduler(const JobDescription& job, ResultLog& log, EnsembleDescription ensemble,
                               Environment& environment, TimePoint now)
    : job_(job),
      log_(log),
      ensemble_(std::move(ensemble)),
      environment_(environment),
      sites_(job.sites.size()),
      is_waiting_for_sites_(log.state().epochs.size() > 1),
      start_time_(now) {
  ensemble_.SetGeneration(log.state().generations.GetGeneration());
  for (Site& site : sites_) site.contact_time = now;
  for (const auto& [unit_id, counts] : log.state().attempts) {
    attempts_[unit_id].record = {.failure_count = counts.failure_count, .loss_count = counts.loss_count};
  }
}

RangeSet LeaseScheduler::SelectWithoutOutcome(const RangeSet& units) const {
  return units.Subtract(log_.state().saved_units).Subtract(log_.state().failed_units);
}

void LeaseScheduler::OpenUnits(uint64_t unit_count) {
  const uint64_t first_unit = std::exchange(open_unit_count_, unit_count);
  Requeue({first_unit, unit_count});
}

void LeaseScheduler::HandleGeneration(const RangeSet& units) {
  ensemble_.SetGeneration(log_.state().generations.GetGeneration());
  std::erase_if(attempts_, [&](const auto& entry) { return units.Contains(entry.first); });
  for (Site& site : sites_) {
    site.refused_units.Erase(units);
    site.released_units.Erase(units);
    Send(site, ensemble_);
  }
  Requeue(units);
}

void LeaseScheduler::SetControl(bool is_paused, std::set<std::string> excluded_hosts) {
  is_paused_ = is_paused;
  excluded_hosts_ = std::move(excluded_hosts);
}

void LeaseScheduler::Send(const Site& site, const Message& message) {
  if (site.session) environment_.SendToSite(site.portal, *site.session, message);
}

void LeaseScheduler::HandleSiteMessage(uint16_t portal, const SessionId& session, const Message& message,
                                       TimePoint now) {
  const SiteIndex index = session.gateway.site;
  if (index >= sites_.size())
    throw Error(ErrorCode::kProtocol, fmt::format("a message names the unknown site {}", index));
  Site& site = sites_[index];
  if (const auto* hello = std::get_if<SiteHello>(&message))
    return HandleHello(index, portal, session, *hello, now);
  if (session != site.session || portal != site.portal) {
    if (std::holds_alternative<SiteReport>(message))
      environment_.SendToSite(portal, session, SessionRejection{});
    return;
  }
  std::visit(Overloaded{
                 [&](const SiteReport& report) { HandleReport(site, report, now); },
                 [&](const UnitReturn& unit_return) { HandleReturn(index, unit_return); },
                 [&](const UnitClaim& claim) { ClaimUnits(site, claim.units); },
                 [&](const AttemptReport& report) {
                   if (report.generation == ensemble_.generation)
                     MergeAttempts(index, report.unit_id, report.record);
                 },
                 [&](const auto&) { ThrowUnexpectedMessage(message, "a dispatcher"); },
             },
             message);
}

void LeaseScheduler::HandleHello(SiteIndex index, uint16_t portal, const SessionId& session,
                                 const SiteHello& hello, TimePoint now) {
  Site& site = sites_[index];
  const bool is_same_process = site.session && site.session->gateway == session.gateway &&
                               site.session->incarnation == session.incarnation;
  const bool is_superseded = is_same_process ? session.index < site.session->index
                                             : site.session && hello.term <= site.term &&
                                                   now - site.contact_time < kDispatcherSilenceTimeout;
  if (is_superseded) return environment_.SendToSite(portal, session, SessionRejection{});

  site.session = session;
  site.portal = portal;
  site.term = hello.term;
  site.was_heard = true;
  site.contact_time = now;
  site.report = {};
  site.sent_lease_size = site.sent_recall_count = site.pending_request_count = site.pending_unit_count = 0;
  const RangeSet previous_units = std::exchange(site.leased_units, {});
  ClaimUnits(site, hello.units);
  if (hello.generation == ensemble_.generation) {
    for (const auto& [unit_id, record] : hello.attempts) MergeAttempts(index, unit_id, record);
  }
  Requeue(previous_units.Subtract(site.leased_units));
  if (hello.ensemble_hash != ensemble_.hash) Send(site, ensemble_);
  SendGuidance(index, now);
}

void LeaseScheduler::HandlePortalLost(uint16_t portal) {
  for (Site& site : sites_) {
    if (site.portal == portal) site.session.reset();
  }
}

void LeaseScheduler::ClaimUnits(Site& site, const RangeSet& units) {
  const RangeSet open_units = SelectWithoutOutcome(units);
  site.released_units.Insert(units.Subtract(open_units));
  const RangeSet new_units = open_units.Subtract(site.leased_units);
  site.leased_units.Insert(new_units);
  for (RangeSet* set : {&unleased_units_, &restricted_units_, &unclaimed_units_}) set->Erase(new_units);
  for (Site& other : sites_) {
    RangeSet shared_units = other.leased_units.Intersect(new_units).Subtract(duplicated_units_);
    if (&other == &site || shared_units.empty()) continue;
    duplicated_units_.Insert(shared_units);
    if (other.session) ++other.sent_recall_count;
    Send(other, Recall{0, std::move(shared_units)});
  }
}

void LeaseScheduler::HandleReport(Site& site, const SiteReport& report, TimePoint now) {
  const double decay = std::exp(-ToSeconds(now - site.contact_time) / kLeaseWindowSeconds);
  site.lease_rate =
      site.lease_rate * decay +
      static_cast<double>(SubtractOrZero(report.lease_size, site.report.lease_size)) / kLeaseWindowSeconds;
  site.contact_time = now;
  site.report = report;
  site.counters[{site.session->incarnation, site.term}] = {report.death_count, report.reissue_count};
  // A site that holds no lease has none, whatever message was lost.
  if (report.leased_count == 0 && report.lease_size >= site.sent_lease_size &&
      site.pending_request_count == 0) {
    Requeue(std::exchange(site.leased_units, {}));
  }
}

void LeaseScheduler::MergeAttempts(SiteIndex index, uint64_t unit_id, const AttemptRecord& record) {
  if (log_.state().HasOutcome(unit_id) || !sites_[index].leased_units.Contains(unit_id)) return;
  UnitAttempts& attempts = attempts_[unit_id];
  const AttemptCounts previous{attempts.record.failure_count, attempts.record.loss_count};
  attempts.record.Merge(record);
  const AttemptCounts counts{attempts.record.failure_count, attempts.record.loss_count};
  if (counts == previous && attempts.site) return;
  attempts.site = index;
  log_.AppendAttempts(unit_id, counts);
  if (counts.failure_count > previous.failure_count) quarantine_.RecordFailure({index, record.host}, unit_id);
}

void LeaseScheduler::HandleReturn(SiteIndex index, const UnitReturn& unit_return) {
  Site& site = sites_[index];
  const RangeSet units = unit_return.units.Intersect(site.leased_units);
  site.leased_units.Erase(units);
  if (unit_return.reason == ReturnReason::kRefusal && unit_return.generation == ensemble_.generation) {
    site.refused_units.Insert(units);
    latest_refusal_ = {.message = unit_return.message, .site = job_.sites[index].name};
  }
  Requeue(units);
}

void LeaseScheduler::Requeue(const RangeSet& candidates) {
  RangeSet units = SelectWithoutOutcome(candidates.Intersect({0, open_unit_count_}));
  for (const Site& site : sites_) units.Erase(site.leased_units);
  duplicated_units_.Erase(units);

  RangeSet restricted;
  std::optional<RangeSet> refused_everywhere;
  for (size_t index = 0; index < sites_.size(); ++index) {
    const RangeSet refused = units.Intersect(sites_[index].refused_units);
    restricted.Insert(refused);
    if (job_.sites[index].worker_count == 0 && sites_[index].report.worker_count == 0) continue;
    refused_everywhere = refused_everywhere ? refused_everywhere->Intersect(refused) : refused;
  }
  refused_everywhere.value_or(RangeSet()).ForEach([&](uint64_t unit_id) {
    Fail({unit_id, "every site refused the unit: " + latest_refusal_.message, latest_refusal_.site});
  });
  ForEachEntryIn(attempts_, units, [&](uint64_t unit_id, const UnitAttempts& attempts) {
    const AttemptRecord& record = attempts.record;
    restricted.Insert(unit_id);
    if (!record.IsExhausted(job_.max_attempts)) return;
    Fail({unit_id,
          record.message.empty() ? "the unit used up its attempts before the master restarted"
                                 : record.message,
          attempts.site ? job_.sites[*attempts.site].name : "", record.host,
          record.failure_count + record.loss_count});
  });
  restricted_units_.Insert(SelectWithoutOutcome(restricted));
  unleased_units_.Insert(units.Subtract(restricted));
}

void LeaseScheduler::Fail(const UnitFailure& failure) {
  if (log_.state().HasOutcome(failure.unit_id)) return;
  environment_.HandleFailureAppended(log_.AppendFailure(failure), failure);
}

void LeaseScheduler::HandleSaved(const RangeSet& units, SiteIndex site, const std::string& host,
                                 TimePoint now) {
  if (units.empty()) return;
  if (site < sites_.size()) sites_[site].saved_count += units.size();
  quarantine_.RecordSuccess({site, host}, units, now);
  Release(units);
}

void LeaseScheduler::Release(const RangeSet& units) {
  for (Site& site : sites_) {
    const RangeSet leased = site.leased_units.Intersect(units);
    site.leased_units.Erase(leased);
    site.released_units.Insert(leased);
    site.refused_units.Erase(units);
  }
  for (RangeSet* set : {&unleased_units_, &restricted_units_, &unclaimed_units_, &duplicated_units_})
    set->Erase(units);
  if (attempts_.empty()) return;
  for (const auto& [begin, end] : units.ranges())
    attempts_.erase(attempts_.lower_bound(begin), attempts_.lower_bound(end));
}

bool LeaseScheduler::IsReachable(const Site& site, TimePoint now) const {
  // Reports that cross a congested link arrive in bursts.
  Duration round_trip_time{};
  for (const LinkReport& link : site.report.links) {
    if (link.peer == job_.master_site) round_trip_time = std::clamp<Duration>(link.round_trip_time, 0s, 1min);
  }
  return site.was_heard && now - site.contact_time < std::clamp(job_.site_autonomy, kMinSiteSilenceTimeout,
                                                                kSiteSilenceTimeout + 2 * round_trip_time);
}

void LeaseScheduler::HandlePause(Duration duration, TimePoint now) {
  for (Site& site : sites_) site.contact_time = std::min(site.contact_time + duration, now);
  start_time_ += duration;
}

// Units are leased in ascending order, so a site that is still silent can only have units that lie below, or
// little above, the highest one known to have been leased.
void LeaseScheduler::ResolveUnclaimedUnits(TimePoint now) {
  const bool has_heard_all = std::ranges::all_of(sites_, &Site::was_heard);
  if (is_waiting_for_sites_ && (has_heard_all || now >= start_time_ + kRestartWait)) {
    is_waiting_for_sites_ = false;
    uint64_t end = log_.state().saved_units.empty() ? 0 : log_.state().saved_units.back();
    for (const Site& site : sites_)
      end = std::max(end, site.leased_units.empty() ? 0 : site.leased_units.back());
    unclaimed_units_ = unleased_units_.Intersect({0, end});
    unleased_units_.Erase(0, end);
  }
  if (!unclaimed_units_.empty() && (has_heard_all || now >= start_time_ + job_.site_autonomy)) {
    Requeue(std::exchange(unclaimed_units_, {}));
  }
}

// Returns how many more units the windows and memory limits allow to lease to `site` now.
uint64_t LeaseScheduler::GetLeaseCapacity(const Site& site) const {
  if (!site.session || site.pending_request_count >= kMaxPendingRequestCount) return 0;
  if (input_size_ == 0) return site.pending_request_count == 0 ? 1 : 0;
  const double window = std::max(kMinLeaseWindow, site.lease_rate * kLeaseWindowSeconds);
  const double in_transit =
      static_cast<double>(SubtractOrZero(site.sent_lease_size, site.report.lease_size)) +
      static_cast<double>(site.pending_unit_count) * input_size_;
  if (in_transit > window / 2) return 0;
  const uint64_t memory_limit =
      std::max<uint64_t>(kMaxSiteInputSize / std::max(input_size_, 16.0), site.report.worker_count + 1);
  return std::min(
      {static_cast<uint64_t>(std::ceil((window - in_transit) / input_size_)),
       SubtractOrZero(memory_limit, SubtractOrZero(site.leased_units.size(), site.report.backlog_count / 2)),
       std::clamp<uint64_t>(kInputRequestTime / std::max(input_time_, 1ns), 1, kMaxInputRequestCount)});
}

void LeaseScheduler::LeaseUnits(Site& site, RangeSet units, bool is_duplicate) {
  if (units.empty()) return;
  site.leased_units.Insert(units);
  site.released_units.Erase(units);
  ++site.pending_request_count;
  site.pending_unit_count += units.size();
  environment_.MakeInputs({*site.session, std::move(units), is_duplicate});
}

void LeaseScheduler::HandleInputs(const InputRequest& request, std::vector<InputBlock> inputs,
                                  Duration production_time) {
  Lease lease{request.is_duplicate, std::move(inputs)};
  const double size = static_cast<double>(lease.GetSize()) / static_cast<double>(request.units.size());
  input_size_ = input_size_ == 0 ? size : (3 * input_size_ + size) / 4;
  input_time_ = production_time / request.units.size();
  Site& site = sites_[request.session.gateway.site];
  if (site.session != request.session) return;
  --site.pending_request_count;
  site.pending_unit_count -= request.units.size();
  ForEachEntryIn(attempts_, request.units, [&](uint64_t unit_id, const UnitAttempts& attempts) {
    lease.attempts[unit_id] = attempts.record;
  });
  site.sent_lease_size += lease.GetSize();
  Send(site, std::move(lease));
}

RangeSet LeaseScheduler::TakeRestrictedUnits(SiteIndex index, uint64_t count, bool has_other_site) {
  if (restricted_units_.empty() || count == 0) return {};
  RangeSet units = restricted_units_.Subtract(sites_[index].refused_units);
  RangeSet avoided;
  ForEachEntryIn(attempts_, units, [&](uint64_t unit_id, const UnitAttempts& attempts) {
    const auto has_refused = [&](const Site& site) { return site.refused_units.Contains(unit_id); };
    if (has_other_site && attempts.site == index && attempts.record.failure_count > 0 &&
        std::ranges::none_of(sites_, has_refused)) {
      avoided.Insert(unit_id);
    }
  });
  units = units.Subtract(avoided).TakeFirst(count);
  restricted_units_.Erase(units);
  return units;
}

// Only a worker that would otherwise be idle runs a duplicate, and a unit has at most one.
void LeaseScheduler::DuplicateOntoIdleWorkers(const std::vector<SiteIndex>& active_sites, TimePoint now) {
  for (const SiteIndex index : active_sites) {
    Site& site = sites_[index];
    const SiteReport& report = site.report;
    if (report.queued_count > 0 || site.pending_request_count > 0 || report.lease_size < site.sent_lease_size)
      continue;
    const uint64_t count = std::min<uint64_t>(report.idle_count, GetLeaseCapacity(site));
    if (count == 0) continue;
    RangeSet candidates = unclaimed_units_;
    for (const Site& other : sites_) {
      if (!IsReachable(other, now)) {
        candidates.Insert(other.leased_units);
      } else if (&other != &site || active_sites.size() == 1) {
        candidates.Insert(other.report.overdue_units.Intersect(other.leased_units));
      }
    }
    // A silent site works upward, so its last units are the least likely to have been computed.
    RangeSet units = candidates.Subtract(duplicated_units_).Subtract(site.refused_units).TakeLast(count);
    unclaimed_units_.Erase(units);
    duplicated_units_.Insert(units);
    reissue_count_ += units.size();
    LeaseUnits(site, std::move(units), true);
  }
}

void LeaseScheduler::SendGuidance(SiteIndex index, TimePoint now) {
  Site& site = sites_[index];
  site.guidance_time = now;
  Guidance guidance{std::exchange(site.released_units, {}), remaining_time_.value_or(0s), is_paused_,
                    excluded_hosts_};
  for (const auto& [host, end_time] : quarantine_.hosts()) {
    if (host.first == index) guidance.excluded_hosts.insert(host.second);
  }
  Send(site, std::move(guidance));
}

void LeaseScheduler::Balance(TimePoint now) {
  ResolveUnclaimedUnits(now);
  quarantine_.ReleaseExpired(now);
  std::vector<SiteIndex> reachable_sites, active_sites;
  std::vector<SiteLoad> loads;
  for (size_t index = 0; index < sites_.size(); ++index) {
    Site& site = sites_[index];
    const bool is_reachable = IsReachable(site, now);
    // Guidance for a silent site would only queue up; it resumes with the site's next report.
    if (site.session && is_reachable && now >= site.guidance_time + kGuidanceInterval)
      SendGuidance(index, now);
    if (is_reachable) {
      reachable_sites.push_back(index);
      if (site.report.worker_count > 0) active_sites.push_back(index);
      loads.push_back({&site.report, SubtractOrZero(site.leased_units.size(), site.report.assigned_count)});
    } else if (!site.leased_units.empty() && now - site.contact_time > job_.site_autonomy) {
      LogMessage(fmt::format("site {} has been silent for site_autonomy; its {} units are issued again",
                             job_.sites[index].name, site.leased_units.size()));
      reissue_count_ += site.leased_units.size();
      site.session.reset();
      Requeue(std::exchange(site.leased_units, {}));
    }
  }
  if (is_waiting_for_sites_) return;

  const LeasePlan plan = PlanLeases(loads, unleased_units_.size() + restricted_units_.size(),
                                    std::min(job_.site_autonomy, kAdvanceRampFactor * (now - start_time_)));
  remaining_time_ = plan.remaining_time;
  if (is_paused_) return;
  bool is_any_short = false;
  for (size_t position = 0; position < loads.size(); ++position) {
    Site& site = sites_[reachable_sites[position]];
    const LeaseTarget& target = plan.targets[position];
    if (site.report.worker_count == 0) continue;
    const uint64_t capacity = GetLeaseCapacity(site);
    const uint64_t deficit = SubtractOrZero(target.desired_load, loads[position].load);
    // Only some sites may run a restricted unit, so it does not wait for a site's share.
    const bool has_room = site.report.queued_count <= site.report.worker_count &&
                          site.report.lease_size >= site.sent_lease_size && site.pending_request_count == 0;
    const uint64_t restricted_count = std::max<uint64_t>(deficit, has_room ? site.report.worker_count : 0);
    // A site that has saved nothing may fail every unit, so its last attempts wait for a site that is not yet
    // up.
    const bool has_other_site = active_sites.size() > 1 ||
                                (site.saved_count == 0 && job_.HasWorkersOutside(reachable_sites[position]) &&
                                 now < start_time_ + job_.site_autonomy);
    RangeSet units =
        TakeRestrictedUnits(reachable_sites[position], std::min(capacity, restricted_count), has_other_site);
    // A well-supplied site is refilled in steps, which keeps the sets of units compact.
    if (target.is_starving || deficit >= std::min(capacity, target.desired_load / 16)) {
      units.Insert(unleased_units_.TakeFirst(SubtractOrZero(std::min(capacity, deficit), units.size())));
    }
    is_any_short =
        is_any_short || ((target.is_starving || deficit > target.desired_load / 4) && units.empty());
    LeaseUnits(site, std::move(units), false);
  }

  for (size_t position = 0; position < loads.size(); ++position) {
    Site& site = sites_[reachable_sites[position]];
    const uint64_t excess = std::min(SubtractOrZero(loads[position].load, plan.targets[position].fair_load),
                                     site.report.queued_count);
    const bool is_needed =
        site.report.worker_count == 0 ? !active_sites.empty() : is_any_short && unleased_units_.empty();
    if (!site.session || !is_needed || excess <= plan.targets[position].fair_load / 20 ||
        site.report.recall_count < site.sent_recall_count)
      continue;
    ++site.sent_recall_count;
    Send(site, Recall{excess});
  }
  if (!unleased_units_.empty()) return;
  std::ranges::stable_sort(active_sites, {}, [&](SiteIndex index) { return sites_[index].report.unit_time; });
  DuplicateOntoIdleWorkers(active_sites, now);
}

}  // namespace metacomm

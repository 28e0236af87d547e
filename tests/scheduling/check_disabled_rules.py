"""Shows that each scheduling rule is tested: disables it in a copy of the sources and expects a failed scenario.

Usage: python3 tests/scheduling/check_disabled_rules.py SCRATCH_DIRECTORY [JOB_COUNT]
"""

import re
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "simulation"))
from check_seeded_bugs import check_bugs

# By file under src/ensemble/: the rule, its code, and the replacement that disables it.
RULES = {
    "master/lease_planner.cc": [
        ("a site's own mean", "(own.total + kJobMeanWeight * job_seconds) / (own.count + kJobMeanWeight)", "job_seconds"),
        ("means decay", "std::ranges::for_each(site_unit_seconds_, apply_decay);", ""),
        ("the assumed unit time grows", "std::min(2 * age, timings_.max_assumed_unit_time)", "0 * age"),
        ("the assumed unit time is bounded", "std::min(2 * age, timings_.max_assumed_unit_time)", "2 * age"),
        ("units in advance", "kAdvanceShare = 0.8", "kAdvanceShare = 0"),
        ("the advance comes in steps", "std::max(required_count, step_count)", "deficit"),
        ("the advance is bounded by site_autonomy", "CountNeededFor(autonomy + autonomy * 2 / kAdvanceStepCount)", "CountNeededFor(autonomy * 1000)"),
        ("the window of inputs", "site.input_path.GetWindowSize(timings_.GetResponseTime(site.load.round_trip_time))", "1e9"),
        ("the window of inputs grows", "site.input_path.GetWindowSize(timings_.GetResponseTime(site.load.round_trip_time))", "0.0"),
        ("inputs are made up to a size", "size_limit = static_cast<uint64_t>(request_size)", "size_limit = UINT64_MAX"),
        ("two large inputs are in transit", "(site.input_path.GetRate().is_capacity &&", "(false &&"),
        ("a site's storage", "SubtractOrZero(storage_limit + site.load.backlog_count / 2, site.leases.units().size())", "storage_limit"),
        ("restricted units come first", "restricted_units.Insert(unleased_units.Intersect(candidate.excluded_units));", ""),
        ("a share excludes refused units", "std::min(forecast.CountSavedWithin(finish_seconds), acceptable_count)", "forecast.CountSavedWithin(finish_seconds)"),
        ("recalls", "short_candidate == nullptr || !candidate.site->IsActive()", "true"),
        ("copies", "if (first_idle == candidates.end()) return;", "return;"),
        ("copies only on idle capacity", "SubtractOrZero(candidate.needed_count, candidate.unstarted_count)", "uint64_t{1}"),
        ("a copy must gain the allowance", "allowance = ToSeconds(timings_.jitter_allowance)", "allowance = 0"),
        ("a unit is as late as its earliest copy", "} else { ineligible_units.Insert(copy.units); }", "}"),
        ("further copies wait twice as long", "std::ldexp(wait_seconds, group.copy_count - 1)", "wait_seconds"),
        ("copies start at the far end", "refused_units).TakeLast(count)", "refused_units).TakeFirst(count)"),
        ("the last attempt changes the site", "if (last_attempt_units.empty()) return;", "return;"),
        ("the last attempt prefers a trusted site", "candidate.site->HasSucceeded() ? 2 : candidate.site->load.trusted_count > 0 ? 1 : 0", "0 * candidate.index"),
        ("the last attempt skips a hung site", "other.forecast.GetFirstSaveSeconds() >= max_seconds", "other.forecast.GetFirstSaveSeconds() > 1e9 * max_seconds"),
    ],
    "master/site_forecast.cc": [
        ("the capacity for inputs", "site.input_path.GetRate().EstimateSeconds(costs.input_size, site.load.result_rate)", "0"),
        ("the capacity for results", "site.load.result_rate.EstimateSeconds(costs.result_size, site.input_path.GetRate())", "0"),
        ("a path is like its opposite", "(costs.result_size, site.input_path.GetRate())", "(costs.result_size, {})"),
        ("the delay of a link", "latency_seconds_(ToSeconds(site.load.round_trip_time) / 2)", "latency_seconds_(0)"),
        ("an execution ages", "now_ - execution.start_time", "0 * (now_ - execution.start_time)"),
        ("a lease in transit can be late", "{delay + unit_seconds_ + sending_seconds,", "{0 * delay,"),
        ("a result can be late", "may_recover ? 0 : ToSeconds(site.load.backlog_delay)", "0 * may_recover"),
        ("a slow path may recover", "may_recover ? 0 :", "false && may_recover ? 0 :"),
        ("an unreachable site is late", "return {{kInfinity, site.leases.units()}}", "return {{0, site.leases.units()}}"),
    ],
    "master/lease_scheduler.cc": [
        ("the silence timeout", "silence > timings_.silence_timeout", "silence > 2 * timings_.heartbeat_interval"),
        ("leases expire", "!have_leases_expired || site.leases.units().empty()", "true"),
        ("no advance during the start", "is_starting_ ? Duration::zero() : job_.site_autonomy", "job_.site_autonomy"),
        ("a restarted master waits for claims", "is_starting_ && log_.epochs.size() > 1 &&", "false &&"),
        ("a silent site keeps unclaimed units", "if (is_starting_ || !is_restart) return;", "if (true || is_restart) return;"),
        ("a doubly leased unit is recalled", "holder->directive.recalled_units.Insert(shared_units)", "holder->directive.recalled_units.Erase(shared_units)"),
        ("the master sends a control unit", "if (saved_units.empty()) return IsSuccessExpected(now);", "return IsSuccessExpected(now);"),
        ("failures wait for an expected success", "if (saved_units.empty()) return IsSuccessExpected(now);", "if (saved_units.empty()) return false;"),
        ("failures need no evidence without a success", "if (saved_units.empty()) return IsSuccessExpected(now);", "if (saved_units.empty()) return true;"),
        ("last attempts wait for the first success", "units.Erase(site.failed_units);", "units.Erase(site.failed_units.Subtract(units));"),
    ],
    "master/attempt_tracker.cc": [
        ("a unit with many kills runs last", "|| record.loss_count + 1 == GetMaxLossCount(job_.max_attempts)", ""),
        ("a failure waits for a silent copy", "(was_killed && record.has_silent_copy)", "false"),
        ("a failure waits for a running copy", "site.contact == SiteContact::kConnected &&", "false &&"),
        ("a restart forgets no need for evidence", "= counts.failure_count + 1 == job.max_attempts", "= false"),
    ],
    "protocol/transfer_model.cc": [
        ("an untested path is not trusted", "/ std::max({rate_, opposite.bytes_per_second, kMinRate})", "* 0 * kMinRate * opposite.bytes_per_second"),
        ("a transfer ages", "now - progress_time_, timings_->restart_time", "0 * (now - progress_time_), timings_->restart_time"),
        ("a capacity is forgotten", "kIdleTimeFactor = 50", "kIdleTimeFactor = 1'000'000"),
    ],
    "site/site_dispatcher.cc": [
        ("the window of results", "if (!session_.IsMasterResponsive(now)) return UINT64_MAX;", "return UINT64_MAX;"),
        ("an outage lifts the window", "if (!session_.IsMasterResponsive(now)) return UINT64_MAX;", ""),
        ("an outage's backlog does not count", "is_outage ? backlog_size : std::min(outage_backlog_size_, backlog_size)", "0"),
        ("workers repair an old mirror", "state_.SetState(attach.saved_units.Intersect(state_.leases().units()), kReturning);", ""),
        ("a re-issue is confirmed", "worker.unconfirmed_units = is_urgent ? units : RangeSet();", ""),
        ("a losing copy is ended", "remaining_time <= timings_.restart_time ||", "true ||"),
        ("an ended copy counts as slow", "if (age <= directive_.unit_time) return;", "return;"),
    ],
    "site/site_dispatcher_blame.cc": [
        ("a dead worker's unit goes first", ": kRetry);", ": kStarted);"),
        ("a kill is no failure", "notice && IsCrash(*notice)", "IsCrash(ExitNotice{})"),
        ("a host fault is no failure", "reason == ReturnReason::kHostFault && !directive_.requires_evidence", "reason == ReturnReason::kHostFault"),
        ("a probe is not charged", "const bool is_probe = pool_.RecordFailure(worker, reason, message, now);", "const bool is_probe = pool_.RecordFailure(worker, reason, message, now) && false;"),
        ("a quarantined worker is restarted", "std::has_single_bit(worker.health->failed_probe_count)", "false"),
        ("the last attempt needs evidence", "directive_.requires_evidence && unexplained_failures_.contains(unit_id)", "false"),
        ("a few failures need no control unit", "!(is_isolated && has_failed)", "!(false && is_isolated && has_failed)"),
        ("the last attempt needs another process", "worker.has_failed && directive_.requires_evidence", "false"),
        ("probes alternate", "worker.health->failed_probe_count % 2 == 1", "false"),
        ("a control unit gives evidence", "leases[kAwaitingEvidence].empty() || !leases[kQueued].empty()", "true"),
    ],
    "site/worker_pool.cc": [
        ("a worker becomes suspect", "health.failure_score >= health.failure_limit && (directive_", "false && (directive_"),
        ("probes back off", "health.next_probe_time = now + GetBackoff(health);", "health.next_probe_time = now;"),
        ("a false alarm raises the limit", "was_false_alarm ? 2 * kSuspectFailureCount : 1", "was_false_alarm ? 1 : 1U"),
        ("a host gets time to recover", "(health.is_host_fault &&", "(false &&"),
        ("a retry changes the rank", "!record.failed_ranks.Contains(worker.id.rank)", "true"),
        ("a retry changes the host", "!record.failed_hosts.contains(worker.host)", "true"),
        ("a retry does not wait for ever", "has_waited ||", "(false && has_waited) ||"),
    ],
    "worker/worker_node.cc": [
        ("a failure returns the batch", "batch_unit_count_ = 1; ReturnQueuedUnits();", ""),
        ("a long unit returns the batch", "is_stalled_ = true; ReturnQueuedUnits();", ""),
        ("unit_timeout", "unit_timeout_ && running_time_ > *unit_timeout_", "false"),
    ],
}  # fmt: skip
BUGS = [(name, f"ensemble/{path}", *edit) for path, rules in RULES.items() for name, *edit in rules]


def find_failure(tree, _job_count):
    try:
        output = subprocess.run(
            ["build/bin/scheduling_test"], cwd=tree, capture_output=True, timeout=120
        ).stdout
    except subprocess.TimeoutExpired:
        return "timeout"
    names = re.findall(r"FAILED  \] (\w+\.\w+)", output.decode())
    return names[0] if names else None if b"PASSED" in output else "crash"


if __name__ == "__main__":
    job_count = int(sys.argv[2]) if len(sys.argv) > 2 else 8
    sys.exit(check_bugs(Path(sys.argv[1]), job_count, BUGS, ["scheduling_test"], find_failure) > 0)

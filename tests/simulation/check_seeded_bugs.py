"""Shows that the simulations detect bugs: seeds each bug into a copy of the sources and expects a failure.

Usage: python3 tests/simulation/check_seeded_bugs.py SCRATCH_DIRECTORY [JOB_COUNT]
"""

import re
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
SEEDS_PER_PROCESS = 25
MAX_SEED_COUNT = 4000

# Name, file under src/, original code and its replacement. White space in the original is not significant.
BUGS = [
    (
        "an outranked result is saved",
        "ensemble/master/leases/fence_arbiter.cc",
        "if (batch.fence_epoch >= GetLoggedEpoch(unit_id)) return;",
        "if (batch.fence_epoch > 0) return;",
    ),
    (
        "a finished token is replaced without a grant",
        "ensemble/observer/unit_fence.cc",
        "return token.state == FenceToken::State::kReleased ||",
        "return token.state != FenceToken::State::kRunning ||",
    ),
    (
        "no wait for an outranked execution",
        "ensemble/observer/unit_fence.cc",
        "now + kFenceTimeout",
        "now",
    ),
    (
        "acknowledge before the commit",
        "ensemble/master/master_node.cc",
        "pending_records_.front().sequence <= sequence",
        "sequence + 1 > 0",
    ),
    ("no sync of the log", "result_log/storage/log_store.cc", "parts); storage.Sync();", "parts);"),
    (
        "commit without a replica",
        "result_log/replication/log_replicator.cc",
        "return has_token ? streamer_.GetAcknowledgedPosition(index) : 0;",
        "return UINT64_MAX;",
    ),
    (
        "a holder with a new token acknowledges",
        "result_log/replication/log_replicator.cc",
        "&& summary->token == token;",
        ";",
    ),
    (
        "a rolled-back holder keeps its token",
        "result_log/storage/log_store.cc",
        "has_lost_nothing ? memory.token",
        "memory.token != 0 ? memory.token",
    ),
    (
        "any two holders elect a master",
        "result_log/replication/voter_selector.cc",
        "return absent_voters.empty() ||",
        "return followers_.GetPresentHolders().size() > 1 || absent_voters.empty() ||",
    ),
    (
        "an elected master keeps its own log",
        "result_log/replication/log_adopter.cc",
        "if (&latest == &local.history) return true;",
        "if (local.history.Contains(SelectLatestLog(summaries).commit)) return true;",
    ),
    (
        "voters change without the previous ones",
        "result_log/state/holder_set.cc",
        "if (previous_voters.empty()) return value;",
        "if (!voters.empty()) return value;",
    ),
    (
        "readers see uncommitted records",
        "result_log/reader/log_view.cc",
        "std::min(bounds.commit_position, segments.GetSize())",
        "segments.GetSize()",
    ),
    (
        "no fencing",
        "result_log/replication/log_replica.cc",
        "if (message.epoch < promise.epoch ||",
        "if (!is_request) master_connection_ = connection_id; "
        "if (message.epoch != promise.epoch && !is_request) store_.SetPromise(message.epoch, 0); "
        "if (false &&",
    ),
    (
        "empty disks outvote the spares that replaced them",
        "result_log/replication/voter_selector.cc",
        "if (MayBeOutvotedByEmptyDisks(holder_set) &&",
        "if (false &&",
    ),
    (
        "a holder whose files were removed keeps its vote",
        "result_log/storage/log_store.cc",
        "StartReservation(); StartFileCheck();",
        "StartReservation();",
    ),
    (
        "a command is confirmed before its commit",
        "result_log/replication/command_replicator.cc",
        "&& next_steering_position_ <= store_.synced_commit_point().position",
        "",
    ),
    (
        "a command on a follower stays there",
        "result_log/replication/command_replicator.cc",
        "for (const SteeringCommand& command : queue) commands[command.id] = &command;",
        "",
    ),
    (
        "a master is live while its process exists",
        "launcher/takeover/leadership.cc",
        "std::exchange(has_committed_, false) || is_finished_",
        "commit_count_ != 0",
    ),
    (
        "a starting master never times out",
        "launcher/takeover/leadership.cc",
        "is_starting ? start_timeout_ : 0s",
        "is_starting ? Duration(1000h) : 0s",
    ),
    (
        "the time for a start does not grow",
        "launcher/takeover/leadership.cc",
        "std::max(kMinStartTimeout, 2 * own_.start_duration) "
        "* (1U << std::min(failed_start_count, kMaxDoublingCount))",
        "kMinStartTimeout",
    ),
    (
        "two masters both keep starting",
        "launcher/takeover/leadership.cc",
        "if (master != &own_) Resign();",
        "if (master != &own_ && master->phase == HolderPhase::kServingMaster) Resign();",
    ),
    (
        "the run ends when mc_run_ensemble returns",
        "launcher/takeover/leadership.cc",
        "is_finished_ = is_finished;",
        "is_finished_ = is_finished; if (is_finished) AcceptNotice({{}, own_.epoch});",
    ),
    (
        "a holder that is behind answers readers as current",
        "launcher/takeover/leadership.cc",
        "if (own_.GetLogEnd() < *target_log_end_) return;",
        "",
    ),
    (
        "a retry replaces an outcome that the program has handled",
        "ensemble/master/experiment_guard.cc",
        "if (node_ != nullptr && changes_handled_outcomes)",
        "if (false && changes_handled_outcomes)",
    ),
    (
        "a retry keeps the units that were added in response",
        "ensemble/master/generations/retry_request.cc",
        "if (unit_count < state.job.value().unit_count) {",
        "if (false) {",
    ),
    (
        "restored units are not replayed",
        "ensemble/master/master_core.cc",
        "(ensemble_.handle_result || !is_round_open_)",
        "!is_round_open_",
    ),
    (
        "a new revision accepts results that are on their way",
        "result_log/state/generation_history.cc",
        "if (generation == 0) return GetRevision() == 1 ? SelectDiscardedAfter(units, 0) : units;",
        "if (generation == 0) return SelectDiscardedAfter(units, 0);",
    ),
    (
        "--recompute keeps the outcomes",
        "ensemble/master/experiment_guard.cc",
        "if (state.steering.recomputes) {",
        "if (false) {",
    ),
    (
        "no deduplication",
        "result_log/replication/result_log.cc",
        "parsed.units.Subtract(state().saved_units)",
        "parsed.units",
    ),
    (
        "a late copy replaces a retried result",
        "result_log/replication/result_log.cc",
        "outcome.new_units.Erase(stale_units);",
        "",
    ),
    (
        "a worker labels old results with a new generation",
        "ensemble/worker/worker_node.cc",
        "batch.units = std::move(open_units_);",
        "batch.units = std::move(open_units_); batch.generation = ensemble_.generation;",
    ),
    ("no sync of the spool", "gateway/server/result_spool.cc", "spool_.Sync();", ""),
    (
        "gateway acknowledges for the master",
        "ensemble/site/result_relay.cc",
        "acknowledgement->spooled_batches.Insert(",
        "acknowledgement->finished_batches.Insert(",
    ),
    (
        "no retransmission to a new receiver",
        "ensemble/protocol/result_outbox.cc",
        "next_batch_to_send_ = 0;",
        "",
    ),
    (
        "no re-issue of orphaned units",
        "ensemble/site/site_dispatcher.cc",
        "ReissueUnits(lost_units, now);",
        "",
    ),
    (
        "no re-issue after a death",
        "ensemble/site/site_dispatcher.cc",
        "ReissueUnits(units.Subtract(reassigned_units), now);",
        "",
    ),
    (
        "a kill counts as a crash",
        "ensemble/site/site_dispatcher.cc",
        "notice && notice->IsCrash()",
        "true",
    ),
    (
        "the first assigned unit is blamed",
        "ensemble/site/site_dispatcher.cc",
        "if (!notice && !units.empty())",
        "if (!units.empty())",
    ),
    ("a silent rank is never dead", "liveness/failure_detector.cc", "outcome.dead.push_back(process);", ""),
    (
        "a silent session is kept",
        "gateway/routing/router_core.cc",
        "links_.RequestNewSession(neighbor.id);",
        "",
    ),
    (
        "channel delivers past a gap",
        "channel/stream_receiver.cc",
        "early_segments_.begin()->first <= received_offset_",
        "(received_offset_ = std::max(received_offset_, early_segments_.begin()->first)) > 0",
    ),
]


def run_simulation(tree, *command):
    """Returns the first line that describes a failure, or None."""
    try:
        completed = subprocess.run(command, cwd=tree, capture_output=True, text=True, timeout=300)
    except subprocess.TimeoutExpired:
        return "timeout"
    if completed.returncode == 0:
        return None
    # A patch that only crashes the simulator shows nothing about its checks.
    assert completed.returncode != -signal.SIGSEGV, f"{command} crashed"
    lines = re.findall(r"^.*\bseed \d+.*$", completed.stdout, re.MULTILINE)
    return lines[0] if lines else f"exit status {completed.returncode}"


def find_failure(tree, job_count):
    if failure := run_simulation(tree, "build/bin/result_log_test", "--gtest_filter=LogSimulationTest.*"):
        return "log simulation, " + failure.rpartition(": ")[2]

    def run_seeds(first_seed):
        arguments = ["--first-seed", str(first_seed), "--seed-count", str(SEEDS_PER_PROCESS)]
        command = ["build/bin/ensemble_simulator", *arguments]
        return run_simulation(tree, *command) or run_simulation(tree, *command, "--side-effects")

    with ThreadPoolExecutor(job_count) as executor:
        for failure in executor.map(run_seeds, range(0, MAX_SEED_COUNT, SEEDS_PER_PROCESS)):
            if failure:
                executor.shutdown(cancel_futures=True)
                return "job simulation, " + failure
    return None


def seed_bug(source, original, replacement):
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", original)))
    mutated, match_count = re.subn(pattern, replacement, source)
    assert match_count == 1, f"{match_count} matches of {original!r}"
    return mutated


def check_bugs(tree, job_count, bugs, targets, find_failure):
    """Returns how many of `bugs` go undetected by `find_failure`, which runs the CMake `targets`."""
    shutil.copytree(
        SOURCE_DIRECTORY, tree, ignore=shutil.ignore_patterns(".git", "build*/", "build", "stage")
    )
    subprocess.run(
        ["cmake", "-B", "build", "-DMETACOMM_BUILD_TESTS=ON"], cwd=tree, check=True, stdout=subprocess.DEVNULL
    )
    missed_count = 0
    for name, relative_path, original, replacement in bugs:
        path = tree / "src" / relative_path
        source = path.read_text()
        path.write_text(seed_bug(source, original, replacement))
        command = ["cmake", "--build", "build", "-j", str(job_count), "-t", *targets]
        subprocess.run(command, cwd=tree, check=True, stdout=subprocess.DEVNULL)
        failure = find_failure(tree, job_count)
        path.write_text(source)
        missed_count += failure is None
        print(f"{name}: {failure or 'NOT DETECTED'}", flush=True)
    return missed_count


if __name__ == "__main__":
    job_count = int(sys.argv[2]) if len(sys.argv) > 2 else 8
    targets = ["ensemble_simulator", "result_log_test"]
    sys.exit(check_bugs(Path(sys.argv[1]), job_count, BUGS, targets, find_failure) > 0)

"""Outages at two sites, after which the user moves the master with `metacomm takeover`."""

import contextlib
import csv
import io
import shutil

from history.site_scenario import SiteScenario
from history.study_scenario import StudyScenario


class TwoSiteFaults:
    """A mixin for SiteScenario and StudyScenario."""

    sites = ("home", "legacy")
    fault_names = [*["take_over"] * 3, "outlast_outage"]
    operation_names = ["try_takeover"]

    def find_holder(self, site):
        return next(holder for holder in self.holders if holder["site"] == site)

    def wait_for_all_voters(self):
        def has_both_sites(status):
            roles = {holder["role"] for holder in status["takeover"]["holders"]}
            is_live = status["is_current"] and status["state"] == "running"
            return is_live and "follower" in roles and not roles & {"catching_up", "unreachable"}

        status = self.wait_for_status("a holder at each site", has_both_sites)
        if status:
            holders = status["takeover"]["holders"]
            self.holders = [holder for holder in holders if holder["role"] in ("master", "follower", "voter")]
            self.master_site = status["master_site"]
            self.other_site = next(site for site in self.sites if site != self.master_site)
        return status

    def wait_for_all_copies(self):
        return self.wait_for_all_voters()

    def run_client(self, site):
        while not self.is_finished.wait(1):
            holder = self.find_holder(site)
            # On one machine, the output directory leads a reader to the master's log, also during a cut.
            self.read_results(holder | {"site": self.master_site} if holder["index"] == 0 else holder)

    @contextlib.contextmanager
    def try_takeover(self):
        exit_status, output = self.run_at_holder(self.find_holder(self.other_site), "takeover", "--yes")
        self.record_event("needless_takeover", exit_status=exit_status, output=output)
        yield

    def inject_outage(self, site):
        keys = self.random.choice([{"action": "cut"}, {"action": "cut"}, {"role": "site"}])
        return self.inject_fault(site=site, **keys)

    def outlast_outage(self, _):
        with self.inject_outage(self.random.choice(self.sites)):
            self.sleep_randomly()

    def take_over(self, _):
        self.sleep_randomly()
        holder, lost_site = self.find_holder(self.other_site), self.master_site
        with self.inject_outage(lost_site):
            self.sleep_randomly()
            self.record_event("takeover")
            self.wait_for_status("the takeover", lambda _: self.run_command(holder, "takeover", "--yes") == 0)
            self.sleep_randomly()
        self.wait_for_status("the new master", lambda status: status["master_site"] == holder["site"])
        self.wait_for_all_voters()
        self.record_event("rejoin", site=lost_site, given_up=self.read_given_up_results())

    def read_given_up_results(self):
        """Returns the [row, result] pairs that units.txt lists and `export` has."""
        pairs = []
        for path in [] if self.study else self.output_directory.glob("**/given-up/*/units.txt"):
            if not (path.parent / "table.bin").exists():
                shutil.copy(self.output_directory / "table.bin", path.parent)
            output = self.workspace.run_metacomm("export", path.parent).stdout
            results = {row["row"]: row["stdout"] for row in csv.DictReader(io.StringIO(output))}
            pairs += [[row, results.get(row)] for row in path.read_text().split()]
        return pairs


class TwoSiteTableScenario(TwoSiteFaults, SiteScenario):
    pass


class TwoSiteStudyScenario(TwoSiteFaults, StudyScenario):
    pass

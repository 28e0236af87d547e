"""The jobs of the host histories: how each is started and read, and how its progress is measured."""

import sys

from history.ensemble_checks import check_exact_values, check_single_outcome
from history.member_scenario import MEMBER_CHECKS, MemberScenario
from history.record import History
from history.reissue_checks import check_answers, check_success, check_whole_answers
from history.scenarios import REISSUE_TABLE
from history.takeover_scenario import check_no_replacement

UNIT_SECONDS = 0.2


class Workload:
    is_ensemble = True
    launchers = ("ssh",)
    round_count = 1

    def __init__(self, scenario):
        self.scenario = scenario
        self.settings = {}

    def start_program(self, host, *program):
        scenario = self.scenario
        is_manual = scenario.launcher == "manual"
        arguments = ["node", "--job", "job"] if is_manual else ["run", "--config", scenario.configuration]
        output = ["--output", scenario.output_directory]
        output += ["--adopt"] if scenario.adopts_run and host is scenario.origin else []
        return host.start_command("metacomm", *arguments, *output, "--", *program)

    def retry_units(self, host):
        """Only workloads whose checks allow for it retry anything."""


class ProgramWorkload(Workload):
    launchers = ("ssh", "manual")
    checks = (check_no_replacement, check_single_outcome, check_exact_values)

    def __init__(self, scenario):
        super().__init__(scenario)
        self.client = scenario.program_directory / "ensemble_client"
        self.round_count = scenario.generator.choice([1, 3])

    def start_job(self, host):
        sizes = [self.scenario.unit_count, self.round_count, int(UNIT_SECONDS * 1e6 * 0.7)]
        return self.start_program(host, self.client, "run", self.scenario.seed, *sizes, 0, 0)

    def read_results(self, host):
        host.run_command(self.client, "read", self.scenario.output_directory)


class TableWorkload(Workload):
    checks = MEMBER_CHECKS
    python = None

    def __init__(self, scenario):
        super().__init__(scenario)
        self.members = MemberScenario(scenario.hosts[0], self.python, scenario.seed, scenario.unit_count)

    def move_to(self, host):
        self.members.workspace = host
        return self.members

    def start_job(self, host):
        scenario = self.scenario
        return self.move_to(host).start_job(scenario.configuration, scenario.output_directory).process

    def read_results(self, host):
        self.move_to(host).export_results(self.scenario.output_directory)

    def retry_units(self, host):
        self.move_to(host).retry_saved_units(self.scenario.output_directory)


class PythonWorkload(TableWorkload):
    python = sys.executable


class ReissueWorkload(Workload):
    is_ensemble = False
    checks = (check_answers, check_whole_answers, check_success)

    def __init__(self, scenario):
        super().__init__(scenario)
        self.settings = {"mpi_reissue": REISSUE_TABLE}

    def start_job(self, host):
        return self.start_program(
            host, self.scenario.program_directory / "reissue_client", self.scenario.seed
        )

    def get_generation(self):
        """Every rank takes part in each."""
        answers = History(self.scenario.history_directory).select("answer")
        return max((answer.generation for answer in answers), default=-1)


WORKLOADS = [ProgramWorkload, TableWorkload, ProgramWorkload, PythonWorkload, ReissueWorkload]

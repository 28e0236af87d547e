"""The lab's job under default settings: three builds, a site without the observer, a large shared input,
checkpoints and archived outputs."""

import math
import platform

import pytest
from harness import declare_unobserved
from table_support import start_table

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="programs/old_kernel.c is for x86-64")

TERRAIN_SIZE = 32 << 20
ROUGHNESS = 0.03
# By site: the floating-point type and the build's name.
BUILDS = {
    "x86": ("double", "gcc 12.2"),
    "legacy": ("float", "xlf 9.1, 32 bit"),
    "arm": ("long double", "portable"),
}


class LabJob:
    def __init__(self, workspace, compile_program, row_count, has_archive=True):
        self.workspace, self.compile_program, self.row_count = workspace, compile_program, row_count
        self.archive = workspace.directory / "archive"
        self.archive.mkdir()
        self.has_archive = has_archive
        (workspace.directory / "terrain.bin").write_bytes(b"\2" * TERRAIN_SIZE)

    def start(self, wrong_site=None, **settings):
        sites = []
        for name, (real_type, build_name) in BUILDS.items():
            roughness = ROUGHNESS * (1.1 if name == wrong_site else 1)
            flags = [f"-DREAL={real_type}", f'-DBUILD_NAME="{build_name}"', f"-DROUGHNESS={roughness}"]
            program = self.compile_program("programs/lab_model.c", *flags, compiler="cc")
            sites.append({"name": name, "workers": 2, "program": [program]})
        old_kernel = self.compile_program("programs/old_kernel.c", "-DDENIES_PTRACE", compiler="cc")
        sites[1] |= {"abi": "ppc32", "command_prefix": [old_kernel]}
        sites[1] |= declare_unobserved(side_effects=self.has_archive)
        sites[2] |= {"abi": "aarch64"}
        options = ["--shared-input", "terrain.bin", "--checkpoint", "state.rst"]
        options += ["--output-column", "peak=peak.txt", "--output-file", "report.txt"]
        return start_table(
            self.workspace,
            "rain\n" + "".join(f"{row}.5\n" for row in range(self.row_count)),
            *sites[0].pop("program"),
            "{rain}",
            *[self.archive] * self.has_archive,
            options=options,
            configuration=self.workspace.write_configuration(sites),
            **settings,
        )

    def check_results(self, job):
        job.wait_for_exit()
        peaks = [float(row["peak"]) for row in job.export_rows()]
        assert len(peaks) == self.row_count
        for unit_id, peak in enumerate(peaks):
            assert math.isclose(peak, 4000 * (unit_id + 0.5) * ROUGHNESS / 3, rel_tol=2e-4)
            # A check must not leave the output of another build or of a scaled input.
            assert not self.has_archive or float((self.archive / f"{unit_id}.txt").read_text()) == peak
        job.verify_results()


@pytest.mark.parametrize("has_archive", [True, False])
def test_correct_builds_complete_after_a_resume_from_another_shell(workspace, compile_program, has_archive):
    lab = LabJob(workspace, compile_program, 240, has_archive)
    job = lab.start()
    job.wait_for_status(lambda status: all(site["saved_count"] >= 10 for site in status["sites"]))
    workspace.run_metacomm("cancel", "output")
    job.process.wait(60)
    assert "units of site legacy are not observed" in str(job.get_status()["warnings"])
    assert job.get_status()["saved_count"] < lab.row_count
    lab.check_results(lab.start(environment={"EDITOR": "ed"}))
    lab.check_results(lab.start(environment={"EDITOR": "ex"}))


@pytest.mark.parametrize("row_count", [6, 120])
def test_correct_builds_are_checked_and_agree(workspace, compile_program, row_count):
    lab = LabJob(workspace, compile_program, row_count)
    job = lab.start()
    lab.check_results(job)
    status = job.get_status()
    # With 6 rows, the other sites may compute all.
    if row_count > 6 or status["sites"][1]["saved_count"] > 0:
        assert "units of site legacy are not observed" in str(status["warnings"])
    assert "was not checked" not in job.read_output()


@pytest.mark.parametrize("has_archive", [True, False])
@pytest.mark.parametrize("wrong_site", ["legacy", "arm"])
def test_wrong_build_is_refused_until_it_is_corrected(workspace, compile_program, wrong_site, has_archive):
    lab = LabJob(workspace, compile_program, 120, has_archive)
    job = lab.start(wrong_site)
    job.wait_for_exit(2)
    assert f"site {wrong_site}" in job.read_output() and "peak by 10%" in job.read_output()
    workspace.run_metacomm("retry", "output", "--site", wrong_site)
    lab.check_results(lab.start(environment={"EDITOR": "ed"}))

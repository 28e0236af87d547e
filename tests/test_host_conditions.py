"""Conditions of real cluster hosts and file systems, under which a job must go on."""

import errno
import time

import pytest
from table_support import format_numbered_table, list_column, run_table, start_table

FIPS_POLICY = """
openssl_conf = modules
[modules]
ssl_conf = ssl_module
[ssl_module]
system_default = policy
[policy]
SignatureAlgorithms = ECDSA+SHA256:ECDSA+SHA384:rsa_pss_rsae_sha256:RSA+SHA256
Groups = secp256r1:secp384r1
"""
OPENMP_MODEL = """
#define _GNU_SOURCE
#include <omp.h>
#include <sched.h>
#include <stdio.h>
int main(void) {
#pragma omp parallel
  omp_get_thread_num();
  cpu_set_t processors;
  sched_getaffinity(0, sizeof processors, &processors);
  printf("%d", CPU_COUNT(&processors));
}
"""


@pytest.fixture
def preload_conditions(workspace, compile_program):
    library = compile_program("programs/host_conditions.c", "-shared", "-fPIC", compiler="cc")
    workspace.environment["LD_PRELOAD"] = str(library)


@pytest.mark.parametrize("stale_part", [".owner", "/output"])
def test_job_outlasts_stale_file_handles(workspace, preload_conditions, stale_part):
    flag_path = workspace.directory / "is_stale"
    workspace.environment |= {"STALE_FLAG": str(flag_path), "STALE_PART": stale_part}
    # The preloaded library tests flag_path in members too, which would make it their input.
    sites = [{"name": "local", "workers": 2}]
    configuration = workspace.write_configuration(sites, ignored_paths=[flag_path.name])
    command = ["sh", "-c", "sleep 0.1; printf {x}"]
    job = start_table(workspace, format_numbered_table(40), *command, configuration=configuration)
    job.wait_for_saved_count(2)
    flag_path.touch()
    time.sleep(3)
    flag_path.unlink()
    job.wait_for_exit(0)
    assert list_column(job, "stdout") == list(map(str, range(40)))


def test_netcdf_export_needs_no_file_locks(workspace, preload_conditions):
    workspace.environment["FLOCK_ERRNO"] = str(errno.ENOLCK)
    job = run_table(workspace, format_numbered_table(2), "echo", "{x}")
    assert job.export_dataset().x.values.tolist() == [0, 1]


@pytest.mark.parametrize("min_age_days", [1, -1])
def test_job_outlasts_a_purge_of_its_copies(workspace, min_age_days):
    """A purge by age finds no copy. One that removes them all makes the job copy the original again."""
    workspace.write_file("forcing.txt", "1\n" * 100_000)
    job = start_table(
        workspace,
        format_numbered_table(12),
        *("sh", "-c", "while [ {x} -gt 1 ] && [ ! -e $MARKER ]; do sleep 0.05; done; wc -l < forcing.txt"),
        options=["--shared-input", "forcing.txt"],
        environment={"MARKER": str(workspace.directory / "is_purged")},
    )
    job.wait_for_saved_count(2)
    copies = [
        path for path in job.output_directory.rglob("*") if path.is_file() and path.stat().st_size == 200_000
    ]
    purged = [path for path in copies if time.time() - path.stat().st_mtime > min_age_days * 86400]
    assert copies and len(purged) == (0 if min_age_days > 0 else len(copies))
    for path in purged:
        path.unlink()
    workspace.write_file("is_purged", "")
    job.wait_for_exit(0)
    assert list_column(job, "stdout") == ["100000\n"] * 12


def test_links_work_under_a_fips_policy(workspace):
    sites = '[[site]]\nname = "home"\nworkers = 0\n[[site]]\nname = "remote"\nworkers = 1\n'
    job = run_table(
        workspace,
        format_numbered_table(1),
        *("printf", "{x}"),
        configuration=workspace.write_file("sites.toml", sites),
        environment={"OPENSSL_CONF": str(workspace.write_file("openssl.cnf", FIPS_POLICY))},
    )
    assert list_column(job, "site", "--provenance") == ["remote"]


@pytest.mark.parametrize("binding", [{"OMP_PROC_BIND": "true"}, {"OMP_PLACES": "threads"}])
def test_members_are_not_bound_to_one_processor(workspace, binding):
    workspace.run_command("cc", "-fopenmp", workspace.write_file("model.c", OPENMP_MODEL), "-o", "model")
    job = run_table(workspace, format_numbered_table(2), "./model", environment=binding)
    assert list_column(job, "stdout") == [workspace.run_command("./model").stdout] * 2


def test_member_creates_the_directory_of_its_output(workspace):
    command = "mkdir flow; echo {x} > flow/peak.txt"
    job = run_table(
        workspace, "x\n7\n", "sh", "-ec", command, options=["--output-column", "peak=flow/peak.txt"]
    )
    assert list_column(job, "peak") == ["7"]

"""Gateways built for s390x, under qemu, in a job whose other processes are native. See `make test-s390x`."""

import os

import pytest
from harness import Job
from launcher_support import assign_ports

GATEWAY_PATH = os.environ.get("METACOMM_S390X_GATEWAY")
MEMBER_COUNT = 120


@pytest.mark.skipif(GATEWAY_PATH is None, reason="`make test-s390x` builds the gateway and runs this test")
@pytest.mark.parametrize("big_endian_site", ["home", "away"])
def test_big_endian_gateways_relay_exact_results(workspace, build_directory, big_endian_site):
    """Every result crosses the link. One of the two sites dials, and the other listens."""
    common = {"launcher": "manual", "address": "127.0.0.1"}
    sites = [common | {"name": "home", "workers": 0}, common | {"name": "away", "workers": 4, "abi": "ppc32"}]
    configuration = workspace.write_configuration(assign_ports(sites), log_replicas=0)
    workspace.run_metacomm("init", "--config", configuration, "--job", "job")

    def start_gateway(site, index, incarnation=1):
        directory = workspace.directory / f"gateway-{site}-{index}"
        directory.mkdir(exist_ok=True)
        variables = {"JOB_DIRECTORY": "job", "SITE": site, "INDEX": index, "INCARNATION": incarnation}
        variables |= {"DATA_DIRECTORY": directory}
        executable = ["qemu-s390x", GATEWAY_PATH] if site == big_endian_site else ["metacomm"]
        environment = {f"METACOMM_{name}": str(value) for name, value in variables.items()}
        return workspace.start_command(*executable, "gateway", environment=environment)

    gateways = {(site, index): start_gateway(site, index) for site in ("home", "away") for index in (0, 1)}
    program = [build_directory / "bin/flood_ensemble", "--members", MEMBER_COUNT, "--unit-seconds", 0.2]
    workspace.start_command(
        "metacomm",
        "worker",
        "--job",
        "job",
        "--site",
        "away",
        "--count",
        4,
        "--first-rank",
        1,
        "--",
        *program,
    )
    master = workspace.start_command(
        "metacomm", "master", "--job", "job", "--output", "output", "--", *program
    )
    job = Job(workspace, workspace.directory / "output", master)

    job.wait_for_saved_count(MEMBER_COUNT // 4)
    gateways[big_endian_site, 0].kill()
    gateways[big_endian_site, 0].wait()
    gateways[big_endian_site, 0] = start_gateway(big_endian_site, 0, incarnation=2)
    job.wait_for_exit()
    verification = workspace.run_command(*program, "--verify", "output")
    assert f"verified {MEMBER_COUNT} of {MEMBER_COUNT}" in verification.stdout
    for gateway in gateways.values():
        gateway.terminate()
    assert gateways[big_endian_site, 1].wait(120) == 0

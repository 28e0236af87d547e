"""Bad input gets a clear error, loses nothing that is saved, and never hangs."""

import contextlib
import json
import random
import shutil
import socket

import pytest
from harness import wait_until


@pytest.fixture
def running_job(workspace, typed_ensemble):
    """A job that is too slow to end during a test. Afterwards it must still be saving results."""
    job = workspace.start_job(
        typed_ensemble, 100_000, 20, configuration=workspace.write_three_site_configuration(1)
    )
    job.wait_for_saved_count(1)
    yield job
    status = job.wait_for_saved_count(job.get_status()["saved_count"] + 10)
    assert status["worker_death_count"] == 0


def read_logs(job):
    return "".join(path.read_text(errors="replace") for path in (job.output_directory / "logs").iterdir())


@pytest.mark.parametrize(
    ("text", "line_number", "key"),
    [
        ('master_site = "a"\n[[site]]\nname = "a"\nworkers = 1\nwokers = 2\n', 5, "wokers"),
        ('master_site = "a"\n[[site]]\nname = "a"\nworkers = -1\n', 4, "workers"),
        ('master_site = "b"\n[[site]]\nname = "a"\nworkers = 1\n', 1, "master_site"),
        (
            'master_site = "a"\nreissue_timeout = "soon"\n[[site]]\nname = "a"\nworkers = 1\n',
            2,
            "reissue_timeout",
        ),
        ('master_site = "a"\n[[site]]\nname = "a"\nworkers = 1\nabi = "vax"\n', 5, "abi"),
        ('master_site = "a"\n[[site\n', 2, ""),
    ],
)
def test_invalid_configuration_names_file_line_and_key(workspace, text, line_number, key):
    workspace.write_file("bad.toml", text)
    output = workspace.run_job("true", configuration="bad.toml", expected_status=2).read_output()
    assert f"bad.toml:{line_number}" in output and key in output


@pytest.mark.parametrize("mode", [None, 0o644, 0o755], ids=["missing", "not executable", "invalid format"])
def test_program_that_cannot_start(workspace, mode):
    if mode:
        workspace.write_file("model", b"\x7fELF truncated", mode)
    job = workspace.run_job("./model", options=["--workers", 2], expected_status=2)
    assert "model" in job.read_output()
    assert not workspace.find_live_processes()


def test_unwritable_output_directory(workspace, typed_ensemble):
    # Permissions do not stop root, but a file in place of a directory does.
    workspace.write_file("occupied", "")
    job = workspace.run_job(typed_ensemble, 10, 0, output="occupied/output", expected_status=2)
    assert "occupied/output" in job.read_output()


def test_second_run_on_one_log_is_refused(workspace, running_job, typed_ensemble):
    job = workspace.run_job(typed_ensemble, 100_000, 20, configuration="job.toml", expected_status=2)
    assert "in use" in job.read_output()


def test_second_master_on_one_log_is_refused(workspace, running_job, typed_ensemble):
    completed = workspace.run_metacomm(
        "master", "--output", "output", "--", typed_ensemble, 100_000, 20, expected_status=2
    )
    assert "in use" in completed.stderr


def test_worker_with_a_wrong_secret_is_refused(workspace, running_job, typed_ensemble):
    job_directory = shutil.copytree(running_job.output_directory / "job", workspace.directory / "copied-job")
    secret = (job_directory / "secret").read_bytes()
    (job_directory / "secret").write_bytes((b"1" if secret.startswith(b"0") else b"0") + secret[1:])
    arguments = ["--job", job_directory, "--site", "x86", "--", typed_ensemble, 100_000, 20]
    completed = workspace.run_metacomm("worker", *arguments, expected_status=None)
    assert completed.returncode != 0
    assert "secret" in completed.stderr


def test_malformed_frames_close_only_their_connection(running_job):
    description = json.loads((running_job.output_directory / "job/job.json").read_text())
    oversized_frame = b"\xff\xff\xff\xff\x01"
    invalid_handshake = b"\x00\x00\x00\x04\x01junk"
    for gateway in description["sites"][0]["gateways"]:
        for address in (gateway["site_address"], gateway["link_address"]):
            assert address["host"] == "127.0.0.1"
            for data in (oversized_frame, invalid_handshake, random.Random(1).randbytes(4096)):
                with socket.create_connection((address["host"], address["port"]), timeout=60) as connection:
                    connection.sendall(data)
                    with contextlib.suppress(ConnectionResetError):
                        while connection.recv(4096):
                            pass
    wait_until(lambda: "frame" in read_logs(running_job), description="a logged error")


@pytest.mark.parametrize("command", ["status", "verify", "export", "failures"])
def test_directory_without_a_run(workspace, command):
    completed = workspace.run_metacomm(command, "nowhere", expected_status=None)
    assert completed.returncode in (1, 2)
    assert "nowhere" in completed.stderr

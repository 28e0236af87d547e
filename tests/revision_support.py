"""Builds, edits and runs programs/revision_probe.c."""

from harness import SOURCE_DIRECTORY

UNIT_COUNT = 12
HELD_UNIT = 6


class Probe:
    """./model in a workspace. `change` gives one part of the experiment a value, 1 at first."""

    def __init__(self, workspace, part=None, round_count=1, extra_flags=()):
        self.workspace = workspace
        self.part = part
        self.round_count = round_count
        self.argument = 1
        self.prefix = []
        self.options = ["--workers", 2]
        self.flags = {
            "clock": ["-DREADS_CLOCK"],
            "library": ["-DHAS_LIBRARY", "-L.", "-lversion", "-Wl,-rpath,$ORIGIN"],
            "plugin": [f'-DPLUGIN_PATH="{workspace.directory}/libversion.so"'],
        }.get(part, [])
        if self.flags or part == "wrapper":
            self.change(1)
        self.flags += extra_flags
        self.build_model(1)

    def build_model(self, version, name="model"):
        source = SOURCE_DIRECTORY / "tests/programs/revision_probe.c"
        self.workspace.run_command(
            "mpicc.metacomm", source, "-o", name, f"-DVERSION={version}", *self.flags, "-ldl"
        )

    def change(self, value):
        if self.part == "argument":
            self.argument = value
        elif self.part == "version":
            self.build_model(value)
        elif self.part in ("library", "plugin"):
            self.workspace.write_file("version.c", f"long get_library_version(void) {{ return {value}; }}\n")
            self.workspace.run_command("cc", "-shared", "-fPIC", "version.c", "-o", "libversion.so")
        elif self.part == "wrapper":
            self.workspace.write_file("wrapper", f'#!/bin/sh\nexec ./model "$1" {value}\n', 0o755)
        else:
            self.workspace.write_file(self.part, str(value))

    def get_column(self):
        return {"plugin": "library", "wrapper": "argument"}.get(self.part, self.part)

    def get_command(self):
        return [
            "./wrapper" if self.part == "wrapper" else "./model",
            UNIT_COUNT,
            self.argument,
            self.round_count,
        ]

    def start(self, *options):
        return self.workspace.start_job(*self.prefix, *self.get_command(), options=[*self.options, *options])

    def run(self, *options, expected_status=0):
        job = self.start(*options)
        job.wait_for_exit(expected_status)
        return job

    def start_held(self, held_unit=HELD_UNIT):
        """Returns a job that has saved the units below held_unit, and waits for `release`."""
        self.workspace.write_file("hold", bytes(held_unit))
        job = self.start()
        job.wait_for_saved_count(held_unit)
        return job

    def release(self):
        (self.workspace.directory / "hold").unlink()

    def run_half(self, held_unit=HELD_UNIT):
        job = self.start_held(held_unit)
        self.workspace.run_metacomm("cancel", "output")
        job.wait_for_exit(3)
        self.release()


def export_column(job, name):
    return [int(row[name]) for row in job.export_rows("--provenance")]

"""The faults of site_scenario.py in a study with resources, stores and summaries, which every site reads."""

import contextlib
import csv
import io
import re
import struct
import time

import netCDF4
from harness import wait_until
from random_studies import format_table
from site_campaign import LONG_TIMEOUT

from history.site_scenario import FAULT_NAMES, SiteScenario
from history.study_checks import HOST_SIZE, SELECTED_COUNT, STAGE_NAMES, THRESHOLD

ROWS_PER_STEP = 36
ROWS_PER_YEAR = 4
BLOB_SIZE = 10_000
BLOB_PATTERN = f"testbed/sites/*/**/*-{'?' * 16}/[0-9]*/*-{'?' * 32}-*"
# `token` identifies the execution, unless the model is deterministic. `input_sum` adds up the tokens of the
# inputs. A member is slow while `gate` is locked.
MODEL = f"""#!/bin/sh
stage=$1 row=$2; shift 2
input_sum=0
for path; do read -r value < "$path"; input_sum=$((input_sum + value)); done
token=$((TOKEN))
line="$stage $row $token $input_sum $$ $METACOMM_HOST $METACOMM_CORES ${{METACOMM_MEMORY:-0}}"
line="$line [$CUDA_VISIBLE_DEVICES]"
echo "start $line" >> DIRECTORY/executions.txt
flock --nonblock --shared DIRECTORY/gate true || sleep 2.5
if SIDE_EFFECTS; then echo $token > DIRECTORY/notes/$stage-$row; fi
echo $token > token.txt
echo $input_sum > input_sum.txt
printf '%{BLOB_SIZE}s\\n' $token > data.txt
printf '%s\\n' $token $((token % 1000)) 1 > depth.txt
echo "end $line" >> DIRECTORY/executions.txt
"""
RANDOM_TOKEN = "$(od -An -N3 -tu4 /dev/urandom)"
DETERMINISTIC_TOKEN = '$(echo "$stage $row $input_sum" | cksum | cut -d " " -f 1) % 16777216'


def parse_stage(rows):
    """Returns [status, token, input_sum] for each row. An export leaves out the rows without a status."""
    parsed_rows = []
    for row in rows:
        parsed_rows += [["open", None, None]] * (int(row["unit_id"]) - len(parsed_rows))
        numbers = (int(float(row[name])) if row.get(name) else None for name in ("token", "input_sum"))
        parsed_rows.append([row["status"], *numbers])
    return parsed_rows


def parse_execution(line):
    kind, stage, *numbers, host, core_count, memory_size, gpus = line.split()
    members = dict(zip(["row", "token", "input_sum", "pid"], map(int, numbers), strict=True))
    members |= {"cores": int(core_count), "memory": int(memory_size), "gpus": re.findall(r"\d+", gpus)}
    return members | {"kind": kind, "stage": stage, "host": host}


def read_first_cell(blob_path):
    """It follows the checksum of the blob's first chunk."""
    return struct.unpack_from("=d", blob_path.read_bytes(), 8)[0]


class StudyScenario(SiteScenario):
    fault_names = [*FAULT_NAMES, *["purge_store", "kill_processes"] * 2]

    def write_job(self, seed, is_study):
        choose = self.random.choice
        self.study, self.rows, self.arguments = "study.toml", [], ["--study", "study.toml"]
        self.has_ssh = choose([False, True])
        self.has_allocations = choose([False, False, True])
        self.has_side_effects = choose([False, False, True])
        is_deterministic = choose([False, False, False, True])
        self.store_size = choose([None, 20 * BLOB_SIZE, 40 * BLOB_SIZE])
        stores = [choose(["master", "temporary", "temporary"]) for _ in range(3)]
        self.record_event(
            "scenario",
            stores=stores,
            store_size=self.store_size,
            has_allocations=self.has_allocations,
            has_side_effects=self.has_side_effects,
            is_deterministic=is_deterministic,
        )
        model = MODEL.replace("DIRECTORY", str(self.workspace.directory))
        model = model.replace("TOKEN", DETERMINISTIC_TOKEN if is_deterministic else RANDOM_TOKEN)
        model = model.replace("SIDE_EFFECTS", str(self.has_side_effects).lower())
        self.workspace.write_file("model", model, 0o755)
        (self.workspace.directory / "notes").mkdir()
        self.write_study(*stores)
        self.write_configuration()
        self.write_rows(ROWS_PER_STEP * self.step_count)

    def write_study(self, runoff_store, flood_store, depth_store):
        def format_stage(name, inputs, data_store, depth_store, **keys):
            keys |= {"name": name, "command": ["./model", name, "{unit_id}", *inputs]}
            columns = [f"{field}={field}.txt,shape=scalar" for field in ("token", "input_sum")]
            keys["output_column"] = [*columns, f"depth=depth.txt,shape=3,store={depth_store}"]
            keys["output_file"] = [f"data=data.txt,store={data_store}"]
            return format_table("stage", keys | {"shared_input": ["model"]})

        selection = {"count": SELECTED_COUNT, "by": ["runoff.token"], "group_by": "year"}
        resources = {"cores": "{cores}", "memory": "{memory}GiB", "gpus": "{gpus}"}
        summary = {"field": "flood.depth", "missing_as": 0, "exceedance": [THRESHOLD], "largest": [2]}
        tables = [
            format_stage("runoff", [], runoff_store, "master"),
            format_stage(
                "flood", ["{runoff.data}"], flood_store, depth_store, highest=selection, **resources
            ),
            format_stage("annual", ["{flood.data}"], "master", "site", group_by="year"),
            format_table("summary", {"name": "events"} | summary),
            format_table("summary", {"name": "years", "maximum_by": "year"} | summary),
        ]
        self.workspace.write_file("study.toml", 'table = "rows.csv"\n' + "".join(tables))

    def write_configuration(self):
        hosts = HOST_SIZE | {"memory": f"{HOST_SIZE['memory']}GiB", "ssh_to_other_sites": self.has_ssh}
        keys = {"emulate_hosts": hosts | {"count": 1}}
        keys |= {"store_size": f"{self.store_size}B"} if self.store_size else {}
        site_keys = dict.fromkeys(self.sites, keys)
        if self.has_allocations:
            site_keys["legacy"] = keys | {"emulate_batch": {"time_limit": "25s", "queue_wait": "1s"}}
        self.campaign.write_configuration(
            self.sites, site_keys, site_takeover_timeout="4s", ignored_paths=["executions.txt"]
        )

    def write_rows(self, row_count):
        """Appended rows are of new years, so they change no saved row."""
        choose = self.random.choice
        for row in range(len(self.rows), row_count):
            resources = {
                "cores": choose([1, 1, 2, 3]),
                "memory": choose([1, 1, 3]),
                "gpus": choose([0, 0, 1]),
            }
            self.rows.append({"year": row // ROWS_PER_YEAR} | resources)
        self.row_count = row_count
        lines = [self.rows[0].keys(), *(row.values() for row in self.rows[:row_count])]
        self.workspace.write_file("rows.csv", "".join(",".join(map(str, line)) + "\n" for line in lines))

    def read_results(self, holder):
        for stage in STAGE_NAMES:
            arguments = ["export", "--stage", stage, "--fields", "token,input_sum"]
            reader = {"host": holder["host"], "site": holder["site"], "start_time": time.monotonic()}
            exit_status, output = self.run_at_holder(holder, *arguments)
            if exit_status == 0:
                rows = parse_stage(csv.DictReader(io.StringIO(output)))
                self.record_event("read", stage=stage, rows=rows, **reader)
            elif exit_status:
                self.record_event("read_error", output=output, **reader)

    def list_blobs(self):
        with contextlib.suppress(FileNotFoundError):
            return [path for path in self.output_directory.glob(BLOB_PATTERN) if path.suffix != ".copy"]
        return self.list_blobs()

    def purge_store(self, _):
        site = self.random.choice(self.sites)
        paths = [path for path in self.list_blobs() if f"/testbed/sites/{site}/" in str(path)]
        self.record_event("fault", name="purge", keys={"erase": True, "site": site, "count": len(paths)})
        for path in paths:
            path.unlink(missing_ok=True)
        self.sleep_randomly()

    def kill_processes(self, _):
        for role in self.random.choices(["master", "gateway", "worker"], k=3):
            fault = {"at": "0s", "action": "kill", "role": role}
            path = self.workspace.write_file("kill.toml", format_table("fault", fault))
            self.workspace.run_metacomm("testbed", "faults", "output", path, expected_status=None)
            self.record_event("fault", name="kill", keys=fault)
            self.sleep_randomly()

    @contextlib.contextmanager
    def append_rows(self):
        self.write_rows(self.row_count + 2 * ROWS_PER_YEAR)
        job = self.start_launcher("--append")
        wait_until(lambda: "rows now" in job.read_output() or job.process.poll() is not None, LONG_TIMEOUT)
        self.record_event("append", exit_status=job.process.poll(), output=job.read_output())
        if "add the rows there" in job.read_output():
            self.write_rows(self.row_count - 2 * ROWS_PER_YEAR)
        else:
            self.campaign.job.process.kill()
            self.campaign.job = job
        yield

    def has_reported_lost_fields(self):
        job = self.campaign.job
        return job.process.returncode == 1 and "have lost a field with store=site" in job.read_output()

    def finish_job(self):
        """Follows the advice of a run whose stores are full."""
        super().finish_job()
        while (
            self.campaign.job.process.returncode == 1
            and self.store_size
            and not self.has_reported_lost_fields()
        ):
            assert "store_size" in self.campaign.job.read_output(), self.campaign.job.read_output()
            self.store_size *= 2
            self.record_event("store_growth", store_size=self.store_size)
            self.write_configuration()
            self.campaign.job = self.start_launcher()
            super().finish_job()

    def read_summary(self, name):
        with netCDF4.Dataset(self.output_directory / f"summaries/{name}.nc") as dataset:
            names = ["count", "sum", "maximum", "largest", "exceedance_count"]
            return {name: dataset[f"depth_{name}"][:].ravel().tolist() for name in names}

    def fetch_stored_tokens(self):
        """Returns the first cell of each annual.depth, or None if the reader has stopped."""
        path = self.workspace.directory / "stored.nc"
        options = ["--stage", "annual", "--fields", "depth", "--output", path]
        if self.workspace.run_metacomm("export", "output", *options, expected_status=None).returncode != 0:
            return None
        with netCDF4.Dataset(path) as dataset:
            return dataset["depth"][:, 0].tolist()

    def record_results(self, kind):
        job, directory = self.campaign.job, self.workspace.directory
        assert job.process.returncode == 0 or (kind == "final" and self.has_reported_lost_fields()), (
            job.read_output()
        )
        job.verify_results()
        stages = {
            stage: parse_stage(job.export_rows("--stage", stage, "--fields", "token,input_sum"))
            for stage in STAGE_NAMES
        }
        self.record_event(
            kind,
            rows=self.rows[: self.row_count],
            stages=stages,
            summaries={name: self.read_summary(name) for name in ("events", "years")},
            executions=list(map(parse_execution, (directory / "executions.txt").read_text().splitlines())),
            notes={path.name: int(path.read_text()) for path in (directory / "notes").iterdir()},
            blobs=[[path.name, path.stat().st_size] for path in self.list_blobs()],
            original_tokens=list(map(read_first_cell, self.list_blobs())),
            stored_tokens=(stored_tokens := self.fetch_stored_tokens()),
            excluded_hosts=job.get_status()["excluded_hosts"],
        )
        return stored_tokens

    def record_final_state(self):
        if self.record_results("final") is None or self.has_reported_lost_fields():
            self.workspace.run_metacomm("retry", "output", "--lost-fields")
            self.campaign.job = self.start_launcher()
            self.finish_job()
            self.record_results("repaired")

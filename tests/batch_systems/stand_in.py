"""Stand-ins for the commands of PBS and LSF. Usage: stand_in.py STATE_DIRECTORY COMMAND ARGUMENT...

Their output follows OpenPBS and the manual of LSF 10.1. The nodes node1 to node3 have 2 cores, 1 GPU and
8 GiB each, and take any number of jobs. A job is the file ID.json, which `serve` runs. While the file
`down` exists, the server does not answer.
"""

import contextlib
import fcntl
import getopt
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

NODES = ["node1", "node2", "node3"]
KILL_DELAY = 10
directory, command, arguments = Path(sys.argv[1]), sys.argv[2], sys.argv[3:]


def list_jobs():
    jobs = []
    for path in sorted(directory.glob("*.json")):
        with contextlib.suppress(FileNotFoundError):
            job = json.loads(path.read_text())
            jobs.append(job | {name: has_flag(job, name) for name in ("held", "running")})
    return jobs


def has_flag(job, name):
    return (directory / f"{job['id']}.{name}").exists()


def submit_job(job, is_held):
    with (directory / "history").open("a+") as history:
        fcntl.flock(history, fcntl.LOCK_EX)
        history.seek(0)
        job |= {"id": str(len(history.readlines()) + 1), "script": sys.stdin.read(), "arguments": arguments}
        history.write(json.dumps(job) + "\n")
    job["is_possible"] = (
        job["nodes"] <= 3 and job["cores"] <= 2 and job["gpus"] <= 1 and job["memory"] <= 8192
    )
    if is_held:
        (directory / f"{job['id']}.held").touch()
    (directory / f"{job['id']}.new").write_text(json.dumps(job))
    (directory / f"{job['id']}.new").rename(directory / f"{job['id']}.json")
    return job["id"]


def list_job_variables(job):
    variables = {name: os.environ[name] for name in ("END_TO_END_TEST_ID", "HOME")} | {
        "PATH": "/usr/bin:/bin"
    }
    nodes = NODES[: job["nodes"]]
    variables["CUDA_VISIBLE_DEVICES"] = "0" if job["gpus"] else ""
    if job["system"] == "lsf":
        hosts = " ".join(f"{node} {job['cores']}" for node in nodes)
        return variables | {"LSB_JOBID": job["id"], "LSB_MCPU_HOSTS": hosts + " ", "LSB_JOBNAME": job["name"]}
    node_path = directory / f"{job['id']}.nodes"
    node_path.write_text("".join(f"{node}\n" for node in nodes))
    variables |= dict.fromkeys(("NCPUS", "OMP_NUM_THREADS"), str(job["cores"]))
    return variables | {"PBS_JOBID": f"{job['id']}.server", "PBS_NODEFILE": str(node_path)}


def signal_session(process, signal_number):
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(int(name)) == process.pid:
                os.kill(int(name), signal_number)


def execute_job(job):
    script_path = directory / f"{job['id']}.script"
    script_path.write_text(job["script"])
    with open(job["output"], "w") as output:
        process = subprocess.Popen(
            ["/bin/sh", script_path],
            env=list_job_variables(job),
            cwd="/",
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    start_time, kill_time = time.monotonic(), None
    while process.poll() is None:
        now = time.monotonic()
        has_expired = job["limit"] and now - start_time > job["limit"]
        if kill_time is None and (has_expired or has_flag(job, "cancelled") or has_flag(job, "requeued")):
            signal_session(
                process, signal.SIGUSR2 if has_expired and job["system"] == "lsf" else signal.SIGTERM
            )
            kill_time = now + KILL_DELAY
        if kill_time and now > kill_time:
            break
        time.sleep(0.05)
    signal_session(process, signal.SIGKILL)


def serve_jobs():
    known_ids = set()
    while True:
        for job in list_jobs():
            if job["id"] not in known_ids:
                known_ids.add(job["id"])
                threading.Thread(target=run_job, args=[job]).start()
        time.sleep(0.05)


def run_job(job):
    path = directory / f"{job['id']}.json"
    while not has_flag(job, "cancelled"):
        if has_flag(job, "held") or not job["is_possible"]:
            time.sleep(0.05)
            continue
        path.with_suffix(".running").touch()
        execute_job(job)
        path.with_suffix(".running").unlink()
        if not has_flag(job, "requeued"):
            break
        path.with_suffix(".requeued").unlink()
    path.unlink()


def cancel_jobs(error_format, status):
    unknown_ids = [name for name in arguments if not (directory / f"{name.split('.')[0]}.json").exists()]
    for name in arguments:
        (directory / f"{name.split('.')[0]}.cancelled").touch()
    for name in unknown_ids:
        print(error_format.format(name), file=sys.stderr)
    sys.exit(status if unknown_ids else 0)


def find_number(pattern, text, default=0):
    match = re.search(pattern, text)
    return int(match[1]) if match else default


def run_qsub():
    pairs, _ = getopt.getopt(arguments, "N:S:r:j:m:o:l:q:h")
    options, resources = dict(pairs), " ".join(value for name, value in pairs if name == "-l")
    if options.get("-q", "workq") != "workq":
        print("qsub: Unknown queue", file=sys.stderr)
        sys.exit(170)
    hours, minutes, seconds = map(
        int, re.findall(r"walltime=(\d+):(\d+):(\d+)", resources + " walltime=0:0:0")[0]
    )
    job = {"system": "pbs", "name": options["-N"], "output": options["-o"]}
    job["limit"] = 3600 * hours + 60 * minutes + seconds
    patterns = {
        "nodes": r"select=(\d+)",
        "cores": r"ncpus=(\d+)",
        "memory": r"mem=(\d+)mb",
        "gpus": r"ngpus=(\d+)",
    }
    job |= {name: find_number(pattern, resources) for name, pattern in patterns.items()}
    print(submit_job(job, "-h" in options) + ".server")


def run_qselect():
    for job in list_jobs():
        print(f"{job['id']}.server")


def run_qstat():
    jobs, status = {f"{job['id']}.server": job for job in list_jobs()}, 0
    for name in arguments[1:]:
        if name not in jobs:
            print(f"qstat: Unknown Job Id {name}", file=sys.stderr)
            status = 153
            continue
        job = jobs[name]
        attributes = {
            "Job_Name": job["name"],
            "job_state": "R" if job["running"] else "H" if job["held"] else "Q",
        }
        if not job["is_possible"]:
            attributes["comment"] = "Can Never Run: Insufficient amount of resource: ncpus (R: 64 A: 6 T: 6)"
        print(f"Job Id: {name}")
        for key, value in attributes.items():
            line = f"    {key} = {value}"
            print("\n\t".join(line[offset : offset + 78] for offset in range(0, len(line), 78)))
        print()
    sys.exit(status)


def run_bsub():
    words = [word for word in arguments if word != "-rn"]
    pairs, _ = getopt.getopt(["-G" if word == "-gpu" else word for word in words], "J:o:n:R:W:M:G:q:Hx")
    options, resources = dict(pairs), " ".join(value for name, value in pairs if name in ("-R", "-G"))
    if options.get("-q", "normal") != "normal":
        print(f"{options['-q']}: No such queue. Job not submitted.", file=sys.stderr)
        sys.exit(255)
    cores = find_number(r"ptile=(\d+)", resources)
    job = {"system": "lsf", "name": options["-J"], "output": options["-o"], "cores": cores}
    job |= {"nodes": int(options["-n"]) // cores, "limit": 60 * int(options.get("-W", 0))}
    job |= {
        "memory": find_number(r"mem=(\d+)MB/host", resources),
        "gpus": find_number(r"num=(\d+)", resources),
    }
    print(f"Job <{submit_job(job, '-H' in options)}> is submitted to default queue <normal>.")


def run_bjobs():
    jobs = list_jobs()
    if not jobs:
        print("No unfinished job found", file=sys.stderr)
        sys.exit(255)
    for job in jobs:
        state = "RUN" if job["running"] else "PSUSP" if job["held"] else "PEND"
        reason = "Job was suspended by the user while pending;" if state == "PSUSP" else "-"
        if not job["is_possible"]:
            reason = "Not enough hosts to meet the job's spanning requirement;"
        print(f"{job['id']}|{job['name']}|{state}|{reason}")


def run_remotely(words):
    names = [name for name in os.environ if name.startswith(("PBS_JOBID", "LSB_", "END_TO_END"))]
    os.execve(words[0], words, {name: os.environ[name] for name in names})


COMMANDS = {
    "serve": serve_jobs,
    "qsub": run_qsub,
    "qselect": run_qselect,
    "qstat": run_qstat,
    "qdel": lambda: cancel_jobs("qdel: Unknown Job Id {}", 153),
    "pbsdsh": lambda: run_remotely(arguments[arguments.index("--") + 1 :]),
    "bsub": run_bsub,
    "bjobs": run_bjobs,
    "bkill": lambda: cancel_jobs("Job <{}>: No matching job found", 255),
    "blaunch": lambda: run_remotely(arguments[2:]),
}

if (directory / "down").exists() and command not in ("serve", "pbsdsh", "blaunch"):
    is_pbs = command.startswith("q")
    print(
        f"{command}: cannot connect to server" if is_pbs else "LSF is down. Please wait ...", file=sys.stderr
    )
    sys.exit(255)
COMMANDS[command]()

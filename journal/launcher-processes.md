# Who starts and restarts processes

## Problem

A run lasts two days, and must outlive its terminal, an hour without ssh to a site, and the death of any process of
the launcher. A killed worker's unit must be re-issued within 100 ms, also while its site is cut off, and only the unit
that was running may be blamed. One machine must be able to start thousands of workers for tests.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| `metacomm run` is the parent of every process | Nothing restarts processes after it is killed, and the exit of a remote rank would reach its gateways only through the link that may be cut. |
| One agent per host, living inside its ssh session | A cut of the wide-area link also breaks ssh, which would end the site that is meant to keep computing. |
| Agents as daemons, with no supervisor | Nothing tells a host with only gateways or replicas that an MPI job has ended, and nothing replaces a dead agent. |
| A supervisor daemon, agent daemons, and a relay between them | Chosen. |

The relay copies between its standard streams and the agent's Unix socket, so the same code serves local sites,
`command_prefix` and ssh, and no launcher process listens on a TCP port. Agents report the latest state of each process
rather than events, so reconnecting means sending all states again. The decisions are two pieces without I/O:
`restart_policy` for one process, and `JobMonitor` for the job.

Three smaller choices:

- **Processes die with their agent** (`PR_SET_PDEATHSIG`). A new agent could watch orphans through pidfds, but could not
  learn their exit status, and nothing would end them if no agent returned. The cost is that an agent's death restarts
  an ensemble's processes on that host, and ends an MPI job.
- **At most 256 workers per agent.** Two pipes per worker then fit a descriptor limit of 1024, `vfork` copies a small
  descriptor table, and several agents start workers in parallel. An agent starts processes for 5 ms at a time, so an
  exit is reported promptly during a mass start.
- **Free ports are held by bound sockets that do not listen.** A listener with `SO_REUSEADDR` can still bind such a port,
  but the kernel gives it to no other job and no outgoing connection while its gateway restarts.

## Fewer processes

A job of four workers on five hosts had 27 processes in release 0.2.0, and 32 once the master and each worker had a tracer.

| Candidate | Saves | Verdict |
|---|---|---|
| The relay passes its streams to the agent, and exits | 5 | sshd closes a session's standard input when its command exits. |
| The command of the ssh session is the agent | 5 | A second connection needs the relay again, so both would remain. |
| The replica is a thread of its agent | 4 | A thread that hangs on a disk cannot be killed. At a local site, a replica's failure would be that of every process. |
| Every supervisor is a thread of an agent | 5 | In a job without replicas, nobody would restart the master's agent once the launcher has gone. It would also run under that site's `command_prefix`. |
| The supervisor of each replica is such a thread | 4 | Chosen. If that agent dies, so does its master, and another holder takes over. |

The thread reaps its own children with `__WNOTHREAD`, which also let `notify` become a plain blocking command on a thread.
The standby no longer infers from a lock and a timeout that its agent has ended.

Three commands asked a replica's host over ssh, each with its own encoding: for stored runs, for the job directory, and to
queue commands. They are one query now. The master also told replicas of the end in a frame of its own; their agents now hear
it from the gateways, as all other agents do.

## Measurements

`benchmarks/launcher/measure_launch.py`, on 32 cores that other jobs kept at a load average of 60 to 140.

| | 640 workers, 4 sites (three runs) | 12,000 `sleep` processes, 8 sites (one run) |
|---|---|---|
| Launch to the last worker started | 0.51, 0.56, 0.56 s | 3.3 s |
| Launch to all workers in the master's status | 0.76, 0.76, 1.75 s | |
| SIGKILL to the next incarnation, median and maximum of 20 | 2.6 to 3.2 ms; 19.5 ms | 19 ms; 107 ms |
| Supervisor, relays and agents | 9 processes, 14 MB | 97 processes, 177 MB |
| SIGINT to exit | 0.30 to 0.35 s | 0.67 s |

20,000 workers were not run: `kernel.pid_max` was 32,768, and a worker has two threads.

## What went wrong

- The FIFO for rank 0's input stayed in the output directory, where it broke programs that copy the directory. The
  master's agent now unlinks it once it is open.
- Hosts with only gateways never learned that a manually started ensemble had ended. Gateways now set the same
  "finished" flag in their process record as ranks do.
- The command-line library split a program argument such as `[a,b]` into two and dropped `[]`. Trying odd arguments by
  hand showed it; words after `--` are now marked so that they pass unchanged.
- `mpiexec.metacomm ... | head` never ended, because output goes through a file and no rank sees the closed pipe. It
  now stops the job.

Two throwaway stress tests found nothing more: 144 interruptions at random times in the first 0.6 s left no process
behind, and 24 runs with about 25 random kills each of the launcher, supervisor, relays, agents and link emulator all
ended verified. 150 agents behind one sshd with default limits had their workers connected after 5.5 s.

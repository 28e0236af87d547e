# A declared file commits a checkpoint

## Problem

Release 0.4.0 guessed which restart files belong together, from their modification times and the order of earlier
writes. Each repair added a special case, and seven cases stayed open: six continued a member from a mixed state with
status 0, and one never got a checkpoint.

No guess can be right. One model writes X, Y, X, Y and restarts only after Y. Another makes the same calls, with an
initial X, and restarts only after X.

## Options

A prototype tracer ran 300 random shell models of 1 to 4 files, and continued each from every state that it had stored.

| Option | Wrong states | Outcome |
|---|---|---|
| Any state without an open file, as a crash-consistent snapshot has | 1,912 of 3,215 | Rejected |
| Times and write history (0.4.0) | Six open cases | Deleted |
| The user names the file that is written last | 0 of 1,303, and no cycle missed | Chosen |

These were considered for the product, and not built:

- **The tracer copies the files.** That needs a second copy on the scratch disk. The worker already reads them into
  memory, so the tracer only leaves the thread stopped, and the worker's next request continues it.
- **inotify for the order of closes.** The default limit is 128 instances for each user, which a large host's workers exceed.
- **A filter on `close`.** Every member would pay for it. Only a thread that has the commit file and another one open
  together is stepped, at about 17 µs for each call.

## Where the prototype was wrong

- It ordered mutations by their opens. An output that stays open for the whole run would then be stored at the exit,
  with the restart file of an earlier day. A commit now needs an instant at which only the commit file can still change.
- Fortran opens a file for reading with `O_RDWR`, which would have committed whatever the other files held.
- A shared mapping outlives its descriptor.
- The tasks of `srun` write unseen, after a wrapper's marker.

A single file does not use the gate, so its model never waits, and it works without the observer.

## Cost

Once in each interval, a model with several files may wait up to 100 ms, plus the time to read them twice. Each close of
the commit file commits, so a model that writes it in two steps needs a wrapper's marker. A removal of old restart files
after the commit ends it, so that state is stored only if a checkpoint was already due.

A Fortran model that does nothing but rewrite two overlapping files of 8 MB 400 times took 2.0 to 2.3 s without
checkpoints, and 3.1 to 4.0 s with one in each second (three runs each, alternately, on a heavily loaded machine).

`commit_gate_test.cc` checks on 300 seeds that the stored states are exactly those at the ends of the cycles, and
`tests/test_checkpoint_commits.py` continues 24 seeded shell models after a kill.

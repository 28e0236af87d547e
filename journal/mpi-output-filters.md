# An output filter is a process downstream of the rank's pipes

## Problem

After a rank's exit, the agent must await `gzip` in `exec > >(gzip > file)`, and kill a monitor. It guessed from a closed
standard input, the process group and the standard error, and killed in two rounds. That lost a filter under `timeout` with its
own error log, awaited `echo 1 | monitor &` for ever, and took 30 s for a monitor with a here-string.

## Choice

A filter and a monitor can be in the same state, but their pipes have different writers. The rank records the pipes that it
can write, and the agent follows them through `/proc`.

- A process with both ends of a pipe is no reader of it. Otherwise every holder of a job server's pipe would be awaited.
- One timeout for all other processes would kill the shell in `(gzip < fifo > a; mv a b) &` while `gzip` runs. So only the
  writers that keep a filter from its end are killed 10 s after the rank's exit, and the others 10 s after the last filter's.
- The agent does not track each rank's descendants. A process outside the group that holds none of its pipes is not awaited.

## Limits and cost

A command that never calls the library records no pipes, so its filters get 10 s. So does a filter that has closed its input
before the agent's first look, which follows the rank's exit at once. The kill names the commands.

Each exit reads the descriptors of the agent's orphans, and of no running rank. The three open cases and the six earlier ones pass.

# Checkpoints on several nodes

## Problem

A member with `--nodes` has processes on several hosts, each with its own observer. The first node decided alone when the files were a
checkpoint. Testers stored a file that another node was writing, a commit with two days, and a state whose input another node had read.

## Options

| Option | Verdict |
|---|---|
| Refuse `--checkpoint` with `--nodes` | Rejected: the longest members are those of several nodes. |
| Record the files' versions at the commit, and compare them at the copy | Rejected on paper: Lustre keeps seconds and NFS caches attributes, and a model that rewrites quickly never gets a checkpoint. |
| Count each node's mutations, and compare the counts | Rejected on paper: the nodes have no common order, so a count cannot tell whether a write came before the commit. |
| Hold the thread that would write the commit file, freeze the other nodes, and let it go | Chosen. Every other write has then either ended before the commit began, or waits. |

Each further worker answers queries on a connection of its own, so they do not mix with the heartbeats, and one function serves the first node
too. A silent node prevents the checkpoint.

## Limits

- A commit is taken only while a checkpoint is due, so an interruption loses the commits since the last one that was.
- A model that opens its commit file first and closes it last gets no checkpoint if another node writes in between. The others wait for a quarter of
  the interval, at least 2 s, and are then released.

`test_random_models_continue_to_the_undisturbed_result` puts each write of 24 random models on a random node, and kills each at a random step.

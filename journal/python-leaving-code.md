# Code that leaves a Python unit

## Problem

A result's method ran in the script with the script's value of a variable that the unit had set: 10 instead of 30. A checkpoint
with a lambda that read a changed dict was discarded, with only a line in the site's log. Restoring such variables had been tried, and
skipped a set-up or detached work arrays. A search of the source guessed which variables a helper keeps for itself.

## Choice

Both are refused with the variable's name, and `per_process` lets the receiver use its own.

- **Results.** The script's digest of a variable differs from the worker's once pandas has filled a lazy cache, which would be a
  false refusal. So after a difference, the worker unpickles the call's variables again, and compares without lazy attributes.
- **Helpers of a returned lambda.** Copying every changed variable would copy a set-up flag, in scripts that were right before. Leaving
  all would lose a parameter. So a variable that a module's function reads needs `send` or `per_process`.
- **Checkpoints.** Digests of all variables at each `load_checkpoint` would hash a terrain for each unit. Only a process's first unit
  takes all; later ones take those that its checkpoints have needed. A variable that this misses is still compared at the restore,
  which then starts the unit again.

A declaration has a digest, since a resumed run would otherwise keep the stored function without it.

## Cost

Each result with a method of the user's hashes the variables which that reads. A script that never calls the method needs a
declaration. A Pool's worker hashes the used attributes of the user's classes when a function arrives. Those are not compared
for a lambda, nor are the variables of a module that only the unit has imported.

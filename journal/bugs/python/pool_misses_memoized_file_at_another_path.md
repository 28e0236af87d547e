# Pool misses memoized file at another path

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/python/pool_misses_memoized_file_at_another_path.sh`.

## Symptom

A Pool's function memoizes a file, which another site has at another absolute path. The script rewrites its own copy between calls.
The other site's results came from the outdated copy, with status 0.

## Cause

`RemoteFileWatch` watched the other site's path, which the script's host lacks, so no worker was replaced. And a `Pool` forgot a file
that another site had reported before the master's site had shown its directories.

## Fix

For a path that it lacks, the script watches the files that the master would compare it with: the ends of the path below the directories
of its site's inputs. The master keeps the other sites' files for the calls that were open when they were logged.

## Cost

One `stat` for each such directory and component of the path, when the file is first reported.

# Pool keeps cache of link or size

Class: wrong answer. Found by: independent trial of the workers' versions.
Test: `tests/cases/bugs/python/pool_keeps_cache_of_link_or_size.sh`.

## Symptom

A worker keeps what it has cached from `Path("latest").resolve()`, `os.path.getsize` or `runpy.run_path` after the script has
changed the link or the file: 1 1 1 instead of 1 2 3, with status 0.

## Cause

`SeenFiles` ignored `readlink` and files ending in `.py`, and kept only the existence of a path whose status was read.

## Fix

A status includes a link's target, and a regular file's stamp until the process opens that for writing. Python files outside
installed packages count like any other. A changed one is then refused as changed code, as it always was without a cache.

## Cost

A worker that only tests a file which others keep writing is replaced at each call.

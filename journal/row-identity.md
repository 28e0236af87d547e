# The identity of a row

docs/internals/planner.md describes the design.

## Problem

The checksum of release 0.5.0 covered things that a member does not receive, such as the indices of columns, and lacked some that it does, such as the name of an upstream
file. It is part of every logged hash, so any correction would repeat every stored study.

## Options

| Option | Why not |
|---|---|
| A version in each addition record, and the old function for old units | The old mistakes would stay for every upgraded study, until all its rows had run again. |
| Log new hashes for the old units | It needs the old study at a master that may have moved, and a record for each row. |
| **The checksum is only a name, which a stage inherits** | Chosen. The launch applies today's function to the logged study and to the new one. If both agree, the stage keeps its logged checksum. |

So the function can change in any release. The old one is needed only if `table.bin` is lost.

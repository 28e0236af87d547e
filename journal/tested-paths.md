# The existence of a tested path

## Problem

`test_cancelled_calls_never_run` was refused once in CI, for one of two units that waited for the same file. It passed 200 repetitions on a loaded
machine, so the cause is from reading. The tracer looks a path up while the call is stopped, and the kernel does so again afterwards. A file that
appears in between is recorded as missing, although the unit has seen it. The next unit records it as present, which is another input.

An earlier patch took the state at the attempt's end for a path that was tested three times, as a guess at polling. That left the race for one or two
tests, and was wrong for a unit that tests a path three times at its start: a file that appeared later counted as seen.

## Options

| Option | Result |
|---|---|
| Take the final state of every tested path | Wrong for every path that appears after its test. |
| Repeat an attempt whose paths differ at its end | Exact, but repeats about 1% of polling units, also those with side effects. |
| Return the tracer's own answer to the call | Covers only missing paths, and needs every errno of the kernel's lookup. |
| A second stop for the call's result, always | Doubles the stops of every Python import. |
| That stop, unless an earlier attempt of the worker has reported the same state | Chosen. A worker pays it in its first attempt. |

One window remains: a path that changes between the two lookups, after the worker has reported it. The next unit that tests it ends the run.

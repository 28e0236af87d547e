# Python state without a name

## Problem

A module's variables travel to the workers, but a decorator's closure and a compiled library's static variables have no name
there. Release 0.4.0 searched the source for assignments, to tell a setting from a cache or a set-up flag: 630 lines. Three
scripts still gave wrong numbers with status 0, and each earlier fix had caused another case.

## Options

| Option | Result |
|---|---|
| Send all reachable state by value | Fixed both decorator cases, and broke 8 of 18 passing ones. Three gave wrong numbers, since a flag travelled without its set-up. |
| Compare on the workers | Right, but every unit fails slowly, after the launch. |
| Compare with one new interpreter on the script's host | Chosen. The refusal precedes the launch, and has the option to paste. |

The new interpreter loads the function as a worker does. So a closure that holds a module's dict needs no declaration: both
have the value that travelled. It starts only if there is a slot or a library to compare, and its answer is kept for later calls.

## Libraries

A digest with masked pointers was the first plan. Debian's interpreter has its heap at low addresses, so an integer table would be
masked differently in two processes. The comparison is therefore by word: two words differ unless both point into their own
process. An extension module also has reference counts in its static types, the index of its import, and Cython's lookup caches,
which are left out. Modules of Cython 3 and f2py were equal after calls, and differed after a setter (Python 3.12).

## Installed decorators

Their wrappers are not compared. A function that uses numba (`njit`, `vectorize`, `guvectorize`, `jitclass`), joblib's `Memory`,
tenacity, cachetools, wrapt, `numpy.vectorize`, `contextmanager` and the decorators of functools ran and resumed without a declaration, after
a trial call; all are from conda-forge. A function whose outermost wrapper is wrapt's cannot be pickled, as before.

## Cost

One more import of the user's modules, at the first call with such state. A Pool reads its libraries' static data at each call.
Still not seen: a library's heap, an attribute on the wrapper of an installed package, and a stateless decorator that the script applies
to a module's function. For those, the script repeats saved rows.

## Further rows

With 3,000 rows, a function with a rare random outcome would be refused almost surely, and so would one whose threshold another
site rounds differently. So a difference counts only if a new interpreter on the same host reproduces the saved result. The copy
runs at niceness 19 without a timeout, since it would otherwise take a fifth of a four-core laptop. It stops at a function that
writes, whose log would get each line twice. A Pool's calls have only their scheduled checks.

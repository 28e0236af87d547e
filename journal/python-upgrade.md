# Python runs of releases up to 0.3.0

## Problem

Their calls are matched by digests and pickles of earlier rules. Release 0.4.0 kept those rules as branches throughout the packer, a second pickler, and a
repair of copied random generators, for all calls of such a run, new ones too.

## Options

| Option | Result |
|---|---|
| Rewrite the log | It is replicated byte for byte, and its fingerprints name the old digests. |
| Keep a frozen copy of the old rules in one module | About 350 lines that must follow each new version of Python. |
| Load each stored call, and pack it by the current rules | Chosen. No old rule remains, and the digests describe what the old workers really computed. |

The result is a table from the current form to the stored one, so the matching in the library is unchanged. The first version read the
modules from their stored paths, and silently converted nothing once the run had moved; it now uses the stored sources. A lambda among the
arguments matched only after it got the script's namespace. Script functions, enumerations, dataclasses, sets and DataArrays matched.

A call that held a copy of a global random generator, or the narrowed items of a Series, is a different call now. Both had wrong
results. A call whose function cannot be loaded matches only a script with the stored digests.

## Arguments

Those releases did not record whether a function parses `sys.argv`. Release 0.4.0 found out by repeating a saved unit in the script.
Two of its cases passed in CI and failed elsewhere. Their fixtures were made with CI's interpreter. With any other,
`accept_changes=True` begins revision 2, the saved units are outdated, and the check finds none to repeat: Python 3.11.2 returned
`[1, 3]` for another argument, where CI's 3.12 refused it. Now other arguments are always a difference, and nothing is repeated.

## Cost

One new interpreter at the first resume, and a fork for each stored function. A harmless argument needs `accept_changes=True`, and a Pool
then computes the calls of its later functions again. So that option must not itself come from the command line.

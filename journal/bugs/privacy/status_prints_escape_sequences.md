# Status prints escape sequences

Class: security. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/status_prints_escape_sequences.sh`.

## Symptom

One worker's units raise an exception whose message has a terminal escape sequence, as text from a data file may have.
That worker is quarantined, and the user runs `metacomm status`.

Expected: the status has no raw ESC byte.

Observed: the sequence reaches the terminal twice, in the warning and in the list of quarantined workers.

## Cause

FormatStatusReport in status/status_text.cc prints `warnings`, `message` and each worker's `reason` without
EscapeUnprintable. Only the messages of table members are escaped at their source.

## Fix

Text is escaped where it is printed: `EscapeTerminalText`, which also covers U+0080 to U+009F, in the status report, the
progress line, logged messages, errors and `failures`. Also tested by `TextTest`.

## Cost

None.

# Comment between blocks cannot be accepted

Class: other. Found by: a trial (adoption and text outputs).
Test: `tests/cases/bugs/tables/comment_between_blocks_cannot_be_accepted.sh`.

## Symptom

A CSV output has the comment "###,2021" between its yearly blocks. The member fails, which is documented, but ragged=yes
no longer accepts the comment, and the keys that the message names, skip and footer, cannot omit a line between rows.

Expected: the flows 1.5 2.5 3.5 with some declaration, as in 0.3.0.

## Cause

Such a line may also be a row whose first value was too wide, and no key declares it a comment.

## Fix

The key `comment=###`, which the message names. Reading the line as a row, and ignoring it with `ragged=yes`, were tried, and
each saved wrong values.

## Cost

None.

# One reader decides what a value is

## Problem

Three pieces of code classified the text of an output. Staging had its own test for "only a header", which took `upper,inf` for names, so old rows were saved.
The test for comments ran before `widths` was applied, so a row whose first field had overflowed to `####` was dropped.

## Choice

Staging calls the declared reader, through `MayHaveValues`, and its own classifier (33 lines) is deleted. Two details were not in the plan:

- The reader runs without `footer`. The last line of the old file is no footer once the model has appended to it.
- Text that the reader refuses counts as values, unless it only lacks the named column. An old file that ends within a number is refused alone, but
  accepted with more rows.

Accepting `###,2021` as a comment again, or a left-aligned gauge number as aligned, would each have been one more guess. They have keys, `comment` and
`delimiter=space`, and the messages name them. A declared prefix is rewritten to `#`, so that line numbers and commented headers work as before.

`ArrayReaderTest.StartWithoutValuesAddsNoneToAnOutput` checks the invariant on 5,000 random files.

## Cost

With `widths`, a banner of `#` needs `comment` or `skip`. Each attempt parses the old outputs that a wildcard matches, where it stopped at their first value before.

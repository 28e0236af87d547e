# Python values that keep their meaning

## Problem

The client mapped Python values to the nearest packed type and forgot the rest. Seven cases showed what that costs: a
shuffled DataFrame got its results under other rows' labels, `~numpy.bool_` became `~True`, Series of different gauges and
transposed grids were averaged by position, the text `3.10` became 3.1, and dates and `max(0, x)` were refused.

## Options

| Option | Result |
|---|---|
| Pickle every value | Exact, but opaque to exports, to the codec and to a site with other package versions. Rejected without a trial. |
| Refuse whatever does not round-trip | Safe, and it refuses most tables of a hydrologist: dates, paths, a DataFrame of forcing. |
| Split a value into parts that have a packed type, and keep a tag in the schema | Chosen. One function splits and one joins, and nesting comes free: a DataFrame is its columns and two indexes. |

The tag has to come back with a `Pool`'s result, which the script reads from the log. It is an attribute of the type's
field, so no stored format changed. Wrappers leave the packed bytes as they were, which lets the calls of earlier runs
match: `[0, 0.5]` is still two doubles, and the schema says that the first was an int. A list of floats and NumPy floats at first
became a record, which refused stored calls of release 0.2.0, so the schema now lists any other number type by its index.

`metacomm.map` stores fields for other programs to read, so there labels become coordinates, as those of a member's NetCDF
file do, and the existing check of `summarize` refuses members that disagree. For `max(0, x)` the first idea was to store
every int as a float, which changes counts. Table runs already let each result have its own number type and widen when
they are read, so Python runs now do the same.

The table's index is a file of its own. As a column it would have reached the function, and as an option every worker.

## Check

A seeded generator makes nested values of every supported type: 6,000 round-trip exactly with pandas 3.0 and NumPy 2.5,
and 3,000 with pandas 1.5 and NumPy 1.24. Reading the old code for this found one more fault: members whose square grids
differed only in the order of their dimension names were taken for alike, in table runs too.

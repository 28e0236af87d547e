# One reading for parameters and text outputs

## Problem

With pyEMU's ensemble and template, members whose cell was `25` or `1e-05` computed with a value a million times too small:
Fortran's `G15.6` scales a field without a decimal point. Outputs had the same kind of fault. `1 4,25` was split at the
comma, `12.5-100` was read as 1.25e-99, and an empty last cell shifted every later value. None gave an error.

## Parameters

| Question | Options | Chosen |
|---|---|---|
| Which PEST fields get a point? | Only columns with some real cell; all | All, as PEST does. A column of `25` and `30` is scaled just the same. `:integer` opts out. |
| Where does `--round-to-field` round? | In the worker; in the table, before the run | In the table. The export, the checksum of the rows and every other use of the column then agree, and workers need no option. |
| What is a misspelled placeholder? | An edit distance to the column names; a class of characters | The characters of ordinary names, plus those that the table's own names have. It is linear, and `{K (m/d)}` is caught only where names have spaces. |
| Is `"128,256"` a number? | Yes if the column has other numbers; only with proof | Only with proof in its column, such as `1,200.5` or `1,000`. `64` and `"128,256"` are a plausible column of lists. |

Refusing a blank line in a table of one column was tried, because a spreadsheet writes an empty cell that way. It broke the
documented acceptance of empty rows, so that is a warning. The `""` that pandas writes is a refused cell.

### Summary rows

`Average` below named rows ran as a member. It is also a common name of a scenario, so the label alone proves nothing.

| Rule | Result |
|---|---|
| Refuse labels such as `Average` | Refuses `dry, wet, average`. |
| Refuse a final row that equals the mean or sum, under any label | Refuses the center point of a factorial design. |
| Both: a final row with such a label, or none, most of whose numbers are one statistic of the rows above | Chosen. A scenario that is exactly the mean and comes last cannot be told from a summary, and needs `--text-column`. |

An earlier rule refused any final word below numbered rows. That includes the `base` realization of pyEMU, and `PMF` below
`10yr` and `100yr`. Such a row now runs if its label is no statistic and its numbers are none.

Only labelled rows at the very end were compared at first, so `CV` below `Mean` disabled the check. Now every labelled row among
the last 32 is. A label that occurs twice in its column is a level of a factorial design. And `1.0` is the rounded mean of any
ensemble of multipliers, so without a known label a number of one or two significant digits must match exactly.

## Outputs

- **Trying every delimiter and keeping the reading that parses** was rejected. If the true reading fails on `*****`, a false
  one may succeed. The delimiter is chosen from the structure, and only tabs have a second reading.
- **Empty cells as NaN by default** was rejected: two tabs that align a column, or a spacer row, would insert values. They
  need `missing=`.
- **Refusing all ragged rows** would refuse every grid that Fortran wraps. Regular wrapping passes, unless the short line is as
  wide as the full ones, which means that two fields touch.
- **`2.5-100`** is both `ES9.1` and `F4.1,I4`. It is an exponent only if something else verifies it.
- **Lost digits.** Counting digits would refuse NumPy's default of 19, which is a printed double. So the value is printed again
  with as many digits. That is needed only above 15 digits.

What cannot be detected: fields that touch in every row, a last column that is empty in every row of a file without a header
or shape, and decimal commas between comma delimiters without a header or shape. Each has the same bytes as a valid file:
`1310014` is one integer, `1,2,` ends with a delimiter, and `1,2,5` has three cells.

## Trial

A tool rewrote a table and two outputs as spreadsheets and people save them, in 176 variants. It showed two silent misreads in
outputs: a row of totals was saved as a value, and a row that starts with `#DIV/0!` was dropped as a comment. In the table,
`(0.25)` and `0.25-` reached the model with at most a warning. All are now refused.

libFuzzer with ASan and UBSan found three faults in libraries, and none in the parsers. libstdc++ 12's `from_chars` for
`long double` calls `strlen` on a view that starts with `n`. toml++ 3.3 asserts on a lone `[`, and reaches
`__builtin_unreachable` for `é` outside a string.

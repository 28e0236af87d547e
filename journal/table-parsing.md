# Reading tables as people save them

## Problem

The delimiter, the header line and the decimal mark are all unknown. A wrong guess can drop a member or multiply a
parameter by 1,000 without any error, and the run then takes two days.

## Options

- **libcsv.** Not used: it has one delimiter byte and no runs of spaces, reports no line numbers, and would be one more
  library on every worker. The tokenizer is about 70 lines. Decoding is one call to iconv.
- **Choosing by the consistency of cell counts alone.** It cannot tell the title `Run 5, Leaf River` from the header of a
  two-column table, nor one column of two-word names from two columns.
- **Choosing by the names that the command and templates use** (chosen), with consistency to break ties. Both cases above
  become unambiguous. Without such a name, a wide line above the header is an error.

## Numbers

Cells are passed on as text, so no digit is ever rounded. Only columns that are entirely numeric are rewritten.
`1D2` and `3d4` are plausible identifiers, so a column of such cells is left alone. `1,234` is refused unless another cell
shows the decimal mark. In a comma-separated file, a quoted `"1,2"` may be a list, and is refused too.

A PEST field that is too narrow is an error, where PEST itself rounds: the exported parameter would differ from the one
that the model saw.

For `sh -c 'model {name}'`, quoting the cell would need the shell's quoting state at the placeholder. Refusing cells with
metacharacters there is simple and cannot be wrong, and numbers pass.

## Trial

69 variants of a 7-column sample, generated by a tool that rewrites files as spreadsheets and people do: 37 gave an
identical export; 18 differed only by the intended change or by text passed on as typed (dates, column order); 14 were
refused with the cause (NaN, empty cells, a units row, a missing column). Reading the results showed three silent
cases that the sample did not reach, now handled: a complete row of totals and rows above the header (a sorted file) are
refused, and a stray text cell among numbers gets a warning.

Two million rows of 8 numbers (144 MB) are read, checked and hashed in 3.6 to 4.5 s on one core of a loaded machine. That
is once per launch, so it was not optimized further.

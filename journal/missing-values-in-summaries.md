# Missing values in a summary

## Problem

SFINCS and TUFLOW mark a dry cell with the fill value. `summarize` left missing values out, so a cell that one of four members flooded had the
probability 1. With a real TUFLOW grid, 4,759 of 4,917 flooded cells were wrong, with status 0.

## Options

- Divide by all members. Right for dry cells, and wrong for a gauge that has failed. The mean would still need a number.
- Warn. The map is still wrong, and a script does not read warnings.
- **Refuse until `--missing-as` gives a number or `omit`** (chosen). A cell that all members miss, such as one outside the domain, needs no
  declaration. A series that ends early has no missing value, only fewer time steps, and is accepted as before.

Comparing the final counts would have refused only after the whole log was read. Each read task instead ORs one byte per cell, missing or present, into a shared
array, so the refusal comes with the first two members that differ.

## Weights

Weights enter the same blockwise moments, with the sum of weights in place of the count. Quantiles and return levels sort each cell's values with their weights,
which takes 16 bytes per member and thread. Their comparisons allow a relative 1e-15: otherwise ten rates of 0.001 exceed 1/100.

#!/usr/bin/env python3
"""Prints the cost of the flood in an ESRI grid of depths: 1,000 for each metre in each cell."""

import sys
from pathlib import Path

HEADER_WORD_COUNT = 12

depths = map(float, Path(sys.argv[1]).read_text().split()[HEADER_WORD_COUNT:])
print(round(sum(1000 * depth for depth in depths if depth > 0)))

#!/usr/bin/env python3
"""Prints a table of storms. The arguments are the number of years, and the storms of each year."""

import random
import sys

generator = random.Random(1)
print("year,rain_mm,duration_h,wetness,friction")
for year in range(1, int(sys.argv[1]) + 1):
    for _ in range(int(sys.argv[2])):
        rain, duration = generator.lognormvariate(3.9, 0.4), generator.randint(4, 24)
        wetness, friction = generator.uniform(0.2, 0.9), generator.uniform(0.03, 0.05)
        print(f"{year},{rain:.1f},{duration},{wetness:.2f},{friction:.3f}")

"""Prints a Latin hypercube sample of the parameters of catchment.inp.tpl as a table."""

import argparse
import random

RANGES = {
    "rain_scale": (0.5, 2.0),
    "paved_roughness": (0.010, 0.025),
    "grass_roughness": (0.05, 0.40),
    "grass_storage": (0.05, 0.30),
    "maximum_infiltration": (0.6, 3.0),
    "minimum_infiltration": (0.05, 0.5),
    "infiltration_decay": (2.0, 7.0),
    "pipe_roughness": (0.010, 0.020),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("member_count", type=int)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    count = arguments.member_count
    generator = random.Random(arguments.seed)
    columns = []
    for low, high in RANGES.values():
        strata = generator.sample(range(count), count)
        columns.append([low + (high - low) * (stratum + generator.random()) / count for stratum in strata])
    print(",".join(RANGES))
    for row in zip(*columns, strict=True):
        print(",".join(f"{value:.6g}" for value in row))


if __name__ == "__main__":
    main()

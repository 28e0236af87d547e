"""Prints the parameters and costs of an ensemble's members as CSV, for `skew_sweep --members`.

Usage: python3 tests/scheduling/generate_member_times.py richards|lake MEMBER_COUNT

A member's cost is the number of derivatives that SciPy's LSODA evaluates, which no other load changes.
"""

import csv
import sys

import numpy as np
from scipy.integrate import odeint


def simulate_richards(generator):
    """Storms on a van Genuchten soil column of 60 cells."""
    row = {
        "conductivity": 10 ** generator.uniform(-1.5, 0.7),
        "alpha": 10 ** generator.uniform(-2.2, -0.9),
        "n": generator.uniform(1.3, 2.8),
        "rain": generator.uniform(0.05, 0.9),
        "suction": 10 ** generator.uniform(1.7, 3.2),
        "hours": generator.lognormal(3.5, 0.7),
        "storms": generator.lognormal(0.8, 0.7),
    }
    n, m, times = row["n"], 1 - 1 / row["n"], []

    def compute_derivative(heads, time):
        times.append(time)
        suction = row["alpha"] * np.maximum(-heads, 1e-6)
        saturation = (1 + suction**n) ** -m
        conductivity = row["conductivity"] * np.sqrt(saturation) * (1 - (1 - saturation ** (1 / m)) ** m) ** 2
        capacity = 0.35 * m * n * row["alpha"] * suction ** (n - 1) * saturation ** (1 / m + 1) + 1e-5
        rain = (
            row["rain"]
            * row["conductivity"]
            * max(0, np.sin(2 * np.pi * row["storms"] * time / row["hours"]))
        )
        fluxes = 0.5 * (conductivity[1:] + conductivity[:-1]) * (1 - np.diff(heads) / 2.0)
        return -np.diff(np.concatenate([[rain], fluxes, conductivity[-1:]])) / 2.0 / capacity

    heads, output_times = np.full(60, -row["suction"]), np.linspace(0, row["hours"], 20)
    odeint(compute_derivative, heads, output_times, ml=1, mu=1, mxstep=4000, rtol=1e-4, atol=1e-3)
    return row | {"cost": len(times)}


def simulate_lake(generator):
    """Nutrients, phytoplankton and zooplankton, which settle or oscillate."""
    row = {
        "growth": generator.lognormal(0, 0.5),
        "grazing": generator.lognormal(0, 0.6),
        "half_saturation": 10 ** generator.uniform(-1.5, 0),
        "mortality": generator.uniform(0.05, 0.6),
        "load": generator.lognormal(0, 0.9),
        "flushing": 10 ** generator.uniform(-2.5, -0.7),
        "days": generator.lognormal(5, 0.5),
    }
    times = []

    def compute_derivative(state, time):
        times.append(time)
        nutrients, algae, grazers = np.abs(state)
        uptake = row["growth"] * (1 + 0.6 * np.sin(time / 20)) * nutrients / (nutrients + 0.05) * algae
        grazing = row["grazing"] * algae / (algae + row["half_saturation"]) * grazers
        return [
            row["flushing"] * (row["load"] - nutrients)
            - uptake
            + 0.3 * grazing
            + 0.5 * row["mortality"] * grazers,
            uptake - grazing - row["flushing"] * algae + 1e-5,
            0.7 * grazing - row["mortality"] * grazers + 1e-5,
        ]

    output_times = np.linspace(0, row["days"], 10)
    odeint(compute_derivative, [1, 0.1, 0.1], output_times, mxstep=20000, rtol=1e-6, atol=1e-9)
    return row | {"cost": len(times)}


if __name__ == "__main__":
    simulate = {"richards": simulate_richards, "lake": simulate_lake}[sys.argv[1]]
    rows = [simulate(np.random.default_rng(index)) for index in range(int(sys.argv[2]))]
    writer = csv.DictWriter(sys.stdout, rows[0], lineterminator="\n")
    writer.writeheader()
    writer.writerows({name: f"{value:.5g}" for name, value in row.items()} for row in rows)

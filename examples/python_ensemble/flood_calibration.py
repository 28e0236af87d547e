"""Finds the rain and roughness behind an observed outflow, with an optimizer that waits for no slow trial.

Usage: python flood_calibration.py [--config sites.toml] [--trials 300] [--concurrent 16] [--output DIR]

Kill it at any time: the same command goes on, computes no saved trial again, and finds the same optimum.
"""

import argparse

import metacomm
import numpy
from flood_map import make_terrain, simulate

# The rain rate in mm/h, and the roughness.
MINIMUM = numpy.array([20, 0.02])
MAXIMUM = numpy.array([150, 0.08])
POPULATION_SIZE = 8


def compute_error(parameters: numpy.ndarray, terrain: numpy.ndarray, observed: numpy.ndarray) -> float:
    outflow = simulate(parameters[0], parameters[1], terrain)["outflow"]
    return float(numpy.sqrt(numpy.mean((outflow - observed) ** 2)))


def propose_trial(
    population: list[tuple[float, numpy.ndarray]], random: numpy.random.Generator
) -> numpy.ndarray:
    """Steady-state differential evolution from the best trials so far."""
    if len(population) < POPULATION_SIZE:
        return random.uniform(MINIMUM, MAXIMUM)
    first, second = random.choice(POPULATION_SIZE, 2, replace=False)
    step = random.uniform(0.4, 1) * (population[first][1] - population[second][1])
    return numpy.clip(population[0][1] + step, MINIMUM, MAXIMUM)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config")
    parser.add_argument("--trials", type=int, default=300)
    parser.add_argument("--concurrent", type=int, default=16, help="more than the number of workers")
    parser.add_argument("--output", default="calibration")
    arguments = parser.parse_args()
    terrain = make_terrain()
    shared = {"terrain": terrain, "observed": simulate(75, 0.045, terrain)["outflow"]}
    random = numpy.random.default_rng(seed=1)  # Seeded, so that a repeated command makes the same trials.
    population: list[tuple[float, numpy.ndarray]] = []
    trials = {}
    with metacomm.Pool(output=arguments.output, config=arguments.config, shared=shared) as pool:

        def submit_trial() -> None:
            parameters = propose_trial(population, random)
            trials[pool.submit(compute_error, parameters)] = parameters

        for _ in range(min(arguments.concurrent, arguments.trials)):
            submit_trial()
        for future in pool.as_completed():
            population.append((future.result(), trials[future]))
            population.sort(key=lambda member: member[0])
            del population[POPULATION_SIZE:]
            if len(trials) < arguments.trials:
                submit_trial()
    error, (rain_rate, roughness) = population[0]
    print(f"rain rate {rain_rate:.1f} mm/h, roughness {roughness:.4f}; error {error:.6f} m3/s")


if __name__ == "__main__":
    main()

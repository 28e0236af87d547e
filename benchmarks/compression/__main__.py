"""Prints the compression ratios of real runs on real models' files, beside those of the best peer.

The corpus directory has MODEL_shared and MODEL_rain from generate_corpus.py, held_out from
generate_held_out.py, and reports from generate_reports.py.
The peers are Debian's libfpzip1 and the conda-forge packages zstandard, python-
blosc2, h5py and hdf5plugin. Neither has pcodec 1.1.0 or OpenZL 0.3.0, so recorded_peers.json has their
ratios on 300 members; "best*" there is the best of SZ3, zfp and pcodec.
"""

import argparse
import functools
import itertools
import json
import re
import statistics
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from ..suite.job import Options
from .corpus import DataSet, list_data_sets
from .link_ratios import measure_link_ratio
from .peer_ratios import measure_peers


def measure_data_set(data_set: DataSet, bandwidth: str, options: Options) -> tuple[float, dict[str, float]]:
    """Saves the peers' ratios in the corpus, since they take longest and do not change."""
    name = f"{data_set.group} {data_set.format_name()}"
    recorded = json.loads(Path(__file__).with_name("recorded_peers.json").read_text()).get(name, {})
    path = data_set.directory.parent / f"peers/{name}.json"
    if not path.exists():
        path.parent.mkdir(exist_ok=True)
        path.write_text(json.dumps(measure_peers(data_set)))
    peers = json.loads(path.read_text()) | recorded
    return measure_link_ratio(data_set, bandwidth, options), peers


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.compression", description=__doc__)
    parser.add_argument("corpus", type=Path)
    parser.add_argument(
        "--select", default="", help="a regular expression for the groups and names to measure"
    )
    parser.add_argument("--bandwidth", default="20Mbit/s")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--scratch-directory", type=Path, default=Path("/tmp"))
    parser.add_argument(
        "--jobs", type=int, default=4, help="simultaneous runs, each of which needs about 2 cores"
    )
    arguments = parser.parse_args()
    options = Options(arguments.build_directory.resolve(), arguments.scratch_directory.resolve())
    data_sets = [
        data_set
        for data_set in list_data_sets(arguments.corpus.resolve())
        if re.search(arguments.select, f"{data_set.group} {data_set.format_name()}")
    ]
    measure = functools.partial(measure_data_set, bandwidth=arguments.bandwidth, options=options)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        rows = zip(data_sets, pool.map(measure, data_sets), strict=True)
        for group, group_rows in itertools.groupby(rows, lambda row: row[0].group):
            print(f"\n{group:40} metacomm  best peer        gain")
            gains = []
            for data_set, (ratio, peers) in group_rows:
                peer = max(peers, key=peers.__getitem__)
                gains.append(ratio / peers[peer])
                figures = f"{ratio:8.2f} {peers[peer]:7.2f} {peer:7} {gains[-1]:6.2f}x"
                print(f"  {data_set.format_name():38} {figures}", flush=True)
            print(f"  geometric mean {statistics.geometric_mean(gains):.2f}x, worst {min(gains):.2f}x")


if __name__ == "__main__":
    main()

#!/bin/bash
# A Pool's argument is a river network's set of links: pairs of reaches, each of which refers back to the network.
# Expected: the values of a serial loop.
# CONTROL=1 leaves out the reference to the network.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, sys

class Reach:
    def __init__(self, network, length):
        self.network, self.length = network, length

class Network:
    def __init__(self, reach_count, has_cycle):
        reaches = [Reach(self if has_cycle else None, index + 1.0) for index in range(reach_count)]
        self.links = set(zip(reaches, reaches[1:]))

def sum_lengths(links):
    return float(sum(upstream.length for upstream, _ in links))

networks = [Network(reach_count, sys.argv[1] == "0") for reach_count in (3, 4, 5)]
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    print(pool.map(sum_lengths, [network.links for network in networks]))
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "[3.0, 6.0, 10.0]" "a set of links"

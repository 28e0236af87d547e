#!/bin/bash
# slurm_site_stops_when_all_packets_are_lost.sh, with launcher = "manual".
LAUNCHER=manual exec bash "$(dirname "$0")/slurm_site_stops_when_all_packets_are_lost.sh"

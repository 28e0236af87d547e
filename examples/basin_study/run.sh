#!/bin/sh
# Runs the study on this machine, and plots hazard.png. Arguments, such as --config, go to `metacomm run`.
set -eu
cd "$(dirname "$0")"
./sample_events.py 100 3 > events.csv
metacomm run --study study.toml --output results "$@"
metacomm export results --stage damage --status saved --output damage.csv
./plot_hazard.py results/summaries/hazard.nc hazard.png
echo "Wrote $PWD/hazard.png and damage.csv"

#!/bin/bash
# A member selects its scenario with `cp -p rain_wet.bin rain.bin` in its scratch directory. Both are shared inputs of
# equal size, above 64 KiB. `cp -a` and Python's shutil.copy2 and shutil.copytree also preserve the time.
# Expected: each member reads the rainfall of its own scenario, as in a serial loop over copies of the directory.
# CONTROL=1 uses cp without -p.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model
yes 1 | head -n 50000 > model/rain.bin
yes 2 | head -n 50000 > model/rain_wet.bin
yes 3 | head -n 50000 > model/rain_dry.bin
cat > model/run.sh <<SCRIPT
#!/bin/bash
set -eo pipefail
[ "\$1" = base ] || cp $([ -n "${CONTROL:-}" ] || echo -p) "rain_\$1.bin" rain.bin
head -n 1 rain.bin > rain_total.txt
SCRIPT
chmod +x model/run.sh
printf '%s\n' scenario base wet base dry base base > table.csv
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column rain=rain_total.txt --discard-stdout \
  -- ./run.sh {scenario}
report_job_outcome '$4 == ($3 == "base" ? 1 : $3 == "wet" ? 2 : 3)' "have the rainfall of another scenario"

#!/bin/bash
# Each member of a Slurm site is `srun model.sh {x} {steps}`, which appends its cell to out.txt at each step. The first
# member exceeds --timeout. With CONTROL=1, the members run the model without srun.
# Expected: the first member fails, and each other result has only its own cell.
source "$(dirname "$0")/../../lib/clusters.sh"

start_slurm
write_slurm_sites
echo 'unobserved = { inputs = [], side_effects = false }' >> sites.toml
sed -i 's/^workers = 2/workers = 1/; 1i max_attempts = 1\norder = "id"' sites.toml
cat > model.sh <<'SCRIPT'
#!/bin/sh
for step in $(seq "$2"); do echo "$1" >> out.txt; sleep 0.2; done
SCRIPT
chmod +x model.sh
printf '%s\n' x,steps 100,5 101,5000 102,5 103,5 104,5 > table.csv
launcher=(srun)
[ -z "${CONTROL:-}" ] || launcher=()
run_job $hang_timeout --config sites.toml --table table.csv --timeout 20s --output-column values=out.txt -- \
  "${launcher[@]}" "$PWD/model.sh" {x} {steps}

metacomm export out > results.csv 2> /dev/null
cat results.csv
read -r saved_count wrong_count example < <("$python" - <<'PYTHON'
import csv, re

rows = [row for row in csv.DictReader(open("results.csv")) if row["status"] == "saved"]
get_values = lambda row: re.findall(r"\d{3}", " ".join(row[key] for key in row if key.startswith("values")))
wrong_rows = [row for row in rows if get_values(row) != [row["x"]] * int(row["steps"])]
print(len(rows), len(wrong_rows), *[f"(x = {row['x']} has {' '.join(get_values(row))})" for row in wrong_rows[:1]])
PYTHON
)
summary="exit status $exit_status; $wrong_count of $saved_count saved results have another member's values $example"
((wrong_count == 0)) || report_failure "$summary"
((saved_count == 4)) || report_setup_error "$summary: $(tail -n 1 stderr)"
report_pass "$summary"

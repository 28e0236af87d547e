#!/bin/bash
# While a table runs, `metacomm worker` is added on the same host in a pid namespace of its own, as by `apptainer exec
# --pid` or a container with the host's network and /tmp. Each member collects its values in $TMPDIR. With CONTROL=1,
# the worker is added without a namespace.
# Expected: every result has ten values.
source "$(dirname "$0")/../../lib/common.sh"

container=(unshare --pid --fork --mount-proc --kill-child)
"${container[@]}" true || report_setup_error "pid namespaces are not available"
[ -z "${CONTROL:-}" ] || container=()
export TMPDIR=$work_directory/tmp
mkdir "$TMPDIR"
# The ids of the first workers must be unused in the new namespace, as on any host that has run for a while.
for index in $(seq 200); do /bin/true; done
cat > model.sh <<'SCRIPT'
#!/bin/sh
for step in $(seq 10); do
  mkdir -p "$TMPDIR/steps"
  echo "$1" > "$TMPDIR/steps/$step"
  sleep 0.4
done
cat "$TMPDIR"/steps/*
SCRIPT
chmod +x model.sh
(echo x; seq 6) > table.csv
timeout -k 5 $hang_timeout metacomm run --quiet --workers 2 --output out --table table.csv --output-column values=- -- \
  "$PWD/model.sh" {x} 2> stderr &
run_pid=$!
wait_until $hang_timeout compgen -G "$TMPDIR/*/steps/3" > /dev/null || report_setup_error "no member started: $(tail -n 1 stderr)"
"${container[@]}" metacomm worker --job out -- $(cat out/table_program) > worker.log 2>&1 &
wait $run_pid
exit_status=$?

incomplete_count=$(metacomm export out 2> /dev/null | "$python" -c 'import csv, sys
print(sum(row["status"] == "saved" and len(row["values"].split()) != 10 for row in csv.DictReader(sys.stdin)))')
summary="exit status $exit_status; $incomplete_count of $(count_saved_rows out) saved results have fewer than ten values"
((exit_status == 0 && incomplete_count == 0)) && report_pass "$summary"
report_failure "$summary"

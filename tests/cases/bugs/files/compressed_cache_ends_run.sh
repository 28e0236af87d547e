#!/bin/bash
# Members fill a cache by a rename. The first two both find it missing, and compress equal data, but gzip stores a time
# in its header, as zip files and NetCDF histories do.
# Expected: status 0, with every member saved.
# CONTROL=1 stores no time, with `gzip -n`.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir cache
cat > run.sh <<SCRIPT
cache=$PWD/cache/grid.gz
if [ ! -e \$cache ]; then
  echo >> $PWD/started_\$1.log
  # The first member waits until a second one has missed the cache too, and that one is slower.
  if [ \$1 = 1 ]; then
    until [ \$(ls $PWD/started_*.log | wc -l) -ge 2 ]; do sleep 0.1; done
  else
    until [ -e $PWD/finished.log ]; do sleep 0.1; done
    sleep 1.5
  fi
  echo 5 > grid
  gzip ${CONTROL:+-n} -c grid > \$cache.\$\$
  mv \$cache.\$\$ \$cache
fi
echo \$((\$1 * \$(zcat \$cache))) > flow.txt
[ \$1 = 1 ] || echo >> $PWD/finished.log
sleep 0.3
SCRIPT
write_table 24
run_job $hang_timeout --workers 2 --table table.csv --output-column flow=flow.txt --discard-stdout -- sh -e run.sh '{x}'
((exit_status == 0 && $(count_saved_rows out '$4 == 5 * $3') == 24)) && report_pass "all 24 results are correct"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"

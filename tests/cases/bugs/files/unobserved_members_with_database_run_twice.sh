#!/bin/bash
# With observe = false, each member of a stochastic model inserts one row into a shared SQLite database.
# Expected: status 0, and one row for each member.
# CONTROL=1 sets observe = true.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.py <<'PYTHON'
import random, sqlite3, sys, time
time.sleep(0.2)
database = sqlite3.connect(sys.argv[1], timeout=30)
with database:
    database.execute("create table if not exists runs (x)")
    database.execute("insert into runs values (?)", [sys.argv[2]])
database.close()
print(random.random())
PYTHON
mkdir project
write_table 40
write_local_site 4 "$(is_control || format_unobserved true)"
run_job $hang_timeout --config sites.toml --table table.csv -- "$python" model.py "$PWD/project/runs.db" '{x}'
row_count=$("$python" -c 'import sqlite3; print(*sqlite3.connect("project/runs.db").execute("select count(*) from runs").fetchone())')
((exit_status == 0 && row_count == 40)) && report_pass "each member has run once"
report_failure "exit status $exit_status; 40 members have inserted $row_count rows $(tail -n 1 stderr)"

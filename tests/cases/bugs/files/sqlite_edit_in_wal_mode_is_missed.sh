#!/bin/bash
# Workers keep a connection to an SQLite database in WAL mode. The user updates a row during the run.
# Expected: every result has the first value of the row, or a refusal.
# CONTROL=1 uses the default journal mode.
source "$(dirname "$0")/../../lib/single_host.sh"

run_sql() { python3 -c 'import sqlite3, sys; sqlite3.connect("basin.db", timeout=20).executescript(sys.argv[1])' "$1"; }
run_sql "$(is_control || echo 'pragma journal_mode = wal;') create table settings(scale); insert into settings values(10);"
cat > basin.py <<PYTHON
import functools, os, sqlite3, time

@functools.cache
def open_database():
    return sqlite3.connect("basin.db")

def simulate(x):
    time.sleep(0.2)
    # The observer ignores paths below /proc.
    while x == 80 and not os.path.exists("/proc/$$/cwd/is_edited"):
        time.sleep(0.1)
    return x * open_database().execute("select scale from settings").fetchall()[0][0]
PYTHON
cat > script.py <<'PYTHON'
import basin, metacomm

values = metacomm.map(basin.simulate, {"x": range(1, 81)}, output="out", workers=2, progress=False)["value"][:]
print(sorted({int(value) // (index + 1) for index, value in enumerate(values)}))
PYTHON
(wait_until $hang_timeout has_status out "status['saved_count'] >= 20" && run_sql 'update settings set scale = 20;' && touch is_edited) &
run_script
wait $!
[ -e is_edited ] || report_setup_error "the database was not edited"
report_script_outcome "[10]" "the scales of the saved results"

#!/bin/bash
# A driver sends 1 MB of forcing to the model's standard input in one unbuffered write. Meanwhile another child of the
# driver ends. The driver has no signal handler, so without a tracer the write is never interrupted.
# Expected: the model gets 1,000,000 bytes, as it does alone and with observe = false.
# CONTROL=1 sets observe = false.
source "$(dirname "$0")/../../lib/serial.sh"

([ -z "${CONTROL:-}" ] || printf '%s\n' 'observe = false' 'unobserved = { inputs = [], side_effects = false }'; printf '[[site]]\nname = "home"\nworkers = 1\n') > sites.toml
cat > driver.py <<'PYTHON'
import subprocess
preprocessor = subprocess.Popen(["sleep", "0.5"])
model = subprocess.Popen("sleep 2; wc -c > size.txt", shell=True, stdin=subprocess.PIPE, bufsize=0)
model.stdin.write(b"1" * 1000000)
model.stdin.close()
model.wait()
preprocessor.wait()
PYTHON
"$python" driver.py && [ "$(cat size.txt)" = 1000000 ] || report_setup_error "the driver fails without metacomm"
write_table 2
run_job $hang_timeout --config sites.toml --table table.csv --output-column size=size.txt --discard-stdout -- "$python" driver.py {x}
report_job_outcome '$4 == 1000000' "come from truncated forcing"

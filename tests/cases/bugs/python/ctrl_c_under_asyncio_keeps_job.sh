#!/bin/bash
# A coroutine uses a Pool through loop.run_in_executor, as docs/calibration.md shows. The user presses Ctrl-C once while
# units of 1000 s run.
# Expected: the script and the job end without waiting for a unit.
# CONTROL=1 opens the Pool outside asyncio.run.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import asyncio, metacomm, signal, sys, time

signal.signal(signal.SIGINT, signal.default_int_handler)

async def run_trials(pool):
    await asyncio.gather(*[asyncio.get_running_loop().run_in_executor(pool, time.sleep, 1000) for _ in range(4)])

async def calibrate():
    with metacomm.Pool(output="out", workers=1, progress=False) as pool:
        await run_trials(pool)

if sys.argv[1] == "1":
    with metacomm.Pool(output="out", workers=1, progress=False) as pool:
        asyncio.run(run_trials(pool))
else:
    asyncio.run(calibrate())
PYTHON
python3 script.py "${CONTROL:-0}" 2> stderr &
script_pid=$!
wait_until $hang_timeout has_status out "status['sites'][0]['running_count'] == 1" || report_setup_error "no unit has started"
kill -INT $script_pid
wait_until $hang_timeout has_status out "not status['processes']" || report_failure "the job still runs after Ctrl-C"
report_pass "the job has stopped"

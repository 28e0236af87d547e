#!/bin/bash
# Another user of the login node, who has no token, sends 400 MiB without a line break to the port of `status --serve`.
# Expected: the server closes the connection, or discards the bytes. Its memory does not grow with them.
# CONTROL=1 sends an ordinary request without a token.
source "$(dirname "$0")/../../lib/users.sh"

printf 'x\n1\n' > owner/members.csv
run_as_owner timeout $hang_timeout metacomm run --quiet --output out --workers 1 --table members.csv -- echo {x} > log 2>&1 ||
  report_setup_error "the run failed: $(tail -1 log)"
run_as_owner sh -c 'echo $$ > server.pid; exec metacomm status out --serve --port 8080' > server.log 2>&1 &
wait_until $hang_timeout grep -q http://127.0.0.1: server.log || report_setup_error "the server printed no URL"

run_as_other "$python" - "${CONTROL:-}" <<'PYTHON'
import socket, sys, time

with socket.create_connection(("127.0.0.1", 8080), timeout=10) as connection:
    try:
        for block in [b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"] if sys.argv[1] else [b"a" * (1 << 20)] * 400:
            connection.sendall(block)
        time.sleep(1)
    except OSError:
        pass
PYTHON
peak_mebibytes=$(awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$(cat owner/server.pid)/status") ||
  report_failure "the server has exited"
((peak_mebibytes < 100)) || report_failure "a client without the token raised the server's memory to $peak_mebibytes MiB"
report_pass "the server's peak memory is $peak_mebibytes MiB"

#!/bin/bash
# Another user of the login node, who has no token, holds 64 idle connections to the port of `status --serve`.
# Expected: /metrics answers the owner's request within 10 s, the default timeout of a Prometheus scrape.
# CONTROL=1 holds 4 idle connections.
source "$(dirname "$0")/../../lib/users.sh"

printf 'x\n1\n' > owner/members.csv
run_as_owner timeout $hang_timeout metacomm run --quiet --output out --workers 1 --table members.csv -- echo {x} > log 2>&1 ||
  report_setup_error "the run failed: $(tail -1 log)"
token=example-token-0123456789
run_as_owner env METACOMM_STATUS_TOKEN=$token metacomm status out --serve --port 8080 > server.log 2>&1 &
wait_until $hang_timeout grep -q http://127.0.0.1: server.log || report_setup_error "the server printed no URL"

idle_count=$([ -n "${CONTROL:-}" ] && echo 4 || echo 64)
run_as_other "$python" -u -c '
import socket, sys, time
connections = []
for _ in range(int(sys.argv[1])):
    connections.append(socket.create_connection(("127.0.0.1", 8080)))
    time.sleep(0.01)
print("connected")
time.sleep(1000)' $idle_count > client.log 2>&1 &
wait_until $hang_timeout grep -q connected client.log || report_setup_error "the idle connections were not opened"

elapsed_seconds=$(run_as_owner "$python" -c '
import sys, time, urllib.request
start_time = time.monotonic()
urllib.request.urlopen("http://127.0.0.1:8080/metrics?token=" + sys.argv[1], timeout=50).read()
print(round(time.monotonic() - start_time))' $token) || report_failure "/metrics gave no answer beside $idle_count idle connections"
((elapsed_seconds < 10)) || report_failure "/metrics took $elapsed_seconds s beside $idle_count idle connections"
report_pass "/metrics took $elapsed_seconds s beside $idle_count idle connections"

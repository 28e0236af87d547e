#!/bin/bash
# The model is a Java program, and the user has another Java process on the host, such as an editor or another job. Each
# virtual machine opens the others' files in /tmp/hsperfdata_USER at its start, only to test their locks. Those files
# are mapped counters. The case calls `sync` on one every 3 s, as the kernel's writeback does every 30 s.
# Expected: status 0, with every member saved.
# CONTROL=1 gives the members -XX:-UsePerfData.
source "$(dirname "$0")/../../lib/serial.sh"

cat > Model.java <<'JAVA'
public class Model {
  public static void main(String[] arguments) throws Exception {
    Thread.sleep(Long.parseLong(arguments[1]));
    java.nio.file.Files.writeString(java.nio.file.Path.of("flow.txt"), 10 * Integer.parseInt(arguments[0]) + "\n");
  }
}
JAVA
javac Model.java || report_setup_error "Model.java does not compile; install default-jdk-headless"
java -cp . Model 0 1000000 &
counter_path=/tmp/hsperfdata_$(id -un)/$!
wait_until $hang_timeout test -s "$counter_path" || report_setup_error "$counter_path does not exist"
[ "$(stat -f -c %T /tmp)" != tmpfs ] || report_setup_error "/tmp is a tmpfs, which has no writeback"
while sleep 3; do sync "$counter_path"; done &

write_table 30
run_job $hang_timeout --workers 2 --table table.csv --shared-input Model.class --output-column flow=flow.txt --discard-stdout \
  -- java "-XX:$([ -n "${CONTROL:-}" ] && echo - || echo +)UsePerfData" -cp . Model {x} 500
((exit_status == 0 && $(count_saved_rows out '$4 == 10 * $3') == 30)) && report_pass "all 30 results are correct"
report_failure "exit status $exit_status with $(count_saved_rows out) of 30 saved: $(tail -n 1 stderr)"

#!/bin/bash
# Each member redirects a program's stdout to its shared file with ">>". The program calls ftruncate on that descriptor.
# A site is cut off, and begins one member's file after another site has saved it.
# Expected: the job ends, and every saved member has its complete file.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/stale_execution.sh"

printf '#include <unistd.h>\nint main(void) { return ftruncate(1, 0); }\n' > clear.c
cc clear.c -o clear || report_setup_error "clear.c does not compile"
run_stale_execution "$PWD/clear >> \$file" '>>'

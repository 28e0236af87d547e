#!/bin/bash
# Each member opens its file in a shared directory only with O_APPEND. It empties the file with ftruncate, computes, and appends.
# A site is cut off, and begins one member's file after another site has saved it.
# Expected: the job ends, and every saved member has its complete file.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/stale_execution.sh"

build_truncator 0
run_stale_execution "$PWD/clear \$file" '>>'
